package recovery_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/ops/operator"
	"larchfield.example/unidose/internal/ops/recovery"
)

const east, elsewhere = "cabinet/east", "other"

// eastServes lists a cabinet for those hospitals, beside the one for all others.
func eastServes(hospitals ...string) *wire.Instances {
	return &wire.Instances{List: []*wire.Instance{{System: "cabinet", Rest: true}, {System: "cabinet", Name: "east", Tenants: hospitals}}}
}

// newEastWard has et.Hospital at east.
func newEastWard(t *testing.T, edits ...func(*wire.Settings)) *ward {
	w := newWard(t, edits...)
	w.assign(eastServes(et.Hospital))
	w.Open(east, et.Ordered|et.Settle)
	return w
}

func (w *ward) assign(all *wire.Instances) {
	w.t.Helper()
	if err := (replaying{ward: w}).Act(w.t.Context(), "a", &wire.Act{Id: 1000 + w.ActCount(), Kind: &wire.Act_Assign{Assign: all}}); err != nil {
		w.t.Fatal(err)
	}
}

// release takes an order of that hospital as far as its dose.
func (w *ward) release(hospital, id, patient, listing string) {
	order := w.Order(id, patient, "saline")
	order.Hospital = hospital
	w.Offer(order)
	w.answer("formulary", listing)
	w.answer(east, et.Released)
	w.answer("cabinet", et.Released)
}

func (w *ward) withEast(r *recovery.Replay) {
	r.Configured, r.Logs[east], r.Despite = eastServes(et.Hospital), file(w.logs[east]...), append(r.Despite, east+":pending")
}

func withoutEast(r *recovery.Replay) {
	r.Configured, r.Without = eastServes(et.Hospital), []string{east}
}

func (w *ward) try(edits ...func(*recovery.Replay)) error {
	r := w.newReplay()
	for _, edit := range edits {
		edit(&r)
	}
	return r.Run(w.t.Context())
}

func (w *ward) wantWaiting(hospital string, waits bool) {
	w.t.Helper()
	if got := w.Serves(hospital); (got == engine.Halted) != waits || w.Halt() != "" {
		w.t.Fatalf("%s gets the refusal %d, and the halt is %q", hospital, got, w.Halt())
	}
}

func TestAHospitalWaitsForItsLogAndThenHasEveryOrderAsItWas(t *testing.T) {
	w := newEastWard(t)
	w.release(et.Hospital, "billed-later", "ann", et.Priced)
	w.Offer(w.Order("pending", "bob", "saline"))
	backup := w.Backup()
	w.answer("formulary", et.Free)
	w.answer(east, et.Released)
	w.release(elsewhere, "lost", "cy", et.Priced)
	w.release(et.Hospital, "forgotten", "bob", et.Priced)
	w.finish()
	w.release(et.Hospital, "unbilled", "bob", et.Priced)
	lost, bills := w.Cell, len(w.logs["billing"])
	w.restore(backup)
	w.unfence(withoutEast)
	w.Open(east, et.Ordered|et.Settle)

	for range 3 {
		w.Tick(time.Minute)
		w.wantWaiting(et.Hospital, true)
		w.WantSent("billing")
		w.WantSent(east)
	}
	if w.reconcile("billing"); len(w.Doubts())+w.OpenIncidents()+len(w.Holdups()) > 0 {
		t.Fatalf("a person is asked about %v, %v and %v", w.Doubts(), w.Incidents(), w.Holdups())
	}
	w.release(elsewhere, "under-way", "cy", et.Priced)
	if err := w.try(w.withEast); err != nil {
		t.Fatal(err)
	}
	w.wantWaiting(et.Hospital, false)
	w.finish()
	w.finish() // Billing is on probation, and takes one call at first.
	if made := w.logs["billing"][bills:]; len(made) != 2 || !strings.Contains(made[0], "under-way") || !strings.Contains(made[1], "unbilled") {
		t.Errorf("billing has since had %q", made)
	}
	for _, id := range []string{"billed-later", "pending", "forgotten", "unbilled"} {
		if was, now := lost.Lookup(id), w.Lookup(id); now.State != "dispensed" || now.Position != was.Position {
			t.Errorf("it was %+v, and is %+v", was, now)
		}
	}
	w.wantCounted("bob", 3, 0)
}

