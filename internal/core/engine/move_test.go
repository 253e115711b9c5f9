package engine_test

import (
	"fmt"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/engine/homes"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/pharmacy"
)

// twoCells returns cell a, which owns every tenant, and cell b.
func twoCells(t *testing.T) (a, b *et.Cell) {
	founding := &wire.Placement{Cells: []string{"a"}}
	return et.NewIn(t, "a", founding), et.NewIn(t, "b", founding)
}

func step(t *testing.T, c *et.Cell, step *wire.MoveStep, want engine.Refusal) {
	t.Helper()
	if got := c.Commit(&wire.Command{Kind: &wire.Command_Move{Move: step}}).Refusal; got != want {
		t.Fatalf("cell %s met %v with refusal %d, want %d", c.Cell(), step, got, want)
	}
}

func offer(m *wire.Move) *wire.MoveStep { return &wire.MoveStep{Kind: &wire.MoveStep_Offer{Offer: m}} }
func freeze(m *wire.Move) *wire.MoveStep {
	return &wire.MoveStep{Kind: &wire.MoveStep_Freeze{Freeze: m}}
}
func undo(m *wire.Move) *wire.MoveStep   { return &wire.MoveStep{Kind: &wire.MoveStep_Undo{Undo: m}} }
func copyOf(p *wire.Page) *wire.MoveStep { return &wire.MoveStep{Kind: &wire.MoveStep_Copy{Copy: p}} }

func handOver(destination *et.Cell) *wire.MoveStep {
	return &wire.MoveStep{Kind: &wire.MoveStep_HandOver{HandOver: known(destination).Move}}
}

func learnFrom(c *et.Cell) *wire.MoveStep {
	return &wire.MoveStep{Kind: &wire.MoveStep_Learn{Learn: known(c).Home}}
}

func known(c *et.Cell) *wire.Tenancy {
	var standing wire.Standing
	_ = standing.UnmarshalVT(c.Standing(et.Hospital)) // It was encoded just now.
	return standing.Tenant
}

func begin(t *testing.T, from, to *et.Cell) *wire.Move {
	t.Helper()
	m := &wire.Move{Tenant: et.Hospital, Version: from.Moves(et.Hospital) + 1, From: from.Cell(), To: to.Cell()}
	step(t, from, offer(m), engine.Accepted)
	return m
}

// copyAll freezes the tenant, which must have nothing in flight, and copies it.
func copyAll(t *testing.T, m *wire.Move, from, to *et.Cell) {
	t.Helper()
	step(t, from, freeze(m), engine.Accepted)
	for page := (&wire.Page{}); !page.Last; {
		page = from.View(from.Disk).Fill(from.BlankPage(et.Hospital, page.Through, page.SweptThrough, page.ParkedThrough, page.Events.End()))
		step(t, to, copyOf(page), engine.Accepted)
	}
}

func move(t *testing.T, from, to *et.Cell) {
	t.Helper()
	copyAll(t, begin(t, from, to), from, to)
	step(t, from, handOver(to), engine.Accepted)
	step(t, to, learnFrom(from), engine.Accepted)
}

func wantRefusal(t *testing.T, c *et.Cell, order pharmacy.Order, want engine.Refusal) {
	t.Helper()
	if got := c.Offer(order).Refusal; got != want {
		t.Fatalf("cell %s met %s with refusal %d, want %d", c.Cell(), order.OrderID, got, want)
	}
}

