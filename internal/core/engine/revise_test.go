package engine_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/pharmacytest"
)

func stampOf(at time.Time) string { return at.Format(time.RFC3339Nano) }

// termsAsOfNow are for 30 days of ann's warfarin.
func termsAsOfNow(c *et.Cell, edits ...func(*pharmacy.Terms)) *pharmacy.Terms {
	terms := &pharmacy.Terms{Patient: "ann", Drug: "warfarin", Quantity: 2, Start: stampOf(c.Now), End: stampOf(c.Now.Add(30 * day)), AsOf: stampOf(c.Now)}
	for _, edit := range edits {
		edit(terms)
	}
	return terms
}

func change(t *testing.T, c *et.Cell, terms *pharmacy.Terms, status *pharmacy.Status) engine.Refusal {
	t.Helper()
	revise, err := pharmacytest.Revise(pharmacy.Change{Hospital: et.Hospital, ID: "rx", Terms: terms, Status: status})
	if err != nil {
		t.Fatal(err)
	}
	return c.Commit(&wire.Command{Kind: &wire.Command_Revise{Revise: revise}}).Refusal
}

func prescribe(t *testing.T, c *et.Cell, edits ...func(*pharmacy.Terms)) {
	t.Helper()
	if refusal := change(t, c, termsAsOfNow(c, edits...), nil); refusal != engine.Accepted {
		t.Fatalf("the terms met refusal %d", refusal)
	}
}

func setStatus(t *testing.T, c *et.Cell, status string) {
	t.Helper()
	c.Tick(time.Millisecond)
	if refusal := change(t, c, nil, &pharmacy.Status{Status: status, AsOf: stampOf(c.Now), Why: "bleeding"}); refusal != engine.Accepted {
		t.Fatalf("the status met refusal %d", refusal)
	}
}

// wantPrescription checks its status, its doses and whether it is unsettled.
func wantPrescription(t *testing.T, c *et.Cell, want string) {
	t.Helper()
	p, err := pharmacytest.ShowPrescription(et.Hospital, "rx", c.ReadDocket(et.Hospital, pharmacytest.PrescriptionClaim("rx")))
	got := fmt.Sprint(p.Status, " ", p.Doses)
	if p.Unsettled {
		got += " unsettled"
	}
	if p.Terms == nil {
		got += " without terms"
	}
	if err != nil || got != want {
		t.Fatalf("the prescription is %q (%v), want %q", got, err, want)
	}
}

func prescribed(c *et.Cell, id string, quantity int64) pharmacy.Order {
	order := c.Order(id, "ann", "warfarin")
	order.Prescription, order.By, order.Quantity = "rx", `Zoë "Z" N`, quantity
	return order
}

func wantRejected(t *testing.T, c *et.Cell, order pharmacy.Order, reason string, shown ...string) {
	t.Helper()
	placeAtOnce(c, order, et.Free)
	c.Want(order.OrderID, "rejected "+reason)
	wantShown(t, c, order.OrderID, shown...)
}

func wantReleased(c *et.Cell, id string) {
	answerOnlyVote(c, "cabinet", id, et.Released)
	c.Want(id, "dispensed")
}

func TestAnOrderIsHeldAgainstItsPrescription(t *testing.T) {
	c := et.New(t)
	wantRejected(t, c, prescribed(c, "unknown", 1), "not_prescribed", `"prescription_is":"unknown"`)
	prescribe(t, c, func(p *pharmacy.Terms) {
		p.Start, p.End, p.EveryS, p.EarlyS, p.MaxDoses = stampOf(c.Now.Add(time.Second)), stampOf(c.Now.Add(day)), 3600, 600, 3
	})
	wantRejected(t, c, prescribed(c, "before", 1), "not_prescribed", "not started")
	c.Tick(time.Second)
	wantRejected(t, c, prescribed(c, "large", 3), "not_prescribed", "smaller quantity")
	bobs, other := prescribed(c, "bobs", 1), prescribed(c, "other", 1)
	bobs.Patient, other.Drug = "bob", "aspirin"
	wantRejected(t, c, bobs, "not_prescribed", "another patient")
	wantRejected(t, c, other, "not_prescribed", "another drug")

	c.Place(prescribed(c, "o1", 1), et.Free)
	if sent := c.WantSent("cabinet", "o1")[0]; !strings.HasSuffix(sent, `"prescription":"rx","by":"Zoë \"Z\" N"}`) {
		t.Errorf("the cabinet was sent %s", sent)
	}
	c.Reply("cabinet", "o1", et.Released)
	c.Tick(50*time.Minute - time.Millisecond)
	wantRejected(t, c, prescribed(c, "soon", 1), "too_soon", `"not_before":"2027-01-04T08:50:01Z"`)
	c.Tick(time.Millisecond)
	c.Place(prescribed(c, "empty", 1), et.Free)
	answerOnlyVote(c, "cabinet", "empty", et.Empty)
	c.Dispense(prescribed(c, "o2", 1))
	wantRejected(t, c, prescribed(c, "again", 1), "too_soon")
}