func TestAHospitalThatHadTheInstanceAtEitherEndOfTheLostTimeWaits(t *testing.T) {
	w := newEastWard(t)
	w.release(et.Hospital, "kept", "ann", et.Free)
	w.restore(w.Backup())
	w.assign(eastServes(elsewhere)) // As an earlier run does, which then dies.
	w.unfence(withoutEast, func(r *recovery.Replay) { r.Configured, r.AlsoWaiting = eastServes(elsewhere), []string{"between"} })
	for hospital, waits := range map[string]bool{et.Hospital: true, elsewhere: true, "between": true, "third": false} {
		w.wantWaiting(hospital, waits)
	}
	w.assign(eastServes()) // A new controller does not say what the old one did.
	w.wantWaiting(elsewhere, true)
}

func TestEveryUnlistedHospitalWaitsForTheInstanceThatServesTheRest(t *testing.T) {
	w := newEastWard(t)
	w.release(et.Hospital, "kept", "ann", et.Free)
	w.restore(w.Backup())
	w.unfence(w.withEast, func(r *recovery.Replay) { r.Without, r.Logs["cabinet"] = []string{"cabinet"}, nil })
	w.wantWaiting(et.Hospital, false)
	w.wantWaiting("never-heard-of", true)
}

func TestNoLogIsGoneWithoutOnAGuess(t *testing.T) {
	total := func(s *wire.Settings) { s.Total = true }
	for want, try := range map[string]func() error{
		"nothing shows whom it served": func() error {
			w := newWard(t)
			w.restore(w.Backup())
			return w.try(withoutEast, func(r *recovery.Replay) { r.Configured = eastServes() })
		},
		"in total ordering": func() error {
			w := newEastWard(t, total)
			w.restore(w.Backup())
			return w.try(withoutEast)
		},
		"lacks the call that came before it": func() error { // Its bill shows that another hospital was there too.
			w := newEastWard(t)
			backup := w.Backup()
			w.assign(eastServes(et.Hospital, elsewhere))
			w.release(elsewhere, "lost", "ann", et.Priced)
			w.finish()
			w.restore(backup)
			return w.try(withoutEast)
		},
	} {
		if err := try(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("it ended with %v, and not %q", err, want)
		}
	}
}

func TestNeitherAHospitalThatWaitsNorItsCellsRestIsMoved(t *testing.T) {
	w := newEastWard(t)
	w.restore(w.Backup())
	w.unfence(withoutEast)
	for tenant, want := range map[string]engine.Refusal{et.Hospital: engine.Halted, "~a": engine.Halted, elsewhere: engine.Accepted} {
		offer := &wire.MoveStep_Offer{Offer: &wire.Move{Tenant: tenant, From: "a", To: "b", Version: w.Moves(tenant) + 1}}
		if got := w.Commit(&wire.Command{Kind: &wire.Command_Move{Move: &wire.MoveStep{Kind: offer}}}); got.Refusal != want {
			t.Errorf("the offer of %s got %+v", tenant, got)
		}
	}
}

func TestABillThatOutlivesRetentionWhileItsHospitalWaitsIsNotDropped(t *testing.T) {
	w := newEastWard(t)
	w.release(et.Hospital, "kept", "ann", et.Priced)
	w.finish()
	backup, since := w.Backup(), w.Now.Add(-time.Hour)
	w.release(et.Hospital, "unbilled", "bob", et.Priced)
	w.restore(backup)
	w.unfence(withoutEast)
	w.Tick(time.Duration(w.RetentionMS())*time.Millisecond + time.Hour)
	w.Tick(time.Second)
	if err := w.try(w.withEast); !errors.Is(err, operator.ErrNotWhole) || !strings.Contains(err.Error(), "--whole-since") {
		t.Fatalf("it ended with %v", err)
	}
	w.wantWaiting(et.Hospital, true)
	if err := w.try(w.withEast, func(r *recovery.Replay) { r.WholeSince = since }); err != nil {
		t.Fatal(err)
	}
	w.WantSent("billing", "unbilled")
}

func TestABackupOfACellInWhichAHospitalWaitsStillLacksItsFirstLostTime(t *testing.T) {
	w := newEastWard(t)
	backup := w.Backup()
	w.release(et.Hospital, "first", "ann", et.Free)
	w.restore(backup)
	w.unfence(withoutEast)
	backup = w.Backup()
	w.unfence(w.withEast)
	w.Open(east, et.Ordered|et.Settle)
	w.Tick(time.Minute)
	w.release(et.Hospital, "second", "ann", et.Free)
	lost := w.Cell
	w.restore(backup)
	w.unfence(w.withEast)
	w.wantWaiting(et.Hospital, false)
	w.wantCounted("ann", 2, 0)
	for _, id := range []string{"first", "second"} {
		if was, now := lost.Lookup(id), w.Lookup(id); now.Position != was.Position {
			t.Errorf("it was %+v, and is %+v", was, now)
		}
	}
}

