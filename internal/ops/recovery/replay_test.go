package recovery_test

import (
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/ops/operator"
	"larchfield.example/unidose/internal/ops/recovery"
)

func inBothOrderings(t *testing.T, test func(w *ward)) {
	for _, total := range []bool{false, true} {
		t.Run(fmt.Sprint("total ordering ", total), func(t *testing.T) { test(newWard(t, func(s *wire.Settings) { s.Total = total })) })
	}
}

func TestAForgottenOrderComesBackAsItWasAndIsNotDispensedAgain(t *testing.T) {
	inBothOrderings(t, func(w *ward) {
		w.dispense("kept", "ann", et.Priced)
		backup := w.Backup()
		w.dispense("unlisted", "ann", et.Unlisted)
		lost := w.dispense("lost", "ann", et.Controlled)
		was := w.Lookup("lost")
		w.restore(backup)
		w.unfence()

		if now := w.Lookup("lost"); now.State != was.State || now.Position != was.Position || now.DailyTotal != 2 || !reflect.DeepEqual(now.Replies, was.Replies) {
			t.Errorf("it was %+v, and is %+v", was, now)
		}
		lost.Door, lost.Sender, lost.OrderedAt = "hl7", "ehr", w.Now.Add(-time.Hour).Format(time.RFC3339)
		if receipt := w.Offer(lost); receipt.Record == nil {
			t.Errorf("a resend got %+v", receipt)
		}
		if lost.Quantity++; w.Offer(lost).Refusal != engine.Taken {
			t.Error("another order passed for a resend")
		}
		for system := range w.Systems() {
			w.WantSent(system)
			w.reconcile(system)
		}
		if w.wantCounted("ann", 2, 0); w.submitted > 0 || w.Record(et.Hospital, "unlisted") != nil {
			t.Errorf("reconcile disputed %d calls, or an order that released nothing is remembered", w.submitted)
		}
	})
}

func TestAnOrderInFlightTakesTheFormularysLoggedReply(t *testing.T) {
	inBothOrderings(t, func(w *ward) {
		order := w.Order("o", "ann", "saline")
		w.Offer(order)
		backup := w.Backup()
		w.Tick(time.Second)
		w.answer("formulary", et.Priced)
		w.finish()
		was := w.Lookup("o")
		w.restore(backup)
		w.unfence()
		w.WantSent("formulary")
		w.WantSent("billing")
		w.Want("o", "dispensed")
		if w.wantCounted("ann", 1, 0); w.Lookup("o").OrderedAt != order.OrderedAt || w.Lookup("o").AdmittedAt != was.AdmittedAt {
			t.Errorf("it was %+v, and is %+v", was, w.Lookup("o"))
		}
	})
}

// The first dose had just stopped counting. The log dates it by its release, a little later.
func TestAReleasedOrderIsDispensedThoughTheChartWouldNowRejectIt(t *testing.T) {
	const onlyOne = `{"listed":true,"max_daily":1,"interacts":[],"controlled":false,"price_cents":150}`
	w := newWard(t)
	backup := w.Backup()
	w.Offer(w.Order("first", "ann", "saline"))
	w.answer("formulary", onlyOne)
	w.Tick(2 * time.Second)
	w.finish()
	w.Tick(24*time.Hour - time.Second)
	w.dispense("second", "ann", onlyOne)
	w.restore(backup)
	w.unfence()
	if w.Want("second", "dispensed"); w.Lookup("second").DailyTotal != 1 || w.OpenIncidents() > 0 {
		t.Errorf("it is %+v, with the incidents %v", w.Lookup("second"), w.Incidents())
	}
}

func TestAnOrderWhoseFirstAttemptWasVoidTakesItsSecond(t *testing.T) {
	w := newWard(t)
	w.Offer(w.Order("o", "ann", "saline"))
	w.answer("formulary", et.Free)
	backup, first := w.Backup(), w.Call("cabinet", "o", 1)
	w.Close("cabinet")
	w.Open("cabinet", et.Ordered|et.Settle)
	w.WantSent("cabinet", "settle o")
	w.logs["cabinet"] = []string{fmt.Sprintf(`{"call":%q,"void":true}`+"\n", first)}
	w.ReplyTo(first, et.Void)
	w.finish()
	w.restore(backup)
	w.unfence(func(r *recovery.Replay) {
		r.Logs["cabinet"] = append(file(w.logs["cabinet"][0]), file(w.logs["cabinet"][1])...)
	})
	w.Want("o", "dispensed")
	w.reconcile("cabinet")
	w.wantCounted("ann", 1, 0)
}