func TestAnOverrideOfTooSoonFacesTheOtherChecks(t *testing.T) {
	c := et.New(t)
	prescribe(t, c, func(p *pharmacy.Terms) { p.EveryS, p.MaxDoses = 3600, 2 })
	c.Dispense(prescribed(c, "o1", 1))
	for _, id := range []string{"o2", "o3"} {
		wantRejected(t, c, prescribed(c, id, 1), "too_soon")
	}
	override(t, c, "o2", et.Free)
	wantReleased(c, "o2~o")
	override(t, c, "o3", et.Free)
	c.Want("o3~o", "rejected course_complete")
	wantOverride(t, c, "o3~o", engine.NotOverridable)
	wantPrescription(t, c, "active 2")
}

func TestAnOrderThatWasOvertakenIsTooSoonForTheLaterDose(t *testing.T) {
	c := et.New(t)
	prescribe(t, c, func(p *pharmacy.Terms) { p.EveryS = 2 })
	c.Offer(prescribed(c, "slow", 1))
	c.WantSent("formulary", "slow")
	c.Tick(time.Second)
	c.Dispense(prescribed(c, "near", 1))
	c.Tick(3 * time.Second)
	c.Dispense(prescribed(c, "far", 1))
	c.Reply("formulary", "slow", et.Free)
	c.Want("slow", "rejected too_soon")
}

func TestOnlyTheDailyLimitLooksBackLessFar(t *testing.T) {
	c := et.New(t)
	prescribe(t, c, func(p *pharmacy.Terms) { p.Quantity, p.EveryS, p.EarlyS = 4, 86400, 3600 })
	c.Dispense(c.Order("aspirin", "ann", "aspirin"))
	whole := c.Order("whole", "ann", "warfarin")
	whole.Quantity = 4
	c.Dispense(whole)
	c.Tick(23*time.Hour - time.Millisecond)
	wantRejected(t, c, prescribed(c, "o1", 4), "dose_limit")
	c.Tick(time.Millisecond)
	wantRejected(t, c, c.Order("plain", "ann", "warfarin"), "dose_limit")
	c.Place(prescribed(c, "o2", 4), et.Clashing)
	c.Want("o2", "rejected interaction")
	c.Dispense(prescribed(c, "o3", 4))
}

func TestAGapShortensNoEarlyWindowAndLengthensItOnlyForEarlierDoses(t *testing.T) {
	for _, gapComesFirst := range []bool{true, false} {
		c := et.New(t)
		prescribe(t, c, func(p *pharmacy.Terms) { p.Quantity, p.EveryS, p.EarlyS = 4, 86400, 3600 })
		if gapComesFirst {
			c.Outage(30*time.Minute, make(et.Clocks, 5))
		}
		c.Tick(time.Second)
		if c.Dispense(prescribed(c, "o1", 4)); !gapComesFirst {
			c.Outage(30*time.Minute, make(et.Clocks, 5))
		}
		c.Tick(23*time.Hour - time.Millisecond)
		if !gapComesFirst {
			wantRejected(t, c, prescribed(c, "early", 4), "dose_limit")
		}
		c.Tick(time.Millisecond)
		c.Dispense(prescribed(c, "o2", 4))
	}
}

func TestAnOverrideOfAnInteractionLastsForThatPrescriptionAndThatDrug(t *testing.T) {
	const clashing = `{"listed":true,"max_daily":9,"interacts":["aspirin","heparin"],"controlled":false,"price_cents":0}`
	c := et.New(t)
	prescribe(t, c)
	c.Dispense(c.Order("aspirin", "ann", "aspirin"))
	c.Place(prescribed(c, "o1", 1), clashing)
	c.Dispense(c.Order("unseen", "ann", "heparin"))
	override(t, c, "o1", clashing)
	wantReleased(c, "o1~o")
	c.Place(prescribed(c, "o2", 1), et.Clashing)
	wantReleased(c, "o2")
	c.Place(prescribed(c, "o3", 1), clashing)
	wantShown(t, c, "o3", `"reason":"interaction"`, `"drug":"heparin"`)
	c.Place(c.Order("plain", "ann", "warfarin"), et.Clashing)
	c.Want("plain", "rejected interaction")
}

