package engine_test

import (
	"bytes"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/record"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/pharmacytest"
)

// The answers to a cancellation.
const (
	stopped   = "stopped"
	unsettled = "unsettled"
	tooLate   = "too late"
)

func cancelAs(c *et.Cell, by, id string) engine.Receipt {
	return c.Commit(&wire.Command{Kind: &wire.Command_Cancel{Cancel: &wire.Cancel{Tenant: et.Hospital, Id: id, By: by, Why: "discontinued"}}})
}

// wantCancel also holds that a client which waits is told the same.
func wantCancel(t *testing.T, c *et.Cell, id, want string) {
	t.Helper()
	receipt, task, got := cancelAs(c, "ward", id), &wire.Task{}, stopped
	switch err := task.UnmarshalVT(receipt.Record); {
	case receipt.Refusal == engine.TooLate:
		got = tooLate
	case receipt.Refusal != engine.Accepted || err != nil || task.Cancellation == nil:
		t.Fatalf("cancelling %s: %+v, %v", id, receipt, err)
	case task.Result == "":
		got = unsettled
	}
	if got != want {
		t.Fatalf("the cancellation of %s is %s, want %s", id, got, want)
	}
	if waited, settled := c.SettledCancel(&wire.Cancel{Tenant: et.Hospital, Id: id}); settled == (want == unsettled) || waited.Refusal != receipt.Refusal {
		t.Fatalf("a client that waits for %s is told %+v, %v", id, waited, settled)
	}
}

// wantStoppedAtAdmission offers an order whose cancellation has overtaken it.
func wantStoppedAtAdmission(t *testing.T, c *et.Cell, id string) {
	t.Helper()
	if c.Record(et.Hospital, id) != nil {
		t.Fatalf("%s has a record before it has arrived", id)
	}
	c.Offer(c.Order(id, "ann", "aspirin"))
	c.WantSent("formulary")
	c.Want(id, "failed cancelled")
}

func shown(t *testing.T, c *et.Cell, id string) []byte {
	t.Helper()
	r, err := record.Decode(pharmacy.Definition, c.Record(et.Hospital, id))
	if err != nil {
		t.Fatal(err)
	}
	text, err := r.MarshalJSON()
	if err != nil {
		t.Fatal(err)
	}
	return text
}

func TestACancellationStopsAnOrderAtEachStageBeforeItsDose(t *testing.T) {
	for _, total := range []bool{false, true} {
		c := et.New(t, func(s *wire.Settings) { s.Total = total })
		c.Offer(c.Order("looking", "bob", "aspirin"))
		c.WantSent("formulary", "looking")
		wantCancel(t, c, "looking", stopped)
		c.Reply("formulary", "looking", et.Free)
		c.Want("looking", "failed cancelled")

		c.Place(c.Order("ahead", "ann", "aspirin"), et.Free)
		c.WantSent("cabinet", "ahead")
		c.Place(c.Order("behind", "ann", "aspirin"), et.Free)
		wantCancel(t, c, "behind", stopped)
		c.Reply("cabinet", "ahead", et.Released)
		c.WantSent("cabinet")
		c.Want("behind", "failed cancelled")
		wantCancel(t, c, "ahead", tooLate)

		wantCancel(t, c, "overtaken", stopped)
		wantStoppedAtAdmission(t, c, "overtaken")
		wantCancel(t, c, "overtaken", stopped)

		if want := (&wire.Ends{Done: 1, Cancelled: 3}); !c.Ends().EqualVT(want) || c.Failing() != (engine.Failing{}) {
			t.Errorf("cancellations pass for an outage: %v, %+v", c.Ends(), c.Failing())
		}
		if got := len(c.Export(0).Records); got != 4 {
			t.Errorf("%d records are exported of 4 orders", got)
		}
	}
}

