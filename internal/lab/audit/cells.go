package audit

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// step is an order or a doses read, as placed in its cell.
type step struct {
	// place is twice the position, plus one for a read, which follows the
	// order at its position.
	place          int64
	startUS, endUS int64
	// name is HOSPITAL/ORDER_ID, or HOSPITAL/PATIENT for a read.
	name string
	// order is set only under total ordering. Otherwise a step keeps none of its
	// hospital's evidence in memory.
	order *order
}

func (s step) isRead() bool { return s.place%2 != 0 }

func (s step) String() string {
	if s.isRead() {
		return fmt.Sprintf("a read of %s at position %d", s.name, s.place/2)
	}
	return fmt.Sprintf("position %d", s.place/2)
}

// cells holds the steps of each cell, by its name.
type cells map[string][]step

func (c cells) addHospital(h *hospital) {
	for _, o := range h.serial {
		s := step{place: 2 * o.record.Position, startUS: min(o.sentUS, o.seenUS), endUS: o.endedUS, name: o.hospital + "/" + o.id}
		if h.Total {
			s.order = o
		}
		c[o.record.Cell] = append(c[o.record.Cell], s)
	}
	for _, a := range h.reads {
		s := step{place: 2*a.record.Position + 1, startUS: a.StartUS, endUS: a.EndUS, name: h.name + "/" + a.Request.Patient}
		c[a.record.Cell] = append(c[a.record.Cell], s)
	}
}

// check checks what a cell promises across its hospitals.
func (c cells) check(found *findings) {
	for _, cell := range slices.Sorted(maps.Keys(c)) {
		steps := c[cell]
		slices.SortFunc(steps, func(a, b step) int {
			return cmp.Or(cmp.Compare(a.place, b.place), cmp.Compare(a.startUS, b.startUS))
		})
		checkRealTime(steps, found)
		checkFinishingOrder(steps, found)
	}
}

func checkRealTime(steps []step, found *findings) {
	latest := steps[0] // of the steps so far, the last to start
	for i, s := range steps[1:] {
		if !s.isRead() && s.place == steps[i].place {
			// A position is given twice only if its first admission was undone.
			found.addSteps(NoRollback, "position_reused", fmt.Sprintf("two orders have %v", s), steps[i], s)
		}
		if s.endUS < latest.startUS {
			found.addSteps(Serial, "real_time", fmt.Sprintf("%v ended at %d, before %v was sent at %d", s, s.endUS, latest, latest.startUS), s, latest)
		}
		if s.startUS > latest.startUS {
			latest = s
		}
	}
}

func (f *findings) addSteps(promise Promise, rule, detail string, steps ...step) {
	v := Violation{Promise: promise, Rule: rule, Detail: detail}
	for _, s := range steps {
		if !s.isRead() {
			v.Orders = append(v.Orders, s.name)
		}
	}
	*f = append(*f, v)
}

// checkFinishingOrder looks for an order seen unfinished after a later one was
// acknowledged. A later one may fail first: that is what "blocked" means.
func checkFinishingOrder(steps []step, found *findings) {
	var first *order // of the later orders, the first to be acknowledged
	for _, s := range slices.Backward(steps) {
		o := s.order
		if o == nil || o.isMovement() {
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
		last := map[[2]string]*order{}
		for _, a := range logs[s] {
			o := a.order
			// The formulary calls of failed orders are exempt, and an
			// unfinished order that has released nothing may yet fail.
			// A movement's calls have places of their own.
			if o.record == nil || o.isMovement() || o.actions[s] != a || s == formulary && !o.acknowledged() && !o.released() {
				continue
			}
			route := [2]string{o.record.Cell, a.instance}
			if ahead := last[route]; ahead != nil && ahead.record.Position > o.record.Position {
				found.add(Serial, "log_order", fmt.Sprintf("the %s performed position %d before %d", s, ahead.record.Position, o.record.Position), o, ahead)
			}
			last[route] = o
		}
	}
}

// admissions has the orders whose records show an admission number. The contract asks for
// none, but it is all that can show the undoing of an order that had no position yet.
type admissions []admitted

type admitted struct {
	cell, name string
	number     int64
}

func (a *admissions) addHospital(h *hospital) {
	for _, o := range h.orders {
		if o.record != nil && o.record.Admission != 0 {
			*a = append(*a, admitted{strings.Clone(o.record.Cell), o.hospital + "/" + o.id, o.record.Admission})
		}
	}
}

func (a admissions) check(found *findings) {
	slices.SortFunc(a, func(x, y admitted) int { return cmp.Or(cmp.Compare(x.number, y.number), cmp.Compare(x.cell, y.cell)) })
	for i := 1; i < len(a); i++ {
		if x, y := a[i-1], a[i]; x.number == y.number && x.cell == y.cell {
			*found = append(*found, Violation{
				Promise: NoRollback, Rule: "admission_reused", Detail: fmt.Sprintf("two orders have admission number %d", x.number),
				Orders: []string{x.name, y.name},
			})
		}
	}
}