func TestALateRunLiftsNoFenceThatIsRaisedMeanwhile(t *testing.T) {
	w := newEastWard(t)
	backup := w.Backup()
	w.release(et.Hospital, "lost", "ann", et.Free)
	w.restore(backup)
	w.unfence(withoutEast)
	w.beforeStep = func(*wire.ReplayStep) error {
		w.beforeStep = nil
		w.restore(w.Backup())
		return nil
	}
	if err := w.try(w.withEast); err == nil || w.Halt() != engine.Fenced {
		t.Fatalf("it ended with %v, and the halt is %q", err, w.Halt())
	}
}

// loseOverrides forgets, for each hospital, a rejection, the other's dose, and the rejection's override.
func loseOverrides(t *testing.T) (w *ward, lost *et.Cell) {
	w = newEastWard(t)
	backup := w.Backup()
	for _, hospital := range []string{elsewhere, et.Hospital} {
		order := w.Order("over", "bob", "saline")
		order.Hospital, order.Quantity = hospital, 1000
		w.Offer(order)
		w.answer("formulary", et.Free)
		w.release(map[string]string{elsewhere: et.Hospital, et.Hospital: elsewhere}[hospital], "between", "ann", et.Free)
		w.Commit(&wire.Command{Kind: &wire.Command_Override{Override: &wire.Override{Tenant: hospital, Id: "over", Why: "sepsis"}}})
		w.answer("formulary", et.Free)
		w.answer(east, et.Released)
		w.finish()
	}
	lost = w.Cell
	w.restore(backup)
	w.unfence(withoutEast)
	w.unfence(w.withEast)
	return w, lost
}

func taskIn(t *testing.T, c *et.Cell, hospital, id string) *wire.Task {
	task := &wire.Task{}
	if err := task.UnmarshalVT(c.Record(hospital, id)); err != nil || task.Position == 0 {
		t.Fatalf("%s/%s is %v (%v)", hospital, id, task, err)
	}
	return task
}

func TestDosesKeepTheirPositionsBesideRebuiltRejectionsThoughALogCameLate(t *testing.T) {
	w, lost := loseOverrides(t)
	for _, hospital := range []string{elsewhere, et.Hospital} {
		for _, id := range []string{"between", "over~o"} {
			if was, now := taskIn(t, lost, hospital, id), taskIn(t, w.Cell, hospital, id); now.Position != was.Position || now.Moves != was.Moves {
				t.Errorf("it was %v, and is %v", was, now)
			}
		}
		if first := taskIn(t, w.Cell, hospital, "over"); first.Result != engine.Rejected || first.Position > taskIn(t, w.Cell, hospital, "over~o").Position {
			t.Errorf("what was overridden is %v", first)
		}
	}
}

func TestNoPositionIsShownTwiceThoughALogCameLate(t *testing.T) {
	w, _ := loseOverrides(t)
	shown := map[uint64]bool{}
	for _, hospital := range []string{elsewhere, et.Hospital} {
		for _, id := range []string{"over", "between", "over~o"} {
			position := taskIn(t, w.Cell, hospital, id).Position
			if shown[position] {
				t.Errorf("%s/%s is at position %d, as another order is", hospital, id, position)
			}
			shown[position] = true
		}
	}
}

// The log may turn up while a run that lacks it waits for the horizon.
func TestDosesKeepTheirPositionsThoughARunThatLackedTheirLogWasInterrupted(t *testing.T) {
	w := newEastWard(t)
	backup := w.Backup()
	w.release(et.Hospital, "first", "ann", et.Free)
	w.release(elsewhere, "second", "ann", et.Free)
	w.release(et.Hospital, "third", "ann", et.Free)
	lost := w.Cell
	w.restore(backup)
	if err := w.try(withoutEast, func(r *recovery.Replay) { r.Cells = neverLifting{replaying{ward: w}} }); err == nil {
		t.Fatal("the fence was lifted")
	}
	w.unfence(w.withEast)
	w.wantWaiting(et.Hospital, false)
	for id, hospital := range map[string]string{"first": et.Hospital, "second": elsewhere, "third": et.Hospital} {
		if was, now := taskIn(t, lost, hospital, id), taskIn(t, w.Cell, hospital, id); now.Position != was.Position || now.Moves != was.Moves {
			t.Errorf("it was %v, and is %v", was, now)
		}
	}
	w.wantCounted("ann", 2, 0)
}

type neverLifting struct{ replaying }

func (neverLifting) Act(context.Context, string, *wire.Act) error { return context.Canceled }