func TestResendsAndDoseLimitsHoldThereAndBackAgain(t *testing.T) {
	a, b := twoCells(t)
	for i, c := range []*et.Cell{a, b, a, b} {
		c.Dispense(c.Order(fmt.Sprint("o", i), "ann", "saline"))
		other := map[*et.Cell]*et.Cell{a: b, b: a}[c]
		wantRefusal(t, other, c.Order("early", "ann", "saline"), engine.Elsewhere)
		move(t, c, other)
		wantRefusal(t, c, c.Order("late", "ann", "saline"), engine.Elsewhere)
	}
	if resent := a.Offer(a.Order("o1", "ann", "saline")); resent.Record == nil || a.Lookup("o1").Cell != "b" {
		t.Errorf("a resend got %+v", resent)
	}
	if doses := a.Doses("ann", a.LastPosition()).Doses; len(doses) != 4 {
		t.Errorf("the doses are %v", doses)
	}
	if inA, inB := a.Export(0).Last, b.Export(0).Last; inA != 4 || inB != 4 {
		t.Errorf("the cells have filed %d and %d records, so some that came back were copied again", inA, inB)
	}
	a.Place(a.Order("fifth", "ann", "saline"), et.Free)
	a.Want("fifth", "rejected dose_limit")
	if inA, inB := len(a.Export(0).Records), len(b.Export(0).Records); inA != 3 || inB != 2 {
		t.Errorf("the cells export %d and %d orders, want 3 and 2", inA, inB)
	}
}

func TestALaterPlacementInTheLogChangesNothing(t *testing.T) {
	_, b := twoCells(t)
	b.Found(&wire.Placement{Cells: []string{"b"}})
	wantRefusal(t, b, b.Order("o1", "ann", "saline"), engine.Elsewhere)
}

func TestNeitherCellRedirectsToTheOtherBetweenHandOverAndReceipt(t *testing.T) {
	a, b := twoCells(t)
	copyAll(t, begin(t, a, b), a, b)
	wantRefusal(t, a, a.Order("o1", "ann", "saline"), engine.Moving)
	step(t, a, handOver(b), engine.Accepted)
	wantRefusal(t, a, a.Order("o1", "ann", "saline"), engine.Elsewhere)
	wantRefusal(t, b, a.Order("o1", "ann", "saline"), engine.Moving)
}

func TestStepsOutOfTurnAreRefused(t *testing.T) {
	a, b := twoCells(t)
	a.Dispense(a.Order("o1", "ann", "saline"))
	a.Place(a.Order("o2", "bob", "saline"), et.Free)
	m := begin(t, a, b)
	step(t, a, offer(&wire.Move{Tenant: et.Hospital, Version: 1, From: "a", To: "c"}), engine.OutOfStep)
	step(t, b, copyOf(a.Page(et.Hospital, 1)), engine.OutOfStep) // It would leave a gap.

	step(t, a, freeze(m), engine.Accepted)
	step(t, b, copyOf(a.Page(et.Hospital, 0)), engine.Accepted)
	step(t, a, handOver(b), engine.OutOfStep) // o2 is in flight.
	step(t, b, &wire.MoveStep{Kind: &wire.MoveStep_Learn{Learn: &wire.Home{Tenant: et.Hospital, Cell: "b", Version: 1}}}, engine.OutOfStep)

	a.Reply("cabinet", "o2", et.Released)
	step(t, a, handOver(b), engine.OutOfStep) // o2 is not copied.
	copyAll(t, m, a, b)
	step(t, a, undo(m), engine.Accepted)
	for _, late := range []*wire.MoveStep{offer(m), freeze(m), handOver(b)} {
		step(t, a, late, engine.OutOfStep)
	}
	step(t, b, learnFrom(a), engine.Accepted)
	wantRefusal(t, a, a.Order("o3", "cat", "saline"), engine.Accepted)
	wantRefusal(t, b, a.Order("o3", "cat", "saline"), engine.Elsewhere)
}

func TestAHospitalWithACallInDoubtIsNotFrozen(t *testing.T) {
	a, b := twoCells(t)
	a.Place(a.Order("o1", "ann", "saline"), et.Free)
	a.Close("cabinet")
	step(t, a, freeze(begin(t, a, b)), engine.OutOfStep)
}

func TestAFreezeWhoseMoverDiedEndsByItself(t *testing.T) {
	a, b := twoCells(t)
	copyAll(t, begin(t, a, b), a, b)
	for range 50 {
		a.Tick(100 * time.Millisecond)
	}
	step(t, a, handOver(b), engine.OutOfStep)
	a.Dispense(a.Order("o1", "ann", "saline"))
	move(t, a, b)
	b.Want("o1", "dispensed")
}

