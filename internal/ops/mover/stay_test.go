package mover_test

import (
	"testing"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
)

// The hospital goes to b, back to a, and to b again. Each cell is then restored in turn, from before the last move.
func TestADoseStillCountsAfterBothEndsOfARepeatedMoveWereRestored(t *testing.T) {
	d := deploy(t)
	a, b := d.byName["a"], d.byName["b"]
	a.Dispense(a.Order("first", "ann", "saline"))
	d.move("b")
	source := a.Backup()
	b.Dispense(b.Order("second", "ann", "saline"))
	destination := b.Backup()
	d.move("a")
	d.move("b")
	d.restore(source)
	d.unfence("a")
	d.restore(destination)
	d.unfence("b") // The cell knows every line of the logs, so there is no trace to show it.
	destination.Want("second", "dispensed")
	if doses := destination.Doses("ann", destination.LastPosition()).Doses; len(doses) != 2 {
		t.Errorf("two doses were released, and the chart has %+v", doses)
	}
}

// release leaves an order with its bill out, and returns what the logs have of it so far.
func release(c *et.Cell, id string) *wire.Trace {
	trace := &wire.Trace{}
	c.Offer(c.Order(id, "ann", "saline"))
	for _, line := range [][2]string{{"formulary", et.Priced}, {"cabinet", et.Released}} {
		request, call := c.WantSent(line[0], id)[0], c.Call(line[0], id, 1)
		trace.Attempts = append(trace.Attempts, &wire.Evidence{Call: call, Request: []byte(request), Replies: [][]byte{[]byte(line[1])}})
		c.ReplyTo(call, line[1])
	}
	return trace
}

func bill(c *et.Cell, id string, trace *wire.Trace) {
	call := c.Call("billing", id, 1)
	c.ReplyTo(call, et.Done)
	trace.Attempts = append(trace.Attempts, &wire.Evidence{Call: call, Replies: [][]byte{[]byte(et.Done)}})
}

func TestAnOrderThatWasInFlightOnAnEarlierStayGoesOnFromWhereItWas(t *testing.T) {
	d := deploy(t)
	a, b := d.byName["a"], d.byName["b"]
	a.Dispense(a.Order("first", "ann", "aspirin"))
	d.move("b")
	source, trace := a.Backup(), release(b, "second")
	destination, position := b.Backup(), b.Lookup("second").Position
	bill(b, "second", trace)
	d.move("a")
	d.move("b")
	d.restore(source)
	d.unfence("a")
	d.restore(destination)
	d.unfence("b", trace)
	d.tick("b")
	destination.WantSent("billing")
	destination.Want("second", "dispensed")
	if doses, now := destination.Doses("ann", destination.LastPosition()).Doses, destination.Lookup("second").Position; len(doses) != 2 || now != position {
		t.Errorf("two doses were released, the second at position %v. It is at %v, and the chart has %+v", position, now, doses)
	}
}

// The destination's backup has the record and the entry of one order that the source forgets, and only the entry of another.
func TestDosesThatOnlyTheDestinationOfAnUnfinishedMoveRemembersCountOnce(t *testing.T) {
	for _, before := range []string{"ann", "bob"} {
		t.Run("the source remembers an order for "+before, func(t *testing.T) {
			d := deploy(t)
			a, b := d.byName["a"], d.byName["b"]
			a.Dispense(a.Order("first", before, "aspirin"))
			source, ended := a.Backup(), release(a, "ended")
			bill(a, "ended", ended)
			unbilled := release(a, "unbilled")
			d.moveUntil("b", func(step *wire.MoveStep) bool { return step.GetFreeze() != nil })
			destination := b.Backup()
			bill(a, "unbilled", unbilled)
			d.move("b")
			d.restore(source)
			d.unfence("a")
			d.restore(destination)
			d.unfence("b", ended, unbilled)
			ann, bob := destination.Doses("ann", destination.LastPosition()).Doses, destination.Doses("bob", destination.LastPosition()).Doses
			if len(ann)+len(bob) != 3 {
				t.Errorf("three doses were released, and the charts have %+v and %+v", ann, bob)
			}
		})
	}
}