func TestTheFirstCancellationIsKeptInTheRecordAndTheTrail(t *testing.T) {
	c := et.New(t)
	cancelAs(c, "first", "o1")
	at := c.Now
	c.Tick(time.Second)
	cancelAs(c, "second", "o1")
	wantStoppedAtAdmission(t, c, "o1")
	cancelAs(c, "third", "o1")
	if got, want := c.Lookup("o1").Cancellation, (record.Signature{By: "first", Why: "discontinued", At: at}); got == nil || *got != want {
		t.Errorf("the record shows %+v, want %+v", got, want)
	}
	var events []*wire.Event
	for _, event := range c.View(c.Disk).EventsAbout(et.Hospital, "ann", []string{"o1"}, 0) {
		events = append(events, event)
	}
	if len(events) != 1 || events[0].By != "first" || events[0].Why != "discontinued" || events[0].AtMs != at.UnixMilli() {
		t.Errorf("the trail has %v", events)
	}
}

func TestACancellationWhileTheCallIsOutGoesByHowThatEnds(t *testing.T) {
	for name, test := range map[string]struct{ reply, state, answer string }{
		"void":     {et.Void, "failed cancelled", stopped},
		"empty":    {et.Empty, "rejected out_of_stock", stopped},
		"released": {et.Released, "dispensed", tooLate},
	} {
		t.Run(name, func(t *testing.T) {
			c := et.New(t)
			call := doubtFour(c)
			wantCancel(t, c, "o1", unsettled)
			if got := c.Doubts()[0].IfVoid; got != engine.TaskFails {
				t.Errorf("a person is told that a void means %s", got)
			}
			resolveAs(t, c, call, test.reply)
			c.Open("cabinet", et.Ordered)
			c.WantSent("cabinet")
			c.Want("o1", test.state)
			wantCancel(t, c, "o1", test.answer)
		})
	}
}

func TestACancelledCallThatIsHandedBackLetsItsLaneGoOn(t *testing.T) {
	c := twoOut(t, et.Ordered)
	wantCancel(t, c, "first", unsettled)
	handBackLate(c, "first", 1)
	c.WantSent("cabinet")
	c.Want("first", "failed cancelled")
	c.Reply("cabinet", "second", et.Released)
	c.Want("second", "dispensed")
}

func TestADoseThatLeftIsBilledThoughItsOrderWasCancelled(t *testing.T) {
	c := et.New(t)
	c.Place(c.Order("o1", "ann", "aspirin"), et.Priced)
	wantCancel(t, c, "o1", unsettled)
	c.Reply("cabinet", "o1", et.Released)
	wantCancel(t, c, "o1", tooLate)
	c.WantSent("billing", "o1")
	c.Reply("billing", "o1", et.Done)
	c.Want("o1", "dispensed")
	if c.Lookup("o1").Cancellation != nil {
		t.Error("a dispensed order is shown as cancelled")
	}
}

func TestAnIncidentMakesACancellationTooLateOnlyIfADoseMayHaveLeft(t *testing.T) {
	for truth, want := range map[string]string{et.Released: tooLate, et.Empty: stopped, `{"released":"perhaps"}`: tooLate} {
		c := et.New(t)
		call := doubtFour(c)
		wantCancel(t, c, "o1", unsettled)
		resolveAs(t, c, call, et.Void)
		wantCancel(t, c, "o1", stopped)
		showLog(c, call, false, truth)
		wantCancel(t, c, "o1", want)
		c.Want("o1", "failed cancelled")
	}
}

func TestProofThatCannotBeReadLeavesACancellationUnsettledWhileItsCallIsInDoubt(t *testing.T) {
	c := et.New(t)
	call := doubtFour(c)
	resolveAs(t, c, call, et.Void)
	showLog(c, call, false, `{"released":"perhaps"}`)
	c.Want("o1", "in_doubt")
	wantCancel(t, c, "o1", unsettled)
}

