package engine

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"larchfield.example/unidose/internal/core/shelf"
	"larchfield.example/unidose/internal/core/wire"
)

// The source of a copy that is made again may have been restored too, and then know less than its
// destination. The replay brings back only the tasks that have no record, so the state must have
// the changes of all that have one, and of no others.
//
//   - Each cell knows which of the tenant's stays its state is from. A destination whose own is
//     the later takes nothing from the pages.
//   - An unfinished move may have brought it records that the source has forgotten. Their entries
//     stay. Their plain values never took over, so the tasks that claim one are replayed.
//   - That move may have brought entries without their records. Each goes when its task is replayed.
//   - A task that was left behind has made its changes, so it is taken back and not run from the top.

func (e *Engine) noteStay(tenant *wire.Tenancy) {
	if tenant.Home.Cell == e.cell {
		tenant.Stay = tenant.Home.Arrived + 1
	}
}

// emptied returns a page that only says how far the copy has come.
func emptied(page *wire.Page) *wire.Page {
	empty := proto.CloneOf(page)
	empty.Records, empty.Parked, empty.Values, empty.Incidents, empty.Unplanned = nil, nil, nil, nil, ""
	return empty
}

// withOwnEntries adds, to a history that is given again, the entries that it lacks of the tasks
// whose records this cell has. Those of incidents are made anew with the receipt.
func (e *Engine) withOwnEntries(page *wire.Page, key string, entries []Entry) []Entry {
	if !page.Again {
		return entries
	}
	given := map[string]bool{}
	for _, entry := range entries {
		given[entry.ID] = given[entry.ID] || entry.Incident == ""
	}
	for _, entry := range e.table.entriesOf(e.histories.Read(shelf.Selection{Key: key, SinceMS: anyTime}, anyPosition)) {
		if entry.Incident != "" || given[entry.ID] {
			continue
		}
		if _, at := e.locate(taskKey{page.Move.Tenant, entry.ID}); at.encoded != nil {
			entry.Position, entry.Rank = 0, uint64(len(entries))
			entries = append(entries, entry)
		}
	}
	return entries
}

// dropCopiedEntries is for a task that a replay runs from the top.
func (t liveTask) dropCopiedEntries() {
	for i := range t.claims() {
		if claim := t.plannedClaim(i); claim.History {
			tag := shelf.Selection{Key: historyKey(t.tenantName(), claim), Tags: []string{claim.Tag}, SinceMS: anyTime}
			t.engine.histories.Retract(tag, func(entry Entry) bool { return entry.ID == t.id() && entry.Incident == "" })
		}
	}
}

// takeBack resumes the task that made a logged attempt, if it was left behind here and no page
// has brought a later state of it.
func (e *Engine) takeBack(attempt *wire.Evidence) {
	tenant, id, _ := ParseCall(attempt.Call)
	key := taskKey{tenant, id}
	if e.named(key).exists() || e.storedRecord(key) == nil || e.currentRecord(tenant, key) != nil {
		return
	}
	left, _ := e.decodeRecord(slices.Clone(e.storedRecord(key)))
	if takenMS, _ := e.Horizon(); e.precedes(attempt, left) || e.timeOf(attempt) >= left.AdmittedMs+takenMS || !e.canResume(left) || e.isAheadOfValues(left) {
		return
	}
	left.Inherited, left.Copied = true, false
	e.unpark(left)
}

// isAheadOfValues reports whether only an unfinished move has brought the task, and so its changes
// to the plain values are in the set that never took over.
func (e *Engine) isAheadOfValues(task *wire.Task) bool {
	return task.BroughtBy > e.tenancy(task.Tenant).GetReceived()
}

// markBrought sets BroughtBy in a page's task. It reports whether the task must replace the cell's
// copy of it, which was ahead of the values and no longer is.
func (e *Engine) markBrought(page *wire.Page, task *wire.Task, program Program) (caughtUp bool) {
	task.BroughtBy = 0
	if task.Result == Failed || !slices.ContainsFunc(program.Plan().Claims, func(claim Claim) bool { return !claim.History }) {
		return false
	}
	known := false
	if encoded := e.storedRecord(taskKey{task.Tenant, task.Id}); encoded != nil {
		held, _ := e.decodeRecord(encoded)
		takenMS, _ := e.Horizon()
		caughtUp = e.isAheadOfValues(held)
		known = !caughtUp && held.Result != Failed && task.AdmittedMs < held.AdmittedMs+takenMS
	}
	if !page.Again && !known {
		task.BroughtBy = page.Move.Version
	}
	return caughtUp && page.Again
}