func TestAHoldCancelsTheWaitingOrdersAndWaitsForTheCallThatIsOut(t *testing.T) {
	for _, reply := range []string{et.Released, et.Void} {
		c := et.New(t)
		prescribe(t, c)
		c.Place(prescribed(c, "out", 1), et.Free)
		c.WantSent("cabinet", "out")
		c.Place(prescribed(c, "queued", 1), et.Free)
		c.Offer(prescribed(c, "unplaced", 1))
		c.WantSent("formulary", "unplaced")
		setStatus(t, c, pharmacy.Held)
		c.Want("queued", "failed cancelled")
		wantShown(t, c, "unplaced", `"reason":"cancelled"`, `"by":"prescriber","why":"bleeding"`)
		wantRejected(t, c, prescribed(c, "later", 1), "not_prescribed", "held")
		wantPrescription(t, c, "held 0 unsettled")
		if reply == et.Void {
			c.TimeOut()
			resolveAs(t, c, c.Call("cabinet", "out", 1), et.Void)
			c.Want("out", "failed cancelled")
			wantPrescription(t, c, "held 0")
			continue
		}
		c.Reply("cabinet", "out", reply)
		wantPrescription(t, c, "held 1")
		setStatus(t, c, pharmacy.Active)
		c.Dispense(prescribed(c, "resumed", 1))
	}
}

func TestAnOrderGoesByTheTermsAtItsPosition(t *testing.T) {
	c := et.New(t, func(s *wire.Settings) { s.Total = true })
	prescribe(t, c)
	for i, quantity := range []int64{1, 2, 1} {
		c.Offer(prescribed(c, fmt.Sprint("o", i), 2))
		c.Tick(time.Millisecond)
		prescribe(t, c, func(p *pharmacy.Terms) { p.Quantity = quantity })
	}
	c.WantSent("formulary", "o0", "o1", "o2")
	for i := range 3 {
		c.Reply("formulary", fmt.Sprint("o", i), et.Free)
	}
	wantReleased(c, "o0")
	wantReleased(c, "o2")
	c.Want("o1", "rejected not_prescribed")
}

func TestAChangeThatIsDatedAheadOrContradictsIsRefused(t *testing.T) {
	c := et.New(t)
	prescribe(t, c)
	for want, edit := range map[engine.Refusal]func(*pharmacy.Terms){
		engine.Accepted:  func(p *pharmacy.Terms) { p.Quantity, p.AsOf = 9, stampOf(c.Now.Add(-400*day)) },
		engine.Conflicts: func(p *pharmacy.Terms) { p.Quantity = 9 },
		engine.TooNew:    func(p *pharmacy.Terms) { p.Quantity, p.AsOf = 9, stampOf(c.Now.Add(301*time.Second)) },
	} {
		if got := change(t, c, termsAsOfNow(c, edit), nil); got != want {
			t.Errorf("got refusal %d, want %d", got, want)
		}
	}
	wantRejected(t, c, prescribed(c, "o1", 9), "not_prescribed")
}

func docketKeys(c *et.Cell) []string {
	return slices.DeleteFunc(c.Disk.Held(), func(key string) bool { return !strings.Contains(key, "+prescriptions") })
}

func TestAPrescriptionOutlivesItsDosesAndIsThenForgotten(t *testing.T) {
	c := et.New(t)
	first := termsAsOfNow(c, func(p *pharmacy.Terms) { p.MaxDoses = 1 })
	change(t, c, first, nil)
	c.Dispense(prescribed(c, "o1", 1))
	if c.Tick(10 * day); c.Record(et.Hospital, "o1") != nil {
		t.Fatal("the dose's record is still kept")
	}
	wantRejected(t, c, prescribed(c, "o2", 1), "course_complete")
	setStatus(t, c, pharmacy.Stopped)
	c.Tick(27*day - time.Minute)
	change(t, c, first, nil)
	wantPrescription(t, c, "stopped 1")
	c.Tick(2 * time.Minute)
	if wantPrescription(t, c, "active 0 without terms"); len(docketKeys(c)) > 0 {
		t.Errorf("the disk still has %q", docketKeys(c))
	}

	setStatus(t, c, pharmacy.Stopped)
	c.Tick(366 * day)
	wantPrescription(t, c, "stopped 0 without terms")
	if c.Tick(8 * day); len(docketKeys(c)) > 0 {
		t.Errorf("the disk still has %q", docketKeys(c))
	}
}

