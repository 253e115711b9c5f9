package engine_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
	"larchfield.example/unidose/pharmacy/pharmacytest"
)

func deferBilling(s *wire.Settings) { s.Deferrable, s.MaxDeferred = []string{"billing"}, 1000 }

func tick(c *et.Cell, times int) {
	for range times {
		c.Tick(100 * time.Millisecond)
	}
}

func takeBillingAway(c *et.Cell) {
	c.Close("billing")
	tick(c, 5)
}

// release takes priced orders, each of its own patient and bin, as far as their doses.
func release(c *et.Cell, ids ...string) {
	for _, id := range ids {
		c.Place(c.Order(id, id, id), et.Priced)
		c.WantSent("cabinet", id)
		c.Reply("cabinet", id, et.Released)
	}
}

// bill answers the calls that must be billing's next.
func bill(c *et.Cell, ids ...string) {
	stream := c.Epoch("billing").Stream()
	c.WantSent("billing", ids...)
	for _, vote := range stream {
		c.ReplyTo(vote.Call, et.Done)
	}
	for _, id := range ids {
		c.Want(id, "dispensed")
	}
}

func wantParked(t *testing.T, c *et.Cell, parked, inFlight int) {
	t.Helper()
	if c.Parked() != parked || c.InFlight() != inFlight {
		t.Fatalf("cell %s has %d tasks parked and %d in flight, want %d and %d", c.Cell(), c.Parked(), c.InFlight(), parked, inFlight)
	}
}

func TestDosesAreReleasedWhileBillingIsAwayAndBilledHoweverLateItReturns(t *testing.T) {
	c := et.New(t, deferBilling)
	c.Close("billing")
	release(c, "first")
	wantParked(t, c, 0, 1) // The shim may only be reconnecting.
	tick(c, 5)
	release(c, "second", "third")
	wantParked(t, c, 3, 0)

	second := c.Order("second", "second", "second")
	second.OrderedAt = c.Lookup("second").OrderedAt
	if doses := c.Doses("second", c.LastPosition()); len(doses.Doses) != 1 {
		t.Errorf("the patient's doses are %+v", doses)
	}
	c.Tick(2 * et.Retention)
	if receipt := c.Offer(second); receipt.Record == nil {
		t.Errorf("a resend got %+v, and not the record at once", receipt)
	}
	c.Want("second", "pending")

	c.Open("billing", et.Neither)
	bill(c, "first")
	bill(c, "second", "third")
	wantParked(t, c, 0, 0)
}

func TestAControlledDoseIsParkedOnlyOnceItIsRegistered(t *testing.T) {
	c := et.New(t, deferBilling)
	takeBillingAway(c)
	controlled(c, "o")
	c.Reply("cabinet", "o", et.Released)
	wantParked(t, c, 0, 1)
	c.Reply("register", "o", et.Done)
	wantParked(t, c, 1, 0)
}

func TestNeitherTotalOrderingNorACallInALaneDefers(t *testing.T) {
	for system, edit := range map[string]func(*wire.Settings){
		"billing":  func(s *wire.Settings) { s.Total = true },
		"register": func(s *wire.Settings) { s.Deferrable = []string{"register"} },
	} {
		c := et.New(t, deferBilling, edit)
		c.Close(system)
		tick(c, 5)
		controlled(c, "o")
		c.WantSent("cabinet")
	}
}

func TestAHospitalThatOwesTooMuchIsRefusedAndOthersAreNot(t *testing.T) {
	c := et.New(t, deferBilling, func(s *wire.Settings) { s.MaxDeferred = 4 })
	takeBillingAway(c)
	release(c, "first", "second")
	tick(c, 1)
	order := c.Order("third", "ann", "saline")
	wantRefusal(t, c, order, engine.Overloaded)
	order.Hospital = "h2"
	wantRefusal(t, c, order, engine.Accepted)
}

func TestParkedOrdersLeaveRoomForNewOnesAsTheyDrain(t *testing.T) {
	c := et.New(t, deferBilling, func(s *wire.Settings) { s.MaxInFlight = 16 })
	takeBillingAway(c)
	for i := range 20 {
		release(c, fmt.Sprint("o", i))
	}
	c.Open("billing", et.Neither)
	bill(c, "o0")
	wantParked(t, c, 15, 4)
	wantRefusal(t, c, c.Order("new", "ann", "saline"), engine.Accepted)
}

