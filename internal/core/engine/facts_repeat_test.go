package engine_test

import (
	"testing"
	"time"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/pharmacy"
)

func TestAMovementWhoseCopyHasLapsedMakesNoCallAgain(t *testing.T) {
	founding := &wire.Placement{Cells: []string{"a"}, Homes: []*wire.Home{{Tenant: "h2", Cell: "b"}}}
	a, b := et.NewIn(t, "a", founding), et.NewIn(t, "b", founding)
	m := movementOf(a, "t1", pharmacy.Taken, 1, "")
	wantMoved(t, a, m, et.Priced, "new_dose $150")
	sweep(a, 2*hour)
	sweep(b, 2*hour)
	// The copy's slot will expire only after this newer record's.
	b.Commit(&wire.Command{Kind: &wire.Command_Cancel{Cancel: &wire.Cancel{Tenant: "h2", Id: "newer"}}})
	move(t, a, b)
	sweep(b, et.Retention-hour)
	if b.Record(et.Hospital, "t1~m") != nil {
		t.Fatal("its record is still shown")
	}
	offerMovement(t, b, m)
	b.Want("t1~m", "recorded")
	if found := b.Incidents(); len(found) != 1 || found[0].Kind != "calls_not_made" {
		t.Errorf("its incidents are %v", found)
	}
	m.ID, m.At = "t2", stampOf(b.Now)
	wantMoved(t, b, m, et.Priced, "new_dose $150")
}

// wantRepeat sends a movement that may be a repeat, and so ends at once.
func wantRepeat(t *testing.T, c *et.Cell, m pharmacy.Movement, effect string) {
	t.Helper()
	if c.Record(et.Hospital, m.ID+"~m") != nil {
		t.Fatalf("%s still has its record", m.ID)
	}
	offerMovement(t, c, m)
	if c.Want(m.ID+"~m", "recorded"); c.Lookup(m.ID+"~m").Effect != effect {
		t.Fatalf("%s had the effect %s, want %s", m.ID, c.Lookup(m.ID+"~m").Effect, effect)
	}
}

func loseNothing(c *et.Cell) {
	testify(c, lostHistory)
	beginReplay(c, 1)
	lift(c, &wire.Replay{Run: 1})
	for system := range c.Systems() {
		c.Open(system, et.Ordered|et.Settle)
	}
}

func TestNothingComesOffADoseThatLeftAfterIt(t *testing.T) {
	c := et.New(t)
	early, timely, repeat := movementOf(c, "early", pharmacy.Returned, 1, "o1"), movementOf(c, "timely", pharmacy.Returned, 1, "o1"), movementOf(c, "repeat", pharmacy.Returned, 1, "o1")
	c.Tick(5*time.Minute + time.Second)
	timely.At, repeat.At = stampOf(c.Now.Add(-5*time.Minute)), stampOf(c.Now.Add(-time.Second))
	c.Dispense(orderOf(c, "o1", "ann", 3))
	lost := movementOf(c, "lost", pharmacy.Returned, 1, "o1")
	wantMoved(t, c, early, et.Free, "none unknown_dose")
	wantMoved(t, c, timely, et.Free, "came_off") // Its cabinet's clock may be that far behind.
	c.Tick(time.Minute)
	loseNothing(c)
	wantRepeat(t, c, repeat, "none")
	wantRepeat(t, c, lost, "came_off")
	wantChart(t, c, "ann", "o1:1")
}

func TestAMovementThatOutlivesItsRecordChangesNoDoseOrCourseAgain(t *testing.T) {
	c := et.New(t, func(s *wire.Settings) { s.Deferrable, s.MaxDeferred = []string{"billing"}, 10 })
	prescribe(t, c, func(p *pharmacy.Terms) { p.End = stampOf(c.Now.Add(3 * et.Retention)) })
	under := func(m pharmacy.Movement) pharmacy.Movement {
		m.Prescription = "rx"
		return m
	}
	c.Dispense(prescribed(c, "expires", 1))
	seen, taken := under(movementOf(c, "seen", pharmacy.Taken, 1, "expires")), under(movementOf(c, "taken", pharmacy.Taken, 1, ""))
	wantMoved(t, c, seen, et.Free, "same_dose")
	wantMoved(t, c, taken, et.Free, "new_dose")

	c.Close("billing") // Its deferred bill keeps this order's record.
	outlastReconnecting(c)
	c.Place(prescribed(c, "kept", 2), et.Priced)
	answerOnlyVote(c, "cabinet", "kept", et.Released)
	seenKept, half := movementOf(c, "seen-kept", pharmacy.Taken, 2, "kept"), movementOf(c, "half", pharmacy.Wasted, 1, "kept")
	half.Witness = "yan"
	wantMoved(t, c, seenKept, et.Free, "same_dose")
	wantMoved(t, c, half, et.Free, "came_off")
	wantPrescription(t, c, "active 3")

	sweep(c, et.Retention+hour)
	for _, m := range []pharmacy.Movement{seen, taken, seenKept, half} {
		wantRepeat(t, c, m, "none")
		wantPrescription(t, c, "active 3")
	}

	// Reports that are as old, and that have not come before, still count.
	taken.ID, half.ID = "late", "other-half"
	wantRepeat(t, c, taken, "new_dose")
	wantPrescription(t, c, "active 4")
	wantRepeat(t, c, half, "came_off")
	wantPrescription(t, c, "active 3")
}
