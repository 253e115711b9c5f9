package engine

import (
	"bytes"
	"slices"
	"strings"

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

// SweepEnd is beyond every key, since a key begins with the name of its state.
const SweepEnd = "\xff"

const maxSweptValues = 1024

// sweep adds to a page the plain values after its SweptAfter, for as long as it has room.
func (v *View) sweep(page *wire.Page, room int) {
	if page.Expired = v.records.Expired(); page.After < v.records.Expired() {
		page.SweptAfter = nil
	}
	v.indexOpenWrites()
	prefix := valuesPrefix(page.Move.Tenant, page.SecondSet)
	keys := v.table.keys(prefix+string(page.SweptAfter), prefix+SweepEnd, maxSweptValues+1)
	page.SweptThrough = page.SweptAfter
	for i, key := range keys {
		if i == maxSweptValues || room <= 0 {
			return
		}
		page.SweptThrough = []byte(key[len(prefix):])
		state, name, _ := strings.Cut(key[len(prefix):], "/")
		room -= v.addValue(page, Claim{State: state, Key: name})
	}
	page.SweptThrough = []byte(SweepEnd)
}

// addValue returns the bytes that it added to the page.
func (v *View) addValue(page *wire.Page, claim Claim) int {
	if slices.ContainsFunc(page.Values, func(sent *wire.StoredValue) bool {
		return sent.State == claim.State && string(sent.Key) == claim.Key && sent.History == claim.History
	}) {
		return 0
	}
	var value []byte
	if claim.History {
		value = v.historyFor(page, claim)
	} else {
		value = v.get(string(appendStateKey(nil, page.Move.Tenant, claim, page.SecondSet)))
	}
	page.Values = append(page.Values, &wire.StoredValue{State: claim.State, Key: []byte(claim.Key), History: claim.History, Value: value})
	return len(claim.Key) + len(value)
}

// sweptBefore returns how much of the sweep still counts when a page arrives.
func sweptBefore(tenant *wire.Tenancy, page *wire.Page, copiedSlot uint64) []byte {
	if !sameMove(tenant.Move, page.Move) || tenant.CopiedIncarnation != page.Incarnation || page.Expired > copiedSlot {
		return nil
	}
	return tenant.SweptThrough
}

// adoptValues makes this cell's values those of the page. It reports false, and changes
// nothing, if the page is malformed.
func (e *Engine) adoptValues(page *wire.Page, secondSet bool) (sound bool) {
	histories := make([][]Entry, len(page.Values))
	for i, stored := range page.Values {
		if stored.History {
			if histories[i], sound = withoutPositions(page, stored.Value); !sound {
				return false
			}
		}
	}
	// The tenant may have been here before, with values that it has since deleted.
	if prefix := valuesPrefix(page.Move.Tenant, secondSet); bytes.Compare(page.SweptAfter, page.SweptThrough) < 0 {
		for _, key := range e.table.keys(prefix+string(page.SweptAfter), prefix+string(page.SweptThrough), -1) {
			e.table.set(key, nil)
		}
	}
	for i, stored := range page.Values {
		if claim := (Claim{State: stored.State, Key: string(stored.Key), History: stored.History}); claim.History {
			key := historyKey(page.Move.Tenant, claim)
			e.histories.Replace(key, entriesSinceMS(page), e.withOwnEntries(page, key, histories[i]), eraMS(e.state.Settings))
		} else {
			e.setValue(appendStateKey(nil, page.Move.Tenant, claim, secondSet), stored.Value)
		}
	}
	return true
}

// withoutPositions is for another cell's history. Its positions mean nothing here, and
// all its entries come before any of this cell's tasks. Only those that this cell itself added,
// and then lost, keep their places.
func withoutPositions(page *wire.Page, history []byte) (adopted []Entry, sound bool) {
	adopted, err := shelf.Decode(history)
	for i := range adopted {
		entry := &adopted[i]
		if entry.Rank = uint64(i); !isAfterHandOver(page, entry.Moves) {
			entry.Position = 0
		}
	}
	return adopted, err == nil
}