func TestARejectedOrderKeepsItsRecordAndItsCancellationForAWholeRetention(t *testing.T) {
	a, b := twoCells(t)
	a.Place(a.Order("o1", "ann", "aspirin"), et.Unlisted)
	before := shown(t, a, "o1")
	m := begin(t, a, b)
	step(t, b, copyOf(a.Page(et.Hospital, 0)), engine.Accepted)
	step(t, a, undo(m), engine.Accepted)
	a.Tick(et.Retention - time.Hour)
	b.Tick(et.Retention - time.Hour)
	wantCancel(t, a, "o1", stopped)
	move(t, a, b)
	sweep(b, et.Retention-time.Second)

	task := &wire.Task{}
	if err := task.UnmarshalVT(cancelAs(b, "later", "o1").Record); err != nil || task.Cancellation.GetBy() != "ward" {
		t.Errorf("the cancellation is %v (%v)", task.Cancellation, err)
	}
	if after := shown(t, b, "o1"); !bytes.Equal(before, after) {
		t.Errorf("the final record changed from %s to %s", before, after)
	}
	if got := len(a.Export(0).Records) + len(b.Export(0).Records); got != 1 {
		t.Errorf("it is exported %d times", got)
	}
}

func TestAnOvertakingCancellationLastsForTheRetentionAndLeavesNothing(t *testing.T) {
	c := et.New(t)
	cancelAs(c, "ward", "late")
	cancelAs(c, "ward", "never")
	sweep(c, et.Retention-time.Second)
	wantStoppedAtAdmission(t, c, "late")
	sweep(c, 2*time.Second)
	c.Want("late", "failed cancelled")
	sweep(c, et.Retention)
	for _, key := range c.Disk.Held() {
		if key[0] != 'T' { // Those are the trail's.
			t.Errorf("%q is left on the disk", key)
		}
	}
	c.Dispense(c.Order("never", "ann", "aspirin"))
}

func TestAWiderWindowLetsInNoOrderWhoseCancellationHasExpired(t *testing.T) {
	c := et.New(t)
	order := c.Order("o1", "ann", "aspirin")
	cancelAs(c, "ward", "o1")
	sweep(c, et.Retention+time.Second)
	keepFor(t, c, 1, 8*et.Retention)
	wantRefusal(t, c, order, engine.TooOld)
}

func TestAnOvertakingCancellationMovesWithItsHospital(t *testing.T) {
	a, b := twoCells(t)
	wantCancel(t, a, "before", stopped)
	wantCancel(t, a, "arrives-midway", stopped)
	m := begin(t, a, b)
	page := a.Page(et.Hospital, 0)
	step(t, b, copyOf(page), engine.Accepted)
	wantCancel(t, a, "during", stopped)
	wantStoppedAtAdmission(t, a, "arrives-midway")
	a.Offer(a.Order("running", "bob", "aspirin"))

	step(t, a, freeze(m), engine.Accepted)
	if got := cancelAs(a, "ward", "frozen").Refusal; got != engine.Moving {
		t.Errorf("a frozen hospital's cancellation met refusal %d", got)
	}
	wantCancel(t, a, "running", stopped)
	step(t, b, copyOf(a.Page(et.Hospital, page.Through)), engine.Accepted)
	step(t, a, handOver(b), engine.Accepted)
	step(t, b, learnFrom(a), engine.Accepted)
	if got := cancelAs(a, "ward", "gone"); got.Refusal != engine.Elsewhere || got.Owner != "b" {
		t.Errorf("the old cell answers %+v", got)
	}
	b.Want("arrives-midway", "failed cancelled")
	b.Want("running", "failed cancelled")
	wantStoppedAtAdmission(t, b, "before")
	b.Dispense(b.Order("frozen", "cy", "aspirin"))

	move(t, b, a)
	a.WantSent("formulary", "running")
	a.Want("before", "failed cancelled")
	wantStoppedAtAdmission(t, a, "during")
}

func TestAFencedCellAndARevokedTokenCancelNothing(t *testing.T) {
	c := et.New(t)
	mergeTokens(c, "", &wire.Token{Name: "thief", Sha256: []byte{1}, Revoked: &wire.Signoff{}})
	if got := cancelAs(c, "thief", "o1").Refusal; got != engine.Barred {
		t.Errorf("a revoked token met refusal %d", got)
	}
	wantCancel(t, c, "kept", stopped)
	testify(c, lostHistory)
	if got := cancelAs(c, "ward", "o1").Refusal; got != engine.Halted {
		t.Errorf("a fenced cell gave refusal %d", got)
	}
	forgetAndGoOn(t, c)
	wantStoppedAtAdmission(t, c, "kept")
	c.Offer(c.Order("o1", "ann", "aspirin"))
	c.WantSent("formulary", "o1")
}