func TestCallsThatTheLogsLackAreMadeInTheirOrderUnderNewAttemptsAndOnlyOnceTheFenceIsLifted(t *testing.T) {
	w := newWard(t, deferBilling)
	backup := w.Backup()
	for _, id := range []string{"first", "second"} {
		w.Offer(w.Order(id, id, "morphine"))
		w.answer("formulary", et.Controlled)
		w.answer("cabinet", et.Released)
	}
	w.restore(backup)
	w.Open("register", et.Ordered|et.Settle) // A vote in a halted cell would stop it.
	w.unfence(despite("billing:empty"), despite("register:empty"))
	for _, system := range []string{"billing", "register"} {
		if stream := w.Epoch(system).Stream(); len(stream) != 2 || !strings.Contains(stream[0].Call, ":first:") || strings.HasSuffix(stream[0].Call, ":1") {
			t.Errorf("%s is sent %v", system, stream)
		}
	}
	w.finish()
	w.Want("second", "dispensed")
}

func TestAParkedOrderTakesItsBillHoweverOldThatIs(t *testing.T) {
	w := newWard(t, deferBilling)
	w.takeBillingAway()
	for _, id := range []string{"billed", "owed"} {
		w.dispense(id, id, et.Priced)
	}
	backup := w.Backup()
	w.Open("billing", et.Ordered|et.Settle)
	w.answer("billing", billed) // On probation it gets one call at a time.
	w.Tick(et.Retention + 24*time.Hour)
	w.restore(backup)
	w.unfence()
	w.Tick(100 * time.Millisecond)
	w.Want("billed", "dispensed")
	if w.WantSent("billing", "owed"); w.Parked() > 0 {
		t.Errorf("%d orders are still parked", w.Parked())
	}
}

func TestForgottenOrdersThatWereNotBilledWaitOnTheDisk(t *testing.T) {
	w := newWard(t, deferBilling)
	backup := w.Backup()
	w.takeBillingAway()
	w.dispense("o", "ann", et.Priced)
	w.restore(backup)
	r := w.newReplay()
	r.Despite = []string{recovery.DespiteLostAt, "billing:empty"}
	if err := r.Run(t.Context()); err != nil || w.Parked() != 1 || w.InFlight() != 0 {
		t.Errorf("%d are parked and %d in flight (%v)", w.Parked(), w.InFlight(), err)
	}
}

func TestAReplayThatDiesFailsNoOrderAndCanBeRunAgain(t *testing.T) {
	inBothOrderings(t, func(w *ward) {
		const lost = 300 // That is more than a page.
		w.Offer(w.Order("slow", "ann", "saline"))
		backup := w.Backup()
		w.answer("formulary", et.Free)
		w.finish()
		for i := range lost {
			w.dispense(fmt.Sprint("o", i), fmt.Sprint("p", i), et.Priced)
		}
		w.restore(backup)
		died := errors.New("killed")
		for _, pages := range []uint64{0, 1} {
			w.beforeStep = func(step *wire.ReplayStep) error {
				if len(step.Traces) > 0 && step.After.Pages == pages {
					return died
				}
				return nil
			}
			if err := w.newReplay().Run(t.Context()); !errors.Is(err, died) || w.Halt() != engine.Fenced {
				t.Fatalf("it ended with %v", err)
			}
			w.Tick(2 * et.Deadline)
		}
		w.beforeStep = nil
		w.unfence()
		w.Want("slow", "dispensed")
		if w.wantCounted("p0", 1, 0); w.Lookup(fmt.Sprint("o", lost-1)).Position != lost+1 {
			t.Errorf("the last order is %+v", w.Lookup(fmt.Sprint("o", lost-1)))
		}
	})
}