func TestAnOrderThatTheSourceForgotIsTooOldForADestinationWhoseClockIsBehind(t *testing.T) {
	a, b := twoCells(t)
	order := a.Order("o1", "ann", "saline")
	a.Dispense(order)
	a.Tick(et.Retention)
	move(t, a, b)
	wantRefusal(t, b, order, engine.TooOld)
}

func TestAnIDThatWasUsedAgainOutlivesItsOldRecord(t *testing.T) {
	a, b := twoCells(t)
	a.Dispense(a.Order("o1", "ann", "saline"))
	move(t, a, b)
	b.Tick(et.Retention)
	b.Dispense(b.Order("o1", "bob", "saline"))
	move(t, b, a) // a still has the old record.
	a.Tick(et.Retention)
	if record := a.Lookup("o1"); record.Patient != "bob" {
		t.Errorf("o1 is %+v", record)
	}
	a.Tick(et.Retention)
	if len(a.Disk.Held()) != 1+int(a.ActCount()) {
		t.Errorf("more than the placement and the acts is left after retention: %q", a.Disk)
	}
}

// A hospital's serial order is by its count of moves first. So an answer that has the new
// count stands after every order that has the old one.
func TestAReadThatWaitsThroughAMoveThatIsUndoneComesAfterAllEarlierOrders(t *testing.T) {
	for name, end := range map[string]func(*et.Cell, *wire.Move){
		"undo": func(a *et.Cell, m *wire.Move) { step(t, a, undo(m), engine.Accepted) },
		"thaw": func(a *et.Cell, m *wire.Move) { step(t, a, freeze(m), engine.Accepted); tick(a, 51) },
		"learn": func(a *et.Cell, m *wire.Move) {
			step(t, a, &wire.MoveStep{Kind: &wire.MoveStep_Learn{Learn: homes.After(known(a).Home, m, "a")}}, engine.Accepted)
		},
	} {
		a, b := twoCells(t)
		entered := a.LastPosition()
		a.Dispense(a.Order("o1", "ann", "saline"))
		end(a, begin(t, a, b))
		if doses := a.Doses("ann", a.ReadPosition(et.Hospital, entered)); a.Moves(et.Hospital) != 1 || len(doses.Doses) != 1 {
			t.Errorf("after the %s, the read has %+v", name, doses)
		}
	}
}

func TestEachStepThatGetsAMoveAnywhereIsOneAct(t *testing.T) {
	a, b := twoCells(t)
	m := begin(t, a, b)
	for range 2 {
		step(t, a, offer(m), engine.Accepted)
		step(t, b, copyOf(a.Page(et.Hospital, 0)), engine.Accepted)
	}
	step(t, a, handOver(b), engine.OutOfStep)
	move(t, a, b)
	step(t, b, learnFrom(a), engine.Accepted)
	if inA, inB := a.ActCount(), b.ActCount(); inA != 3 || inB != 3 {
		t.Errorf("the source has %d acts, and the destination %d", inA, inB)
	}
}

func TestTheDateOfAnotherCellsRecordGetsNoOtherHospitalRefused(t *testing.T) {
	a, b := twoCells(t)
	a.Tick(10 * et.Retention)
	a.Dispense(a.Order("o1", "ann", "saline"))
	m := begin(t, a, b)
	page, record := a.Page(et.Hospital, 0), &wire.Task{}
	_ = record.UnmarshalVT(page.Records[0])
	record.EndedMs = b.Now.UnixMilli()
	page.Records[0] = wire.Marshal(record)
	step(t, b, copyOf(page), engine.Accepted)
	step(t, b, undo(m), engine.Accepted)
	b.Tick(2 * et.Retention)

	other := &wire.Move{Tenant: "h2", Version: 1, From: "a", To: "b"}
	step(t, b, copyOf(&wire.Page{Move: other, Last: true, NowMs: b.NowMS()}), engine.Accepted)
	step(t, b, &wire.MoveStep{Kind: &wire.MoveStep_Learn{Learn: homes.After(&wire.Home{}, other, "b")}}, engine.Accepted)
	order := b.Order("o2", "bob", "saline")
	order.Hospital = "h2"
	wantRefusal(t, b, order, engine.Accepted)
}
