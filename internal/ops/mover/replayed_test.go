package mover_test

import (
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
