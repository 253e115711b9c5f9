package audit

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
)

// step is an order or a doses read, as placed in its cell.
type step struct {
	// place is twice the position, plus one for a read, which follows the
	// order at its position.
	place          int64
	startUS, endUS int64
	order          *order
	read           *answer
}

func (s step) String() string {
	if s.order == nil {
		return fmt.Sprintf("a read of %s/%s at position %d", s.read.Request.Hospital, s.read.Request.Patient, s.read.record.Position)
	}
	return fmt.Sprintf("position %d", s.order.record.Position)
}

// checkCells checks what a cell promises across its hospitals.
func checkCells(hospitals []*hospital, total bool, found *findings) {
	cells := map[string][]step{}
	for _, h := range hospitals {
		for _, o := range h.serial {
			s := step{place: 2 * o.record.Position, startUS: min(o.sentUS, o.seenUS), endUS: o.endedUS, order: o}
			cells[o.record.Cell] = append(cells[o.record.Cell], s)
		}
		for _, a := range h.reads {
			s := step{place: 2*a.record.Position + 1, startUS: a.StartUS, endUS: a.EndUS, read: a}
			cells[a.record.Cell] = append(cells[a.record.Cell], s)
		}
	}
	for _, cell := range slices.Sorted(maps.Keys(cells)) {
		steps := cells[cell]
		slices.SortFunc(steps, func(a, b step) int {
			return cmp.Or(cmp.Compare(a.place, b.place), cmp.Compare(a.startUS, b.startUS))
		})
		checkRealTime(steps, found)
		if total {
			checkFinishingOrder(steps, found)
		}
	}
}

func checkRealTime(steps []step, found *findings) {
	latest := steps[0] // of the steps so far, the last to start
	for i, s := range steps[1:] {
		if s.order != nil && s.place == steps[i].place {
			// A position is given twice only if its first admission was undone.
			found.add(NoRollback, "position_reused", fmt.Sprintf("two orders have %v", s), steps[i].order, s.order)
		}
		if s.endUS < latest.startUS {
			found.add(Serial, "real_time", fmt.Sprintf("%v ended at %d, before %v was sent at %d", s, s.endUS, latest, latest.startUS), s.order, latest.order)
		}
		if s.startUS > latest.startUS {
			latest = s
		}
	}
}

// checkFinishingOrder looks for an order seen unfinished after a later one was
// acknowledged. A later one may fail first: that is what "blocked" means.
func checkFinishingOrder(steps []step, found *findings) {
	var first *order // of the later orders, the first to be acknowledged
	for _, s := range slices.Backward(steps) {
		o := s.order
		if o == nil {
			continue
		}
		overtaken := func(a *answer) bool { return a.record != nil && !a.record.final() && a.StartUS > first.endedUS }
		if first != nil && slices.ContainsFunc(o.answers, overtaken) {
			found.add(Serial, "finishing_order", fmt.Sprintf("%v was unfinished after position %d was acknowledged", s, first.record.Position), o, first)
		}
		if o.acknowledged() && (first == nil || o.endedUS < first.endedUS) {
			first = o
		}
	}
}

// checkWholeLogs checks that each cell's lines in each log are in position order.
func checkWholeLogs(logs [systems][]*action, found *findings) {
	for s := range systems {
		last := map[string]*order{}
		for _, a := range logs[s] {
			o := a.order
			// The formulary calls of failed orders are exempt, and an
			// unfinished order that has released nothing may yet fail.
			if o.record == nil || o.actions[s] != a || s == formulary && !o.acknowledged() && !o.released() {
				continue
			}
			if ahead := last[o.record.Cell]; ahead != nil && ahead.record.Position > o.record.Position {
				found.add(Serial, "log_order", fmt.Sprintf("the %s performed position %d before %d", s, ahead.record.Position, o.record.Position), o, ahead)
			}
			last[o.record.Cell] = o
		}
	}
}
