package engine_test

import (
	"fmt"
	"testing"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/engine/incidents"
	"larchfield.example/unidose/internal/core/wire"
)

func relaySecondDose(c *et.Cell, from, call string) {
	report(c, &wire.Reply{Call: call, Body: []byte(releasedAgain), Unasked: true, RelayedBy: from})
}

func TestARelayedReplyAnswersNoCall(t *testing.T) {
	a, b := owingCells(t, "o1")
	move(t, a, b)
	tick(b, 1)
	report(b, &wire.Reply{Call: b.Epoch("billing").Stream()[0].Call, Body: []byte(et.Done), RelayedBy: "a"})
	b.Want("o1", "pending")

	b.Offer(b.Order("o2", "ann", "saline"))
	report(b, &wire.Reply{Call: b.Call("formulary", "o2", 1), Body: []byte(et.Free), RelayedBy: "a"})
	b.WantSent("cabinet")
}

func TestARelayedReplyIsProofOnlyAboutATaskThatHasBeenInTheCellThatAsked(t *testing.T) {
	a, b := twoCells(t)
	c := et.NewIn(t, "c", &wire.Placement{Cells: []string{"a"}})
	a.Dispense(a.Order("in-a", "ann", "saline"))
	inA := a.Call("cabinet", "in-a", 1)
	relaySecondDose(a, "b", inA)
	wantIncidents(t, a, 1)

	move(t, a, b)
	b.Dispense(b.Order("in-b", "ann", "saline"))
	inB := b.Call("cabinet", "in-b", 1)
	move(t, b, c)
	relaySecondDose(c, "a", inB)
	relaySecondDose(c, "d", inA)
	wantIncidents(t, c, 2)
	relaySecondDose(c, "a", inA)
	relaySecondDose(c, "b", inB)
	wantIncidents(t, c, 4, incidents.PerformedTwice, incidents.PerformedTwice)
}

func TestRelayedRepliesCannotHaltACell(t *testing.T) {
	a, b := twoCells(t)
	var calls []string
	for i := range 2048 / engine.MaxEvidenceReplies {
		id := fmt.Sprint("o", i)
		a.Dispense(a.Order(id, id, "saline"))
		calls = append(calls, a.Call("cabinet", id, 1))
	}
	move(t, a, b)
	for _, call := range calls {
		for i := range engine.MaxEvidenceReplies {
			lie := fmt.Appendf(nil, `{"released":true,"remaining":%d}`, i)
			b.Apply(&wire.Command{Kind: &wire.Command_Reply{Reply: &wire.Reply{Call: call, Body: lie, Unasked: true, RelayedBy: "a"}}})
		}
	}
	if b.OpenIncidents() == 0 || b.Halt() != "" {
		t.Errorf("%d incidents are open, and the halt is %q", b.OpenIncidents(), b.Halt())
	}
}

func TestAVoidThatComesAfterAMoveIsProofInTheNewCellOnlyIfItIsProven(t *testing.T) {
	for proven, kinds := range map[bool][]string{true: {incidents.PerformedButVoid}, false: nil} {
		a, b := twoCells(t)
		call := doubtFour(a)
		a.Open("cabinet", et.Ordered|et.Settle)
		a.WantSent("cabinet", "settle o1")
		resolveAs(t, a, call, et.Released)
		move(t, a, b)
		report(a, &wire.Reply{Call: call, Proven: proven})
		for _, relay := range a.Relays("") {
			relay.Reply.RelayedBy = "a"
			report(b, relay.Reply)
		}
		wantIncidents(t, b, 4, kinds...)
	}
}
