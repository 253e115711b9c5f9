package mover_test

import (
	"testing"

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
