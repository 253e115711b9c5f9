package engine

import (
	"larchfield.example/unidose/internal/core/shelf"
	"larchfield.example/unidose/internal/core/wire"
)

// A cell that has handed a tenant over may have to give it again, to a destination that was
// restored (see lostmove.go). The replay then runs that cell's lost tasks once more, so what it
// is given must lack their changes. But a move back may have begun to bring those here.
//
//   - A tenant's plain values are in one of two sets of keys. A move writes to the other
//     set, which takes over only with the receipt. So those that were handed over stay as they were.
//   - The record of a lost task that claims a plain value is withheld, so that it is replayed.
//   - Any other record is true, and is given. A lost task's entries go only with its record, and
//     at its position, so that a task which is replayed before it overlooks them.

// setToCopyTo reports whether a page writes to the second set. That changes only as a sweep begins.
func (e *Engine) setToCopyTo(tenant *wire.Tenancy, swept []byte) (second bool) {
	if len(swept) > 0 {
		return tenant.CopiesToSecondSet
	}
	return !tenant.SecondSet
}

// isAfterHandOver reports whether the page is given again, and a task with that count of moves
// ran after it was first given.
func isAfterHandOver(page *wire.Page, moves uint64) bool {
	return page.Arrived > 0 && moves >= page.Arrived
}

// isLost reports whether the page's destination ran the task, and has forgotten it.
func isLost(page *wire.Page, record *wire.Task) bool {
	return record.Cell == page.Move.To && isAfterHandOver(page, record.Moves)
}

// withholds reports whether the values that the page gives again lack the record's changes.
func withholds(page *wire.Page, record *wire.Task) bool {
	return page.Again && record.BroughtBy > page.Received
}

// entriesSinceMS is the latest admission whose entries the page may leave out. The replay that follows one
// that is given again runs old tasks, which read old entries.
func entriesSinceMS(page *wire.Page) int64 {
	if page.Again {
		return anyTime
	}
	return page.OutlivedMs
}

// historyFor returns the entries that the page is to have.
func (v *View) historyFor(page *wire.Page, claim Claim) (history []byte) {
	if !page.Again {
		return v.historyToMove(page, claim)
	}
	for _, entry := range v.table.entriesOf(v.historySince(page, claim, anyTime)) {
		if isAfterHandOver(page, entry.Moves) {
			encoded := v.Record(page.Move.Tenant, entry.ID)
			if encoded == nil {
				continue
			}
			record := v.decode(encoded)
			if !isAfterHandOver(page, record.Moves) || withholds(page, record) {
				continue
			}
			if entry.Position = 0; isLost(page, record) {
				entry.Position = record.Position
			}
		}
		history = shelf.Append(history, entry)
	}
	return history
}

// maxKeptHistoryBytes leaves a page room for its other values.
const maxKeptHistoryBytes = 2 << 20

// historyToMove has the entries that no longer count too, since a wider window would count them again.
// They are left out only where they would keep the tenant from moving at all.
func (v *View) historyToMove(page *wire.Page, claim Claim) []byte {
	if kept := v.historySince(page, claim, min(v.expiredMS, page.OutlivedMs)); len(kept) <= maxKeptHistoryBytes {
		return kept
	}
	return v.historySince(page, claim, page.OutlivedMs)
}

func (v *View) historySince(page *wire.Page, claim Claim, sinceMS int64) []byte {
	return v.histories.Read(shelf.Selection{Key: historyKey(page.Move.Tenant, claim), SinceMS: sinceMS}, anyPosition)
}
