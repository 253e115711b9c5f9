package engine_test

import (
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/pharmacy"
)

// agedRecords leaves an order and a cancellation in cell a that are older than cell b's retention of an hour.
func agedRecords(t *testing.T, shortenedInSource bool) (a, b *et.Cell) {
	founding := &wire.Placement{Cells: []string{"a"}}
	a = et.NewIn(t, "a", founding)
	b = et.NewIn(t, "b", founding, func(s *wire.Settings) { s.RetentionMs, s.WindowMs = hour.Milliseconds(), minute.Milliseconds() })
	a.Dispense(a.Order("given", "ann", "saline"))
	wantCancel(t, a, "withdrawn", stopped)
	if a.Tick(time.Second); shortenedInSource {
		keepFor(t, a, 1, hour)
	}
	sweep(a, 2*hour)
	sweep(b, 2*hour)
	return a, b
}

func TestARecordKeepsItsRetentionInACellThatHasAShorterOne(t *testing.T) {
	for _, shortenedInSource := range []bool{false, true} {
		a, b := agedRecords(t, shortenedInSource)
		move(t, a, b)
		sweep(b, et.Retention-3*hour)
		wantCancel(t, b, "given", tooLate)
		wantStoppedAtAdmission(t, b, "withdrawn")
		sweep(b, 4*hour)
		wantList(t, b, "", "", "")
	}
}

func TestAnOperatorCanLeaveALongRetentionBehind(t *testing.T) {
	a, b := agedRecords(t, true)
	step(t, a, offer(&wire.Move{Tenant: et.Hospital, Version: 1, From: "a", To: "b", ShortensRetention: true}), engine.Accepted)
	move(t, a, b)
	wantList(t, b, "", "", "")
}

func TestACopyEndsWithItsRetentionThoughItsSlotLastsLonger(t *testing.T) {
	a, b := twoCells(t)
	order := a.Order("o1", "ann", "saline")
	a.Dispense(order)
	sweep(a, et.Retention-hour)
	sweep(b, et.Retention-hour)
	a.Dispense(a.Order("young", "bob", "saline"))
	a.Commit(&wire.Command{Kind: &wire.Command_Admit{Admit: admissionAtAnotherDoor(t, a, "o1")}}) // It is filed again, behind the young one.
	move(t, a, b)
	wantList(t, b, "", "", "young o1")

	sweep(b, 2*hour)
	wantList(t, b, "", "", "young", 1)
	view := b.View(b.Disk)
	if b.Record(et.Hospital, "o1") != nil || view.Record(et.Hospital, "o1") != nil || b.BeginLookup(et.Hospital, "o1").Record(view) != nil {
		t.Error("it can still be read")
	}
	wantRefusal(t, b, order, engine.TooOld)
	b.Dispense(b.Order("o1", "cy", "saline"))
}

func admissionAtAnotherDoor(t *testing.T, c *et.Cell, id string) *wire.Admit {
	task := &wire.Task{}
	if err := task.UnmarshalVT(c.Record(et.Hospital, id)); err != nil {
		t.Fatal(err)
	}
	return &wire.Admit{Tenant: et.Hospital, Id: id, Request: task.Request, Door: "other"}
}

func TestAResendOfALapsedCopyThatWasDatedFarAheadIsTooOld(t *testing.T) {
	founding := &wire.Placement{Cells: []string{"a"}}
	a := et.NewIn(t, "a", founding, func(s *wire.Settings) { s.AheadMs, s.RetentionMs = s.RetentionMs, 3*s.RetentionMs })
	b := et.NewIn(t, "b", founding)
	order := a.Order("o1", "ann", "saline")
	order.OrderedAt = a.Now.Add(et.Retention - hour).Format(time.RFC3339)
	a.Dispense(order)
	sweep(a, 2*hour)
	sweep(b, 2*hour)
	a.Dispense(a.Order("young", "bob", "saline"))
	a.Commit(&wire.Command{Kind: &wire.Command_Admit{Admit: admissionAtAnotherDoor(t, a, "o1")}})
	step(t, a, offer(&wire.Move{Tenant: et.Hospital, Version: 1, From: "a", To: "b", ShortensRetention: true}), engine.Accepted)
	move(t, a, b)
	sweep(b, et.Retention-hour)
	wantRefusal(t, b, order, engine.TooOld)
}

