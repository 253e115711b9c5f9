package mover_test

import (
	"fmt"
	"testing"
	"time"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
)

func TestADoseThatAnUnfinishedMoveCopiedWithoutItsRecordCountsOnceAfterAReplay(t *testing.T) {
	d := deploy(t)
	backup := d.byName["b"].Backup()
	d.move("b")
	b, trace := d.byName["b"], &wire.Trace{}
	b.Dispense(b.Order("ended", "ann", "aspirin"))
	logged := func(system, reply string) {
		request := b.WantSent(system, "unbilled")[0]
		call := b.Call(system, "unbilled", 1)
		trace.Attempts = append(trace.Attempts, &wire.Evidence{Call: call, Request: []byte(request), Replies: [][]byte{[]byte(reply)}})
		b.ReplyTo(call, reply)
	}
	b.Offer(b.Order("unbilled", "ann", "saline"))
	logged("formulary", et.Priced)
	logged("cabinet", et.Released)
	d.moveUntil("a", func(step *wire.MoveStep) bool { return step.GetFreeze() != nil })

	d.restore(backup)
	d.unfence("b", trace)
	backup.Want("unbilled", "pending")
	if doses := backup.Doses("ann", backup.LastPosition()).Doses; len(doses) != 2 {
		t.Errorf("two doses were released, and the chart has %+v", doses)
	}
}

func TestAnOrderThatIsRebuiltEarlierOwesNothingToADoseThatAnUnfinishedMoveCopied(t *testing.T) {
	const onlyTwo = `{"listed":true,"max_daily":2,"interacts":[],"controlled":false,"price_cents":150}`
	d := deploy(t)
	backup := d.byName["b"].Backup()
	d.move("b")
	b := d.byName["b"]
	b.Dispense(b.Order("ended", "ann", "aspirin"))
	var traces []*wire.Trace
	for _, id := range []string{"first", "second"} {
		trace := &wire.Trace{}
		b.Offer(b.Order(id, "ann", "saline"))
		for _, line := range [][2]string{{"formulary", onlyTwo}, {"cabinet", et.Released}} {
			request, call := b.WantSent(line[0], id)[0], b.Call(line[0], id, 1)
			trace.Attempts = append(trace.Attempts, &wire.Evidence{Call: call, Request: []byte(request), Replies: [][]byte{[]byte(line[1])}})
			b.ReplyTo(call, line[1])
		}
		traces = append(traces, trace)
	}
	d.moveUntil("a", func(step *wire.MoveStep) bool { return step.GetFreeze() != nil })

	d.restore(backup)
	d.unfence("b", traces...)
	first, second, doses := backup.Lookup("first"), backup.Lookup("second"), backup.Doses("ann", backup.LastPosition()).Doses
	if first.DailyTotal != 1 || second.DailyTotal != 2 || len(doses) != 3 || backup.OpenIncidents() > 0 {
		t.Errorf("the orders are %+v and %+v, the chart has %+v, and the incidents are %v", first, second, doses, backup.Incidents())
	}
}

// The move back has put the order in the first cell's queue, which is cleared only at that cell's next tick.
func TestAnOwedOrderThatAnUnfinishedMoveCopiedBackIsCopiedAgain(t *testing.T) {
	d := deploy(t, deferBilling)
	d.owe("a", "owed")
	backup := d.byName["b"].Backup()
	d.byName["b"].Close("billing")
	d.tick("b")
	d.move("b")
	d.tick("a")
	d.moveUntil("a", isHandOver)
	d.restore(backup)
	d.pause = func() { d.tick("a") }
	d.unfence("b")
	backup.Tick(100 * time.Millisecond)
	backup.WantSent("billing", "owed")
}

// Both cells have forgotten the move, and the third tells them of it.
func TestADoseThatARestoredSourceHadInFlightCountsOnceInARestoredDestination(t *testing.T) {
	for _, total := range []bool{false, true} {
		t.Run(fmt.Sprint("total ordering ", total), func(t *testing.T) {
			d := deploy(t, func(s *wire.Settings) { s.Total = total })
			a, trace := d.byName["a"], &wire.Trace{}
			a.Dispense(a.Order("ended", "ann", "aspirin"))
			a.Offer(a.Order("unbilled", "ann", "saline"))
			for _, line := range [][2]string{{"formulary", et.Priced}, {"cabinet", et.Released}} {
				request, call := a.WantSent(line[0], "unbilled")[0], a.Call(line[0], "unbilled", 1)
				trace.Attempts = append(trace.Attempts, &wire.Evidence{Call: call, Request: []byte(request), Replies: [][]byte{[]byte(line[1])}})
				a.ReplyTo(call, line[1])
			}
			source, destination := a.Backup(), d.byName["b"].Backup()
			bill := a.Call("billing", "unbilled", 1)
			a.ReplyTo(bill, et.Done)
			d.move("b")
			d.restore(source)
			d.restore(destination)
			d.unfence("a")
			trace.Attempts = append(trace.Attempts, &wire.Evidence{Call: bill, Replies: [][]byte{[]byte(et.Done)}})
			d.unfence("b", trace)
			d.tick("b")
			destination.WantSent("billing")
			destination.Want("unbilled", "dispensed")
			if doses := destination.Doses("ann", destination.LastPosition()).Doses; len(doses) != 2 || destination.OpenIncidents() > 0 {
				t.Errorf("two doses were released, and the chart has %+v", doses)
			}
		})
	}
}

// The source has served the hospital since a hand-over that it had forgotten, and is fenced again with an order in flight.
func TestAnEntryThatARestoredSourceOwedIsMadeOnceByTheDestination(t *testing.T) {
	for _, total := range []bool{false, true} {
		t.Run(fmt.Sprint("total ordering ", total), func(t *testing.T) {
			d := deploy(t, func(s *wire.Settings) { s.Total = total })
			a, b := d.byName["a"].Backup(), d.byName["b"].Backup()
			d.move("b")
			d.restore(a)
			d.lift("a", &wire.Fence{LoggedPosition: 5_000_000})
			a.Place(a.Order("owed", "ann", "morphine"), et.Controlled)
			a.Reply("cabinet", "owed", et.Released)
			a.Commit(&wire.Command{Kind: &wire.Command_Move{Move: &wire.MoveStep{Kind: &wire.MoveStep_Learn{Learn: d.byName["c"].Moved()[0]}}}})
			d.restore(b)
			d.unfence("a")
			d.unfence("b")
			b.Tick(100 * time.Millisecond)
			b.Place(b.Order("next", "bob", "morphine"), et.Controlled)
			b.Reply("cabinet", "next", et.Released)
			b.WantSent("register", "owed", "next")
		})
	}
}