func TestABusyCellResumesMoreOfItsParkedOrders(t *testing.T) {
	t.Parallel()
	c := et.New(t, deferBilling, func(s *wire.Settings) { s.MaxInFlight = 4000 })
	takeBillingAway(c)
	for i := range 60 {
		release(c, fmt.Sprint("o", i))
	}
	c.Open("billing", et.Neither)
	bill(c, "o0")
	var commands []*wire.Command
	for _, vote := range c.Epoch("billing").Stream() {
		commands = append(commands, &wire.Command{Kind: &wire.Command_Reply{Reply: &wire.Reply{Call: vote.Call, Body: []byte(et.Done)}}})
	}
	for i := range 40 {
		admit, _ := pharmacytest.Admit(c.Order(fmt.Sprint("new", i), "ann", "saline"))
		commands = append(commands, &wire.Command{Kind: &wire.Command_Admit{Admit: admit}})
	}
	before := c.Parked()
	if c.CommitSections(wire.SectionsOf(commands...)); before-c.Parked() != 16+10 {
		t.Errorf("an entry of 40 new orders resumed %d of %d", before-c.Parked(), before)
	}
}

// refuseAll is a gateway that says 502. It returns the votes.
func refuseAll(c *et.Cell) []*batch.Vote {
	epoch := c.Epoch("billing")
	votes := epoch.Stream()
	c.Commit(&wire.Command{Kind: &wire.Command_Forwarded{Forwarded: &wire.Forwarded{
		System: "billing", Nonce: epoch.Nonce, Through: epoch.Forwarded + uint64(len(votes)),
	}}})
	for _, vote := range votes {
		c.Commit(&wire.Command{Kind: &wire.Command_BadReply{BadReply: &wire.BadReply{Call: vote.Call}}})
	}
	return votes
}

// behindABadGateway lets 16 s pass, with ten doses owed. It returns the ticks of the probes.
func behindABadGateway(t *testing.T, abilities et.Abilities) (c *et.Cell, probes []int) {
	c = et.New(t, deferBilling, func(s *wire.Settings) { s.CallTicks = 30 })
	takeBillingAway(c)
	for i := range 10 {
		release(c, fmt.Sprint("o", i))
	}
	c.Open("billing", abilities)
	for ticks := range 160 {
		if slices.ContainsFunc(refuseAll(c), func(vote *batch.Vote) bool { return len(vote.Request) > 0 }) {
			probes = append(probes, ticks)
		}
		tick(c, 1)
	}
	return c, probes
}

func TestLostProbesBackOffAndHoldUpNeitherDosesNorOtherCalls(t *testing.T) {
	t.Parallel()
	c, probes := behindABadGateway(t, et.Neither)
	if want := []int{0, 10, 30, 70, 150}; !slices.Equal(probes, want) {
		t.Fatalf("billing was probed at ticks %v, want %v", probes, want)
	}
	release(c, "new")
	tick(c, 150)
	bill(c, "o5")
	bill(c, "o6", "o7", "o8", "o9", "new")
	if c.InDoubt() != 5 || c.InFlight() != 5 {
		t.Errorf("%d orders wait, and %d are in doubt", c.InFlight(), c.InDoubt())
	}
}

func TestASystemThatCanSettleIsBackToNormalWithinASecond(t *testing.T) {
	c, _ := behindABadGateway(t, et.Settle)
	for range 10 {
		for epoch := c.Epoch("billing"); len(epoch.Stream()) > 0; {
			vote, body := epoch.Stream()[0], et.Done
			if len(vote.Request) == 0 {
				body = et.Void
			}
			c.Commit(&wire.Command{Kind: &wire.Command_Forwarded{Forwarded: &wire.Forwarded{System: "billing", Nonce: epoch.Nonce, Through: epoch.Forwarded + 1}}})
			c.ReplyTo(vote.Call, body)
		}
		tick(c, 1)
	}
	wantParked(t, c, 0, 0)
}

