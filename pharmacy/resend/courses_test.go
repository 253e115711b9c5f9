package resend_test

import (
	"cmp"
	"errors"
	"testing"
	"time"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/resend"
)

// placeIn places Ann's dose of the course with that name, and finishes it.
func (w *ward) placeIn(course, id string) string {
	order := w.Order(id, "ann", "d0001")
	order.Names = order.Names.WithCourses(id, []pharmacy.Name{{Value: course}})
	w.Offer(order)
	return w.finish(id)
}

func TestARemovalCancelsNoOtherDoseOfItsCourse(t *testing.T) {
	w := newWard(t)
	w.report(pharmacy.Movement{ID: "m1", Kind: pharmacy.Taken, Patient: "ann", Drug: "d0001", OrderID: "rx", Prescription: "rx"})
	w.want("the next dose", w.placeIn("rx", "d2"), "dispensed")
	_, err := resend.Withdraw(t.Context(), w.service, w.grant, mention{id: "rx"}.withdrawal(), nil, 0)
	w.must(err)
	w.want("the dose after the course's cancellation", w.placeIn("rx", "d3"), "failed cancelled")
}

func TestACourseIsStoppedByAnyOfItsNamesWhateverBecameOfItsOwnOrder(t *testing.T) {
	filler := pharmacy.OtherName("filler", "77")
	for _, hasDispensed := range []bool{false, true} {
		w := newWard(t)
		w.must(w.place(mention{"rx", "ann", "d0001", ""}, ""))
		if hasDispensed {
			w.finish("rx")
		}
		withdrawal := mention{id: "rx", patient: "ann"}.withdrawal()
		withdrawal.KnownAs = []string{filler}
		_, err := resend.Withdraw(t.Context(), w.service, w.grant, withdrawal, nil, 0)
		w.want("whether it was too late", errors.Is(err, once.ErrTooLate), hasDispensed)
		w.want("a dose that gives its id", w.placeIn("rx", "d2"), "failed cancelled")
		w.want("a dose that gives its other number", w.placeIn(filler, "d3"), "failed cancelled")
	}
}

func TestADosesCancellationSparesTheCourseThatSharesItsOtherNumber(t *testing.T) {
	w, filler, own := newWard(t), pharmacy.OtherName("filler", "77"), pharmacy.OtherName("resource", "9")
	w.placeIn("rx", "d1")
	withdrawal := mention{id: "d1"}.withdrawal()
	withdrawal.KnownAs, withdrawal.OnlyKnownAs = []string{filler, own}, []string{own}
	_, _ = resend.Withdraw(t.Context(), w.service, w.grant, withdrawal, nil, 0) // It is too late.
	w.want("the course's next dose", w.placeIn(filler, "d2"), "dispensed")
	w.want("a dose of that dose", w.placeIn(own, "d3"), "failed cancelled")
}

func TestARemovalCountsOnlyUnderItsOwnPatientsPrescription(t *testing.T) {
	w := newWard(t)
	w.must(w.prescribe(w.terms(mention{"1", "ann", "d0001", ""}, 1, 0)))
	w.must(w.prescribe(w.terms(mention{"2", "bob", "d0002", ""}, 1, 0)))
	w.must(w.place(mention{"1", "bob", "d0002", ""}, "2"))
	for _, number := range []string{"1", "2", "3"} {
		w.report(pharmacy.Movement{ID: "m" + number, Kind: pharmacy.Taken, Patient: "ann", Drug: "d0001", OrderID: number, Prescription: number})
	}
	w.report(pharmacy.Movement{ID: "m4", Kind: pharmacy.Taken, Patient: "bob", Drug: "d0002", Prescription: "3"})
	w.must(w.prescribe(w.terms(mention{"3", "bob", "d0002", ""}, 1, 0)))
	w.want("Bob's order", w.finish("1"), "dispensed")
	for _, number := range []string{"1", "2", "3"} {
		w.want("the count of "+number, w.prescription(number).Doses, int64(1))
	}
}