func TestAMovedOverrideKeepsItsOwnFirstAndNotAnOlderOrderOfThatID(t *testing.T) {
	a, b := twoCells(t)
	exceed(a, "o1")
	move(t, a, b)
	sweep(b, et.Retention+time.Second)
	second := exceed(b, "o1", func(o *pharmacy.Order) { o.Patient = "bob" })
	override(t, b, "o1", et.Free)
	b.Reply("cabinet", "o1~o", et.Released)
	move(t, b, a) // Its time is behind, so it still has the old record.
	if record := a.Lookup("o1"); record.Patient != "bob" {
		t.Errorf("o1 is %+v", record)
	}
	wantRefusal(t, a, second, engine.Accepted)
}

func TestEachAnswerToACancellationSpeaksForAWholeRetention(t *testing.T) {
	a, b := twoCells(t)
	a.Place(a.Order("rejected", "ann", "aspirin"), et.Unlisted)
	for range 3 {
		wantCancel(t, a, "early", stopped)
		wantCancel(t, a, "rejected", stopped)
		sweep(a, et.Retention-time.Second)
		sweep(b, et.Retention-time.Second)
		move(t, a, b)
		a, b = b, a
	}
	wantRefusal(t, a, a.Order("rejected", "bob", "aspirin"), engine.Taken)
	wantStoppedAtAdmission(t, a, "early")
}

func TestACancellationThatIsRepeatedEachSecondTakesFewSlots(t *testing.T) {
	c := et.New(t)
	for range 600 {
		wantCancel(t, c, "o1", stopped)
		c.Tick(time.Second)
	}
	if c.LastSlot() > 11 {
		t.Errorf("it has taken %d", c.LastSlot())
	}
}

func TestAListHasAnOrderForAsLongAsItsOverrideCannotEnd(t *testing.T) {
	for _, c := range []*et.Cell{et.New(t), cellThatParks(t)} {
		exceed(c, "o1")
		c.Tick(hour)
		override(t, c, "o1", et.Priced)
		c.Reply("cabinet", "o1~o", et.Released)
		wantList(t, c, "", "", "o1~o o1", 1)
		sweep(c, 2*et.Retention)
		exceed(c, "o2")
		wantList(t, c, "", "", "o2 o1~o o1", 1, 2)
		wantList(t, c, "ann", "rejected", "o2 o1", 1)
		wantList(t, c, "ann", "pending in_doubt", "o1~o")
		wantList(t, c, "bob", "", "")
	}
}

func TestAnOrderIsJudgedByOneWindow(t *testing.T) {
	c := et.New(t)
	c.Dispense(c.Order("old", "ann", "warfarin"))
	c.Dispense(c.Order("clash", "ann", "aspirin"))
	setWindow(t, c, minute)
	c.Tick(hour)
	c.Place(c.Order("ahead", "ann", "warfarin"), et.Free)
	placeAtOnce(c, c.Order("new", "ann", "warfarin"), et.Clashing) // It has passed the first check, and waits for the second.
	setWindow(t, c, day)
	c.Reply("cabinet", "ahead", et.Released)
	c.Reply("cabinet", "new", et.Released)
	wantShown(t, c, "new", `"daily_total":2`)
}

func TestAMarginThatComesBetweenAnOrdersReadsDoesNotWidenItsWindow(t *testing.T) {
	const want = `"daily_total":2`
	c := et.New(t)
	c.Dispense(c.Order("old", "ann", "warfarin"))
	c.Dispense(c.Order("clash", "ann", "aspirin"))
	c.Tick(day + time.Second)
	c.Place(c.Order("ahead", "ann", "warfarin"), et.Free)
	placeAtOnce(c, c.Order("new", "ann", "warfarin"), et.Clashing)
	c.TickWith(2*time.Second, et.Clocks{0, 0, 2 * time.Second})
	c.Reply("cabinet", "ahead", et.Released)
	c.Reply("cabinet", "new", et.Released)
	wantShown(t, c, "new", want)
}

func TestAWiderWindowCountsTheSameDosesAfterAMove(t *testing.T) {
	a, b := twoCells(t)
	a.Dispense(a.Order("o1", "ann", "aspirin"))
	sweep(a, 25*hour)
	sweep(b, 25*hour)
	move(t, a, b)
	setWindow(t, b, 30*hour)
	b.Place(b.Order("o2", "ann", "warfarin"), et.Clashing)
	b.Want("o2", "rejected interaction")
}
