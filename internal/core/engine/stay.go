package engine

import (
	"slices"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine/ondisk"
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

// dropCopiedEntries is for a task that a replay runs from the top.
func (t liveTask) dropCopiedEntries() {
	for i := range t.claims() {
		if claim := t.plannedClaim(i); claim.History {
			tag := shelf.Selection{Key: ondisk.HistoryKey(t.tenantName(), claim), Tags: []string{claim.Tag}, SinceMS: ondisk.AnyTime}
			t.engine.histories.Retract(tag, func(entry ondisk.Entry) bool { return entry.ID == t.id() && entry.Incident == "" })
		}
	}
}

// takeBack resumes the task that made a logged attempt, if it was left behind here and no page
// has brought a later state of it.
func (e *Engine) takeBack(attempt *wire.Evidence) {
	tenant, id, _ := callid.Parse(attempt.Call)
	key := taskKey{tenant, id}
	if e.named(key).exists() || e.storedRecord(key) == nil || e.currentRecord(tenant, key) != nil {
		return
	}
	left, _ := e.decodeRecord(slices.Clone(e.storedRecord(key)))
	if takenMS, _ := e.ages.Horizon(); e.precedes(attempt, left) || e.timeOf(attempt) >= left.AdmittedMs+takenMS || !e.canResume(left) || e.copier.IsAheadOfValues(left) {
		return
	}
	left.Inherited, left.Copied = true, false
	e.unpark(left)
}