// A tick and a lifted fence each have their own way to a task that has lost its call.
func TestAStoredCancellationOutlastsTheDeadlineAndAFence(t *testing.T) {
	for name, voidIt := range map[string]func(c *et.Cell, call string){
		"deadline": func(c *et.Cell, call string) { sweep(c, time.Hour); resolveAs(t, c, call, et.Void) },
		"fence":    func(c *et.Cell, _ string) { forgetAndGoOn(t, c) },
	} {
		c := et.New(t)
		call := doubtFour(c)
		wantCancel(t, c, "o1", unsettled)
		voidIt(c, call)
		c.Open("cabinet", et.Ordered)
		sweep(c, time.Second)
		c.WantSent("cabinet")
		wantCancel(t, c, "o1", stopped)
		if got := c.Lookup("o1"); got.State != engine.Failed {
			t.Errorf("after the %s it is %s", name, got.State)
		}
	}
}

func TestACancellationThatNamesAnotherPatientOrNamespaceIsRefused(t *testing.T) {
	c := et.New(t)
	want := func(id, patient, namespace string, want engine.Refusal) {
		t.Helper()
		cancel := &wire.Cancel{Tenant: et.Hospital, Id: id, Particulars: []string{patient, namespace}}
		if got := c.Commit(&wire.Command{Kind: &wire.Command_Cancel{Cancel: cancel}}).Refusal; got != want {
			t.Errorf("cancelling %s for %q in %q met refusal %d, want %d", id, patient, namespace, got, want)
		}
	}
	order := c.Order("o1", "ann", "aspirin")
	c.Offer(order)
	order.Origin = pharmacy.Origin{Door: "hl7", Namespace: "EHR"}
	c.Offer(order)
	want("o1", "bob", "", engine.OtherTask)
	want("o1", "ann", "LAB", engine.OtherTask)
	c.Want("o1", "pending")
	want("o1", "ann", "", engine.Accepted)
	c.Want("o1", "failed cancelled")
	want("o1", "bob", "", engine.OtherTask)

	want("early", "ann", "EHR", engine.Accepted)
	want("early", "bob", "EHR", engine.OtherTask)
	wantRefusal(t, c, c.Order("early", "bob", "aspirin"), engine.Taken)
	c.Offer(c.Order("early", "ann", "aspirin"))
	c.Want("early", "failed cancelled")
}

func TestACancellationThatIsResentInItsOrdersOwnEntryIsStillFinal(t *testing.T) {
	for _, total := range []bool{false, true} {
		c := et.New(t, func(s *wire.Settings) { s.Total = total })
		c.Offer(c.Order("ahead", "ann", "aspirin"))
		c.WantSent("formulary", "ahead")
		wantCancel(t, c, "o1", stopped)
		admit, err := pharmacytest.Admit(c.Order("o1", "ann", "aspirin"))
		if err != nil {
			t.Fatal(err)
		}
		receipt := c.CommitSections(append(
			wire.SectionsOf(&wire.Command{Kind: &wire.Command_Admit{Admit: admit}}),
			wire.SectionsOf(&wire.Command{Kind: &wire.Command_Cancel{Cancel: &wire.Cancel{Tenant: et.Hospital, Id: "o1", By: "ward"}}})...))
		if task := (&wire.Task{}); task.UnmarshalVT(receipt.Record) != nil || !engine.EndedByCancellation(task) {
			t.Errorf("total %v: the resend is not told that the order is stopped: %v", total, task)
		}
		c.WantSent("formulary")
		wantCancel(t, c, "ahead", stopped)
		c.Want("o1", "failed cancelled")
	}
}
