package recovery_test

import (
	"slices"
	"strings"
	"testing"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/ops/recovery"
)

// unvouched takes back the word for pending orders that a ward's operator gives.
func unvouched(r *recovery.Replay) {
	r.Despite = slices.DeleteFunc(r.Despite, func(sign string) bool { return strings.HasSuffix(sign, ":pending") })
}

func TestAPendingOrderIsNeitherFailedNorCalledAgainByALogThatMayBeStale(t *testing.T) {
	steps := [][2]string{{"formulary", et.Priced}, {"cabinet", et.Released}, {"billing", billed}}
	for done, sign := range []string{"cabinet:pending", "cabinet:pending", "billing:pending"} {
		w := newWard(t)
		w.dispense("kept", "ann", et.Priced)
		w.Offer(w.Order("pending", "bob", "saline"))
		for _, step := range steps[:done] {
			w.answer(step[0], step[1])
		}
		backup, stale := w.Backup(), w.newReplay().Logs
		for _, step := range steps[done:] {
			w.answer(step[0], step[1])
		}
		w.restore(backup)
		w.wantSign(sign, all(unvouched, func(r *recovery.Replay) { r.Logs = stale }))
		w.unfence(unvouched)
		w.Want("pending", "dispensed")
	}
}

func TestAPendingBillNeedsAWordThoughOnlyTheCellKnowsOfTheRelease(t *testing.T) {
	w := newWard(t)
	w.dispense("kept", "ann", et.Priced)
	w.Offer(w.Order("owing", "bob", "saline"))
	w.answer("formulary", et.Priced)
	stale := w.newReplay().Logs
	w.answer("cabinet", et.Released)
	backup := w.Backup()
	w.finish()
	w.restore(backup)
	w.wantSign("billing:pending", all(unvouched, func(r *recovery.Replay) { r.Logs = stale }))
}

func TestAPendingOrderIsNotFailedByABlankSparesLog(t *testing.T) {
	w := newWard(t)
	w.Offer(w.Order("pending", "bob", "saline"))
	w.answer("formulary", et.Free)
	backup := w.Backup()
	w.finish()
	w.restore(backup)
	w.wantSign("cabinet:pending", all(unvouched, w.settling, giving("cabinet", w.markLine("cabinet"))))
	w.unfence(unvouched, w.settling)
	w.Want("pending", "dispensed")
}

func TestAPendingOrderThatNeverLeftFailsByAMarkOrTheOperatorsWord(t *testing.T) {
	for _, hasMark := range []bool{true, false} {
		w := newWard(t)
		w.dispense("kept", "ann", et.Free)
		w.Offer(w.Order("pending", "bob", "saline"))
		w.answer("formulary", et.Free)
		w.restore(w.Backup())
		if hasMark {
			w.unfence(unvouched, w.settling)
		} else {
			w.unfence(unvouched, despite("cabinet:pending"))
		}
		w.Want("pending", "failed fenced")
	}
}

func TestAnOrderThatWasAboutToBeRejectedStopsNoRestoreUnderLoad(t *testing.T) {
	w := newWard(t)
	w.dispense("kept", "ann", et.Free)
	large := w.Order("large", "bob", "saline")
	large.Quantity = 1000
	w.Offer(large)
	backup := w.Backup()
	w.answer("formulary", et.Free)
	w.dispense("lost", "cy", et.Free)
	w.restore(backup)
	w.unfence(unvouched)
	w.Want("large", "failed fenced")
}

func TestAPendingOrderThatWasOvertakenAtTheFormularyIsNotFailedByAStaleLog(t *testing.T) {
	w := newWard(t)
	w.dispense("kept", "ann", et.Free)
	w.Offer(w.Order("slow", "bob", "saline"))
	backup := w.Backup()
	slow := w.perform("formulary", et.Free)[0]
	w.logs["formulary"] = w.logs["formulary"][:1] // It is performed only after the copy.
	w.dispense("later", "cy", et.Free)
	w.dispense("latest", "di", et.Free)
	stale := w.newReplay().Logs
	w.ReplyTo(slow[0], slow[1])
	w.finish()
	w.Want("slow", "dispensed")
	w.restore(backup)
	w.wantSign("cabinet:pending", all(unvouched, func(r *recovery.Replay) { r.Logs = stale }))
}

func TestAPendingBillIsNotRepeatedByABlankSparesLog(t *testing.T) {
	w := newWard(t)
	w.Offer(w.Order("owing", "bob", "saline"))
	w.answer("formulary", et.Priced)
	w.answer("cabinet", et.Released)
	backup := w.Backup()
	w.finish()
	w.restore(backup)
	w.wantSign("billing:pending", all(unvouched, w.settling, giving("billing", w.markLine("billing"))))
	w.unfence(unvouched, w.settling)
	w.Want("owing", "dispensed")
}

func TestAPendingBillNeedsTheOperatorsWordThoughItsReleaseIsInNoLog(t *testing.T) {
	w := newWard(t)
	w.dispense("kept", "ann", et.Priced)
	stale := w.newReplay().Logs
	w.Offer(w.Order("owing", "bob", "saline"))
	w.answer("formulary", et.Priced)
	w.answer("cabinet", et.Released)
	backup, release := w.Backup(), w.Call("cabinet", "owing", 1)
	w.finish()
	w.restore(backup)
	w.wantSign("billing:pending", all(unvouched, despite(release), despite("cabinet:pending"), despite("register:pending"), func(r *recovery.Replay) {
		r.Logs["cabinet"], r.Logs["billing"] = stale["cabinet"], stale["billing"]
	}))
}

func TestABillThatHasWaitedSinceTheCellBeganIsMadeOnTheOperatorsWord(t *testing.T) {
	w := newWard(t, deferBilling)
	w.takeBillingAway()
	w.Offer(w.Order("owing", "bob", "saline"))
	w.answer("formulary", et.Priced)
	w.answer("cabinet", et.Released)
	w.restore(w.Backup())
	w.wantSign("billing:pending", unvouched)
	w.wantSign("billing:pending", all(unvouched, w.settling))
	w.unfence(unvouched, w.settling, despite("billing:pending"))
}