func TestManyPrescriptionsExpireAFewAtATick(t *testing.T) {
	c := et.New(t)
	for i := range 70 {
		revise, _ := pharmacytest.Revise(pharmacy.Change{Hospital: et.Hospital, ID: fmt.Sprint("rx", i), Terms: termsAsOfNow(c)})
		c.Commit(&wire.Command{Kind: &wire.Command_Revise{Revise: revise}})
	}
	for _, want := range []int{38, 6, 0} {
		if c.Tick(40 * day); len(docketKeys(c)) != 2*want {
			t.Fatalf("the disk has %d keys, want two for each of %d", len(docketKeys(c)), want)
		}
	}
}

func TestAStopDuringAMoveGoesWithItsHospital(t *testing.T) {
	a, b := twoCells(t)
	prescribe(t, a)
	a.Dispense(prescribed(a, "o1", 1))
	m := begin(t, a, b)
	swept := a.Page(et.Hospital, 0)
	step(t, b, copyOf(swept), engine.Accepted)
	setStatus(t, a, pharmacy.Stopped)
	step(t, a, freeze(m), engine.Accepted)
	if refusal := change(t, a, termsAsOfNow(a), nil); refusal != engine.Moving {
		t.Errorf("a change that the move would miss met refusal %d", refusal)
	}
	step(t, b, copyOf(a.View(a.Disk).Fill(a.BlankPage(et.Hospital, swept.Through, swept.SweptThrough, 0, nil))), engine.Accepted)
	step(t, a, handOver(b), engine.Accepted)
	step(t, b, learnFrom(a), engine.Accepted)
	wantPrescription(t, b, "stopped 1")
	for _, c := range []*et.Cell{a, b} {
		if c.Tick(38 * day); len(docketKeys(c)) > 0 {
			t.Errorf("cell %s still has %q", c.Cell(), docketKeys(c))
		}
	}
}

func TestAfterARestoreAPrescriptionIsHeldUntilItIsHeardOfAgain(t *testing.T) {
	for _, inBackup := range []bool{true, false} {
		a, b := twoCells(t)
		old := termsAsOfNow(a, func(p *pharmacy.Terms) { p.MaxDoses = 2 })
		if inBackup {
			change(t, a, old, nil)
		}
		a.Tick(2 * time.Second)
		b.Tick(2 * time.Second)
		testify(a, lostHistory)
		beginReplay(a, 1)
		line := func(call, request, reply string) *wire.Evidence {
			return &wire.Evidence{Call: "a:7:h1:lost:" + call + ":1", Request: []byte(request), Replies: [][]byte{[]byte(reply)}, AtUs: a.Now.UnixMicro()}
		}
		a.Commit(&wire.Command{Kind: &wire.Command_Replay{Replay: &wire.ReplayStep{After: &wire.Replay{Run: 1}, Traces: []*wire.Trace{{Attempts: []*wire.Evidence{
			line("formulary", `{"drug":"warfarin"}`, et.Free),
			line("cabinet", `{"patient":"ann","cabinet":"c1","drug":"warfarin","quantity":1,"daily_total":1,"prescription":"rx","by":"zoe"}`, et.Released),
		}}}}}})
		lift(a, &wire.Replay{Run: 1, Pages: 1})
		wantShown(t, a, "lost", `"prescription":"rx","by":"zoe"`, `"state":"dispensed"`)
		change(t, a, old, nil)
		move(t, a, b)
		wantPrescription(t, b, "held 1")
		wantRejected(t, b, prescribed(b, "o1", 1), "not_prescribed", "held")
		setStatus(t, b, pharmacy.Active)
		b.Dispense(prescribed(b, "o2", 1))
		wantRejected(t, b, prescribed(b, "o3", 1), "course_complete")
	}
}

func TestADoseThatOnlyAnIncidentShowsCountsOnce(t *testing.T) {
	c := et.New(t)
	prescribe(t, c, func(p *pharmacy.Terms) { p.EveryS = 3600 })
	c.Open("cabinet", et.Ordered)
	c.Place(prescribed(c, "o1", 1), et.Free)
	c.WantSent("cabinet", "o1")
	c.TimeOut()
	call := c.Call("cabinet", "o1", 1)
	resolveAs(t, c, call, et.Empty)
	wantPrescription(t, c, "active 0")
	for range 2 {
		showLog(c, call, false, et.Released)
		wantPrescription(t, c, "active 1")
	}
	wantRejected(t, c, prescribed(c, "o2", 1), "too_soon")
}
