package engine_test

import (
	"testing"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
)

// awaitFormulary admits an order, and leaves its formulary call unanswered.
func awaitFormulary(c *et.Cell, id, patient, drug string) {
	c.Offer(c.Order(id, patient, drug))
	c.WantSent("formulary", id)
}

func TestASlowFormularyReplyHoldsUpNeitherTheBinNorThePatient(t *testing.T) {
	c := et.New(t)
	awaitFormulary(c, "slow", "ann", "aspirin")
	c.Dispense(c.Order("quick", "ann", "aspirin"))
	if slow := c.Lookup("slow"); slow.Admission != 1 || slow.Position != 0 {
		t.Errorf("the slow order is %+v", slow)
	}
	if doses := c.Doses("ann", c.LastPosition()); doses == nil || len(doses.Doses) != 1 {
		t.Errorf("a read gives %+v", doses)
	}

	c.ReplyTo("a:1:h1:slow:formulary:1", et.Free)
	c.ReplyTo("a:2:h1:slow:cabinet:1", et.Released)
	c.Want("slow", "dispensed")
	if slow := c.Lookup("slow"); slow.Position != 2 || slow.DailyTotal != 2 {
		t.Errorf("the slow order is %+v", slow)
	}
}

func TestAnOrderThatEndsBeforeTheCabinetStillTakesAPosition(t *testing.T) {
	c := et.New(t)
	awaitFormulary(c, "unanswered", "ann", "aspirin")
	c.Place(c.Order("unlisted", "ann", "aspirin"), et.Unlisted)
	c.Tick(2 * et.Deadline)
	if unlisted, failed := c.Lookup("unlisted"), c.Lookup("unanswered"); unlisted.Position != 1 || failed.Position != 2 || failed.State != "failed" {
		t.Errorf("they ended as %+v and %+v", unlisted, failed)
	}
}

func TestALiftedFenceSkipsTheAdmissionsThatNoWitnessSaw(t *testing.T) {
	const inFlight = 3_000_000
	c := et.New(t, func(s *wire.Settings) { s.MaxInFlight = inFlight })
	forgetAndGoOn(t, c)
	if number := c.Offer(c.Order("new", "ann", "saline")).Admission; number <= lostHistory.Point.Position+inFlight {
		t.Errorf("it goes on with admission %d", number)
	}
}

func TestAMoveThatIsUndoneLeavesNoOrderBehindOneThatCountsMoreMoves(t *testing.T) {
	a, b := twoCells(t)
	awaitFormulary(a, "before", "ann", "aspirin")
	step(t, a, undo(begin(t, a, b)), engine.Accepted)
	a.Dispense(a.Order("after", "bob", "saline"))
	a.Reply("formulary", "before", et.Free)
	if before, after := a.Lookup("before"), a.Lookup("after"); before.Moves >= after.Moves || before.Position > after.Position {
		t.Errorf("they are %+v and %+v", before, after)
	}
}
