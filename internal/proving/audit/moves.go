package audit

import (
	"cmp"
	"fmt"
	"slices"
)

// hasMoved reports whether any answer counts a move of the hospital.
func (h *hospital) hasMoved() bool {
	return slices.ContainsFunc(h.answers, func(a *answer) bool { return a.record != nil && a.record.Moves > 0 })
}

// arrangeByMoves takes the serial order that the records claim: by their count of
// moves, and then by position. Like a position, the claim is checked and not
// believed. Real time alone can't place an order that was resent across a move.
func (h *hospital) arrangeByMoves() {
	for _, o := range h.orders {
		if o.record != nil {
			h.serial = append(h.serial, o)
		}
	}
	slices.SortStableFunc(h.serial, func(a, b *order) int {
		return cmp.Or(cmp.Compare(a.record.Moves, b.record.Moves), cmp.Compare(a.record.Position, b.record.Position))
	})
	h.byCell = map[string][]*order{}
	var latest *order // of the orders so far, the last to be sent
	for rank, o := range h.serial {
		o.rank = rank
		inCell := h.byCell[o.record.Cell]
		if last := len(inCell) - 1; last >= 0 && inCell[last].record.Position > o.record.Position {
			h.found.add(Serial, "moves_order", "a lower position of one cell counts more moves", o, inCell[last])
		}
		h.byCell[o.record.Cell] = append(inCell, o)
		if rank > 0 {
			h.checkSuccession(h.serial[rank-1], o, latest)
		}
		if latest == nil || min(o.sentUS, o.seenUS) > min(latest.sentUS, latest.seenUS) {
			latest = o
		}
	}
}

func (h *hospital) checkSuccession(ahead, o, latest *order) {
	if ahead.record.Moves == o.record.Moves && ahead.record.Cell != o.record.Cell {
		h.found.add(Serial, "two_owners", fmt.Sprintf("cells %s and %s both admitted orders after %d moves", ahead.record.Cell, o.record.Cell, o.record.Moves), o, ahead)
	}
	if sentUS := min(latest.sentUS, latest.seenUS); o.endedUS < sentUS {
		h.found.add(Serial, "real_time", fmt.Sprintf("an order ended at %d, before one ahead of it in the hospital's serial order was sent at %d", o.endedUS, sentUS), o, latest)
	}
}