func TestALogThatIsNotWholeIsRefusedUnlessTheOperatorNamesEachSign(t *testing.T) {
	for name, c := range map[string]struct {
		system string
		edit   func(lines []string) []string
		sign   string
	}{
		"the newest file alone":    {"billing", func(l []string) []string { return l[1:] }, "a:1:h1:kept:billing:1"},
		"cut short beside another": {"cabinet", func(l []string) []string { return l[:2] }, "a:3:h1:last:billing:1"},
		"no formulary line":        {"formulary", func(l []string) []string { return l[:2] }, "a:3:h1:last:cabinet:1"},
		"torn":                     {"billing", func(l []string) []string { return []string{l[0], l[1], l[2][:50]} }, "a:3:h1:last:billing:1"},
		"a count that skips": {"cabinet", func(l []string) []string {
			return []string{l[0], l[1], strings.Replace(l[2], "96", "90", 1)}
		}, "a:3:h1:last:cabinet:1"},
		"an id of no known form": {"billing", func(l []string) []string {
			return append(l, strings.Replace(l[2], "billing:1", "billing:x", 1))
		}, "a:3:h1:last:billing:x"},
		"a cell that the configuration lacks": {"billing", func(l []string) []string {
			return append(l, strings.Replace(l[2], "a:3:h1", "b:3:h2", 1))
		}, "b:3:h2:last:billing:1"},
		"a clock that is a year slow": {"billing", func(l []string) []string {
			return append([]string{strings.Replace(l[0], `"at_us":179`, `"at_us":176`, 1)}, l[1:]...)
		}, "a:1:h1:kept:billing:1"},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWard(t)
			w.dispense("kept", "ann", et.Priced)
			backup := w.Backup()
			w.dispense("lost", "bob", et.Priced)
			w.dispense("last", "cat", et.Priced)
			w.restore(backup)
			w.logs[c.system] = c.edit(w.logs[c.system])
			err := w.newReplay().Run(t.Context())
			if !errors.Is(err, operator.ErrNotWhole) || !strings.Contains(err.Error(), c.sign) || w.Record(et.Hospital, "lost") != nil {
				t.Fatalf("it ended with %v", err)
			}
			w.unfence(func(r *recovery.Replay) { r.Despite = []string{recovery.DespiteLostAt, c.sign} })
			w.Want("lost", "dispensed")
			w.WantSent("cabinet")
		})
	}
}

func TestEverySystemsLogMustBeGiven(t *testing.T) {
	w := newWard(t)
	r := w.newReplay()
	r.Logs["register"] = []io.ReaderAt{}
	if err := r.Run(t.Context()); err == nil || !strings.Contains(err.Error(), "--log register=") || w.Halt() != "" {
		t.Errorf("it ended with %v", err)
	}
}

func TestALineWithNoTimeOrOneStillToComeIsDatedNow(t *testing.T) {
	for name, lead := range map[string]time.Duration{"a year ahead": 365 * 24 * time.Hour, "in another unit": -50 * 365 * 24 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			w := newWard(t)
			backup := w.Backup()
			w.lead = lead
			w.dispense("lost", "ann", et.Free)
			w.restore(backup)
			w.unfence(func(r *recovery.Replay) { r.Despite = []string{recovery.DespiteLostAt, "cabinet:untimed"} })
			w.wantCounted("ann", 1, 0)
			w.Tick(et.Retention + time.Hour)
			w.dispense("later", "ann", et.Free)
			w.Want("later", "dispensed")
		})
	}
}

func TestAnIdThatWasUsedAgainTakesOnlyItsOwnLines(t *testing.T) {
	w := newWard(t)
	w.dispense("o", "ann", et.Priced)
	backup := w.Backup()
	w.Tick(et.Retention + time.Hour)
	w.Offer(w.Order("o", "bob", "saline"))
	w.answer("formulary", et.Priced)
	w.answer("cabinet", et.Released)
	w.restore(backup)
	w.unfence()
	w.WantSent("billing", "o")
	w.wantCounted("bob", 1, 0)
}

// Its witnesses came late, so it has failed a resend and given the lost order's position to another.
func TestACellThatServedBeforeItWasFencedUsesNoPositionTwiceAndCountsEveryDose(t *testing.T) {
	w := newWard(t)
	backup := w.Backup()
	resent := w.dispense("resent", "ann", et.Free)
	w.dispense("lost", "ann", et.Priced)
	w.Cell = backup
	w.Offer(resent)
	w.Offer(w.Order("other", "bob", "saline"))
	w.Tick(2 * et.Deadline)
	w.restore(backup)
	w.unfence()
	w.Want("lost", "dispensed")
	if lost, other := w.Lookup("lost"), w.Lookup("other"); lost.Position <= other.Position {
		t.Errorf("they are %+v and %+v", lost, other)
	}
	w.reconcile("cabinet")
	w.reconcile("billing")
	w.wantCounted("ann", 2, 1)
}

