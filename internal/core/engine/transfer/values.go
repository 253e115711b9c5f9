package transfer

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	"larchfield.example/unidose/internal/core/engine/docket"
	"larchfield.example/unidose/internal/core/engine/homes"
	"larchfield.example/unidose/internal/core/engine/ondisk"
	"larchfield.example/unidose/internal/core/engine/planning"
	"larchfield.example/unidose/internal/core/engine/view"
	"larchfield.example/unidose/internal/core/shelf"
	"larchfield.example/unidose/internal/core/wire"
)

// A tenant's state moves as state, and is never worked out again from its records.
//
// Each page of records brings the values that those records claim. That is enough for
// histories, which records outlast, but a plain value may be older than every record. So
// the pages also sweep through all of the tenant's plain values, a range of keys at a
// time, and the destination makes its own range the same. If a task changes a value after
// the sweep has passed it, that value comes again with the task's record.
//
// That fails only if the record expires before it is copied. The sweep then starts again.

// sweptBefore returns how much of the sweep still counts when a page arrives.
func sweptBefore(tenant *wire.Tenancy, page *wire.Page, copiedSlot uint64) []byte {
	if !homes.SameMove(tenant.Move, page.Move) || tenant.CopiedIncarnation != page.Incarnation || page.Expired > copiedSlot {
		return nil
	}
	return tenant.SweptThrough
}

// adoptValues makes this cell's values those of the page. It reports false, and changes
// nothing, if the page is malformed.
func (cp *Copier) adoptValues(page *wire.Page, secondSet bool) (sound bool) {
	histories := make([][]ondisk.Entry, len(page.Values))
	for i, stored := range page.Values {
		if stored.History {
			if histories[i], sound = withoutPositions(page, stored.Value); !sound {
				return false
			}
		} else if docket.IsTable(stored.State) && !docket.IsSound(stored.Value) {
			return false
		}
	}
	// The tenant may have been here before, with values that it has since deleted.
	if prefix := ondisk.ValuesPrefix(page.Move.Tenant, secondSet); bytes.Compare(page.SweptAfter, page.SweptThrough) < 0 {
		for _, key := range cp.Table.Keys(prefix+string(page.SweptAfter), prefix+string(page.SweptThrough), -1) {
			cp.Table.Set(key, nil)
		}
	}
	for i, stored := range page.Values {
		if claim := (planning.Claim{State: stored.State, Key: string(stored.Key), History: stored.History}); claim.History {
			key := ondisk.HistoryKey(page.Move.Tenant, claim)
			cp.Histories.Replace(key, entriesSinceMS(page), cp.withOwnEntries(page, key, histories[i]), ondisk.EraMS(cp.Now.Settings()))
		} else if docket.IsTable(claim.State) {
			cp.Dockets.Adopt(ondisk.AppendStateKey(nil, page.Move.Tenant, claim, secondSet), stored.Value)
			cp.Subjects.NoteWrite(page.Move.Tenant, claim)
		} else {
			ondisk.SetValue(cp.Table, ondisk.AppendStateKey(nil, page.Move.Tenant, claim, secondSet), stored.Value)
		}
	}
	return true
}

// withoutPositions is for another cell's history. Its positions mean nothing here, and
// all its entries come before any of this cell's tasks. Only those that this cell itself added,
// and then lost, keep their places.
func withoutPositions(page *wire.Page, history []byte) (adopted []ondisk.Entry, sound bool) {
	adopted, err := shelf.Decode(history)
	for i := range adopted {
		entry := &adopted[i]
		if entry.Rank = uint64(i); !view.IsAfterHandOver(page, entry.Moves) {
			entry.Position = 0
		}
	}
	return adopted, err == nil
}

// setToCopyTo reports whether a page writes to the second set. That changes only as a sweep begins.
func (cp *Copier) setToCopyTo(tenant *wire.Tenancy, swept []byte) (second bool) {
	if len(swept) > 0 {
		return tenant.CopiesToSecondSet
	}
	return !tenant.SecondSet
}

// entriesSinceMS is the latest admission whose entries the page may leave out. The replay that follows one
// that is given again runs old tasks, which read old entries.
func entriesSinceMS(page *wire.Page) int64 {
	if page.Again {
		return ondisk.AnyTime
	}
	return page.OutlivedMs
}

// emptied returns a page that only says how far the copy has come.
func emptied(page *wire.Page) *wire.Page {
	empty := proto.CloneOf(page)
	empty.Records, empty.Parked, empty.Values, empty.Incidents, empty.Unplanned = nil, nil, nil, nil, ""
	return empty
}

// withOwnEntries adds, to a history that is given again, the entries that it lacks of the tasks
// whose records this cell has. Those of incidents are made anew with the receipt.
func (cp *Copier) withOwnEntries(page *wire.Page, key string, entries []ondisk.Entry) []ondisk.Entry {
	if !page.Again {
		return entries
	}
	given := map[string]bool{}
	for _, entry := range entries {
		given[entry.ID] = given[entry.ID] || entry.Incident == ""
	}
	for _, entry := range ondisk.EntriesOf(cp.Histories.Read(shelf.Selection{Key: key, SinceMS: ondisk.AnyTime}, ondisk.AnyPosition), cp.Table.Fail) {
		if entry.Incident != "" || given[entry.ID] {
			continue
		}
		if at := cp.Host.Stored(page.Move.Tenant, entry.ID); at.Encoded != nil {
			entry.Position, entry.Rank = 0, uint64(len(entries))
			entries = append(entries, entry)
		}
	}
	return entries
}

// isAheadOfValues reports whether only an unfinished move has brought the task, and so its changes
// to the plain values are in the set that never took over.
func (cp *Copier) IsAheadOfValues(task *wire.Task) bool {
	return task.BroughtBy > cp.Homes.Tenancy(task.Tenant).GetReceived()
}

// markBrought sets BroughtBy in a page's task. It reports whether the task must replace the cell's
// copy of it, which was ahead of the values and no longer is.
func (cp *Copier) markBrought(page *wire.Page, task *wire.Task, plan *planning.Plan) (caughtUp bool) {
	task.BroughtBy = 0
	if task.Result == planning.Failed || !slices.ContainsFunc(plan.Claims, func(claim planning.Claim) bool { return !claim.History }) {
		return false
	}
	known := false
	if encoded := cp.Host.Stored(task.Tenant, task.Id).Record(); encoded != nil {
		held := cp.decode(encoded)
		takenMS, _ := cp.Ages.Horizon()
		caughtUp = cp.IsAheadOfValues(held)
		known = !caughtUp && held.Result != planning.Failed && task.AdmittedMs < held.AdmittedMs+takenMS
	}
	if !page.Again && !known {
		task.BroughtBy = page.Move.Version
	}
	return caughtUp && page.Again
}