func TestAReturnThatNamesItsPrescriptionComesOffTheLatestDoseWithEnoughLeft(t *testing.T) {
	w, rx := newWard(t), mention{"rx", "ann", "d0001", ""}
	change := w.terms(rx, 2, 0)
	change.Terms.EveryS = 1800
	w.must(w.prescribe(change))
	move := func(id, kind string, quantity int64, ago time.Duration, orderID string) string {
		r := w.report(pharmacy.Movement{ID: id, Kind: kind, Patient: "ann", Drug: "d0001", Quantity: quantity, At: w.stamp(-ago), OrderID: orderID, Prescription: "rx"})
		return r.Effect + " " + r.Dose
	}
	take := func(id string) string {
		w.must(w.place(mention{id, "ann", "d0001", ""}, "rx"))
		return w.finish(id)
	}
	move("t1", pharmacy.Taken, 2, 50*time.Minute, "")
	w.want("a dose", take("d1"), "dispensed")
	w.want("a return from before both", move("r0", pharmacy.Returned, 1, time.Hour, ""), "none ")
	w.want("a return of two", move("r1", pharmacy.Returned, 2, 0, "rx"), "came_off t1~m")
	w.want("the same again, by its id", move("r2", pharmacy.Returned, 1, 0, "t1~m"), "none ")
	w.want("a return of the last", move("r3", pharmacy.Returned, 1, 0, ""), "came_off d1")
	w.want("one more", move("r4", pharmacy.Returned, 1, 0, ""), "none ")
	w.want("the count", w.prescription("rx").Doses, int64(0))
	w.want("the doses of the day", len(w.Doses("ann", w.LastPosition()).Doses), 0)
	w.want("the next dose", take("d2"), "dispensed")

	move("t2", pharmacy.Taken, 1, 40*time.Minute, "")
	w.want("a return that may be of either", move("r5", pharmacy.Returned, 1, 0, ""), "came_off d2")
	w.want("the count", w.prescription("rx").Doses, int64(1))
	w.want("the next dose", take("d3"), "rejected too_soon")
}

func TestTwoReportsWithOneNumberAndTwoTimesAreTwoMovements(t *testing.T) {
	w := newWard(t)
	removal := func(ago time.Duration, quantity int64) pharmacy.Movement {
		return pharmacy.Movement{
			Hospital: et.Hospital, ID: "F77", OtherID: "at-" + ago.String(), Kind: pharmacy.Taken,
			Patient: "ann", Cabinet: "c1", Drug: "d0001", Quantity: quantity, At: w.stamp(-ago), By: "nurse",
		}
	}
	for range 2 {
		w.want("the first's id", w.report(removal(time.Hour, 1)).ID, "F77")
		w.want("the second's id", w.report(removal(time.Minute, 1)).ID, "at-1m0s")
	}
	w.want("the doses of the day", len(w.Doses("ann", w.LastPosition()).Doses), 2)
	_, first := w.service.Report(t.Context(), w.grant, removal(time.Hour, 2), 0)
	_, second := w.service.Report(t.Context(), w.grant, removal(time.Minute, 2), 0)
	if !isConflict(first) || !isConflict(second) {
		t.Errorf("other content at the same time got %v", cmp.Or(first, second))
	}
}

func TestAReturnWhoseNumberIsOnlyAnOrdersComesOffNoOtherDose(t *testing.T) {
	for _, prescription := range []string{"", "rx"} {
		w := newWard(t)
		w.must(w.prescribe(w.terms(mention{"rx", "ann", "d0001", ""}, 1, 0)))
		w.must(w.place(mention{"1", "ann", "d0001", ""}, prescription))
		m := pharmacy.Movement{ID: "m1", Kind: pharmacy.Taken, Patient: "ann", Drug: "d0001", OrderID: "1", Prescription: "1"}
		w.report(m)
		m.ID, m.Kind = "m2", pharmacy.Returned
		w.want("the effect", w.report(m).Effect, pharmacy.NoEffect)
	}
}