func TestASecondReleaseInTheLostTimeCountsBeforeTheCellServes(t *testing.T) {
	w := newWard(t)
	backup := w.Backup()
	w.dispense("o", "ann", et.Free)
	line := w.logs["cabinet"][0]
	w.logs["cabinet"] = append(w.logs["cabinet"], line, strings.NewReplacer("a:1:", "a:7:", `"cabinet0"`, `"again"`).Replace(line))
	w.restore(backup)
	w.unfence()
	w.reconcile("cabinet")
	w.wantCounted("ann", 2, 1)
}

func TestAForgottenOrderWhoseLoggedReplyCannotBeReadWaitsForAPerson(t *testing.T) {
	w := newWard(t)
	backup := w.Backup()
	w.Offer(w.Order("o", "ann", "saline"))
	w.answer("formulary", et.Free)
	call := w.perform("cabinet", `{"released":"maybe"}`)[0][0]
	w.restore(backup)
	w.unfence()
	if doubts := w.Doubts(); len(doubts) != 1 || doubts[0].Call != call {
		t.Fatalf("the doubts are %+v", doubts)
	}
	w.Commit(&wire.Command{Kind: &wire.Command_Resolve{Resolve: &wire.Resolve{Reply: &wire.Reply{Call: call, Body: []byte(et.Released)}}}})
	w.Want("o", "dispensed")
	w.wantCounted("ann", 1, 0)
}

func TestACellOnEmptyDisksNeedsNoWitnessButOneThatServesIsLeftAlone(t *testing.T) {
	w := newWard(t)
	w.dispense("o", "ann", et.Controlled)
	if err := w.newReplay().Run(t.Context()); err == nil || w.Halt() != "" {
		t.Fatalf("for a cell that serves it ended with %v", err)
	}
	w.Cell = et.New(t)
	w.unfence()
	w.Want("o", "dispensed")
	w.wantCounted("ann", 1, 0)
}

func TestAnErrorInPlaceOfAReplyIsNoSignThatTheLogLacksACall(t *testing.T) {
	w := newWard(t)
	w.Offer(w.Order("o", "ann", "saline"))
	w.answer("formulary", et.Free)
	w.Reply("cabinet", "o", `{"error":"busy"}`)
	w.restore(w.Backup())
	w.unfence()
	w.Want("o", "failed fenced")
}

func TestAHospitalsQueueIsNotCopiedWhileItHoldsAnOrderThatTheReplayHasEnded(t *testing.T) {
	w := newWard(t, deferBilling)
	w.takeBillingAway()
	w.dispense("owed", "ann", et.Priced)
	w.dispense("billed", "bob", et.Priced)
	w.logs["billing"] = []string{`{"call":"a:2:h1:billed:billing:1","reply":{"ref":"r"}}` + "\n"}
	w.Commit(&wire.Command{Kind: &wire.Command_Move{Move: &wire.MoveStep{Kind: &wire.MoveStep_Offer{Offer: &wire.Move{Tenant: et.Hospital, Version: 1, From: "a", To: "b"}}}}})
	w.restore(w.Backup())
	if err := w.newReplay().Run(t.Context()); err != nil || w.Page(et.Hospital, 0) != nil {
		t.Errorf("the page is %v (%v)", w.Page(et.Hospital, 0), err)
	}
}

// The order was admitted while the cell's time was far ahead, so by their times its lines would be
// those of an earlier order.
func TestALineThatBearsAnOrdersPositionIsItsOwnWhateverItsTime(t *testing.T) {
	w := newWard(t, deferBilling)
	w.Stamps, w.lead = false, -et.Retention-24*time.Hour
	w.takeBillingAway()
	w.dispense("o", "ann", et.Priced)
	backup := w.Backup()
	w.Open("billing", et.Ordered|et.Settle)
	w.answer("billing", billed)
	w.restore(backup)
	w.unfence()
	w.Tick(100 * time.Millisecond)
	w.WantSent("billing")
	w.Want("o", "dispensed")
}

// Whoever begins a replay can fence a blank cell and write its records, and need never lift the fence.
func TestAReplayIsAnActFromItsFirstStep(t *testing.T) {
	w := newWard(t)
	for range 2 {
		w.Commit(&wire.Command{Kind: &wire.Command_Replay{Replay: &wire.ReplayStep{After: &wire.Replay{Run: 7}, By: "thief"}}})
	}
	act, acts := &wire.Act{}, slices.Collect(w.ActsAfter(0))
	if len(acts) != 1 || act.UnmarshalVT(acts[0]) != nil || act.By != "thief" || wire.KindOfAct(act) != "replay" {
		t.Errorf("there are %d acts, and the first is %v", len(acts), act)
	}
}