func TestAProbeThatWasParkedAgainAfterAFalseVoidIsNotBilledTwice(t *testing.T) {
	c := et.New(t, deferBilling)
	takeBillingAway(c)
	release(c, "probe", "next")
	c.Open("billing", et.Settle)
	c.WantSent("billing", "probe")
	c.TimeOut()
	c.WantSent("billing", "settle probe")
	c.Reply("billing", "probe", et.Void)
	wantParked(t, c, 1, 1)
	c.Reply("billing", "probe", et.Done)
	bill(c, "next")
	c.WantSent("billing")
	c.Want("probe", "dispensed")
}

func TestAnOrderThatWasParkedBeforeAFenceIsBilledUnderANewID(t *testing.T) {
	c := et.New(t, deferBilling)
	takeBillingAway(c)
	release(c, "o")
	forgetAndGoOn(t, c)
	if call := answerOnlyVote(c, "billing", "o", et.Done); call == c.Call("billing", "o", 1) {
		t.Errorf("it was billed as %s, which the lost history may have had voided", call)
	}
	c.Want("o", "dispensed")
}

func TestEvidenceAboutAParkedOrderIsWeighed(t *testing.T) {
	c := et.New(t, deferBilling)
	takeBillingAway(c)
	release(c, "o")
	if showLog(c, c.Call("cabinet", "o", 1), false, et.Released, et.Released); c.OpenIncidents() != 1 {
		t.Error("a dose that was released twice is no incident")
	}
}

// owingCells returns twoCells, with billing away from the first and these doses owed.
func owingCells(t *testing.T, ids ...string) (a, b *et.Cell) {
	founding := &wire.Placement{Cells: []string{"a"}}
	a, b = et.NewIn(t, "a", founding, deferBilling), et.NewIn(t, "b", founding, deferBilling)
	takeBillingAway(a)
	release(a, ids...)
	return a, b
}

func TestOwedCallsMoveWithTheirHospitalAndOnlyItsNewCellSendsThem(t *testing.T) {
	a, b := owingCells(t, "first", "second")
	copyAll(t, begin(t, a, b), a, b)
	a.Open("billing", et.Neither)
	for _, c := range []*et.Cell{a, b} {
		tick(c, 1)
		c.WantSent("billing")
	}
	step(t, a, handOver(b), engine.Accepted)
	step(t, b, learnFrom(a), engine.Accepted)
	tick(a, 1)
	a.WantSent("billing")
	wantParked(t, a, 0, 0)

	b.Dispense(b.Order("new", "ann", "saline")) // It has the position that "first" had.
	bill(b, "first", "second")
	if doses := b.Doses("first", b.LastPosition()); len(doses.Doses) != 1 {
		t.Errorf("the patient's doses are %+v", doses)
	}
	if inA, inB := len(a.Export(0).Records), len(b.Export(0).Records); inA != 0 || inB != 3 {
		t.Errorf("cell a exports %d records, and cell b %d", inA, inB)
	}
	move(t, b, a)
	a.Want("first", "dispensed")
	a.WantSent("billing")
}

func TestACopyOfAnOwedCallThatTheSourceHasSinceSentIsNeverSent(t *testing.T) {
	for _, undone := range []bool{false, true} {
		a, b := owingCells(t, "sent", "second", "third")
		m := begin(t, a, b)
		step(t, b, copyOf(a.Page(et.Hospital, 0)), engine.Accepted)
		if undone {
			step(t, a, undo(m), engine.Accepted)
			m = begin(t, a, b)
		}
		a.Open("billing", et.Neither)
		step(t, a, freeze(m), engine.Accepted)
		bill(a, "sent")
		copyAll(t, m, a, b)
		step(t, a, handOver(b), engine.Accepted)
		step(t, b, learnFrom(a), engine.Accepted)
		bill(b, "second", "third")
		b.Want("sent", "dispensed")
		wantParked(t, b, 0, 0)
	}
}

func TestAParkedOrderThatCouldStillFailIsNotTaken(t *testing.T) {
	a, b := owingCells(t, "o1")
	begin(t, a, b)
	page, task := a.Page(et.Hospital, 0), &wire.Task{}
	_ = task.UnmarshalVT(page.Parked[0])
	for _, call := range task.Calls {
		call.Stage = wire.Call_PLANNED
	}
	task.Committed = false
	page.Parked[0] = wire.Marshal(task)
	step(t, b, copyOf(page), engine.Malformed)
}
