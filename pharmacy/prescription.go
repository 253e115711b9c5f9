package pharmacy

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"time"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy/drugcode"
	"larchfield.example/unidose/pharmacy/settings"
	"larchfield.example/unidose/pharmacy/stored"
)

// This file says what a prescription's messages mean. course.go holds an order against it.

// prescriptions has what the senders have said of each, and the course of doses that it has led to.
var prescriptions = once.NewDocket[stored.Prescription, stored.Course]("prescriptions", once.DocketRules[stored.Prescription]{
	Merge: merge, Judge: standingOf, Match: matchPrescription, Spares: outlastsVisit,
})

type filed = once.Filed[stored.Prescription]

// maxCourse bounds the time from a start to an end. A prescription that has no terms is kept for so long.
const maxCourse = settings.MaxCourse

var (
	// ErrStillHeld refuses a resumption that can never take effect.
	ErrStillHeld = errors.New("the prescription is still held, and nothing was changed, since its hold has the same time as this message: date each change later than the last")

	errIsAPrescription = errors.New("no order has that id, but a prescription does, and nothing was cancelled: stop that with PUT /v1/hospitals/{hospital}/prescriptions/{id}/status")
)

// merge gives the same prescription for the same messages, in whatever order and however often they come. A refusal undoes all of it.
func merge(filed filed, change *stored.Prescription) error {
	p := filed.Terms
	switch isCancellation := change.Terms == nil && change.Status == nil; {
	case p.Terms != nil && matchPrescription(filed, change) == once.NoMatch && change.Terms == nil:
		return errOtherPrescription
	case p.Terms != nil && isCancellation && statusOf(filed) != stored.Status_STOPPED:
		return errIsAPrescription
	case isCancellation, p.Terms == nil && change.OnlyIfPrescribed:
		return nil
	case p.Terms == nil && change.Terms == nil && len(change.Particulars) > 0:
		return keepEarly(p, change)
	}
	if err := weigh(filed, change); err != nil {
		return err
	}
	p.Status = higher(p.Status, change.Status)
	if err := mergeTerms(filed, change); err != nil {
		return err
	}
	if change.MustResume && statusOf(filed) == stored.Status_HELD && tiesWithHold(change.Status, lastStatus(filed)) {
		return ErrStillHeld
	}
	noteRestore(filed)
	return nil
}

func tiesWithHold(resumption, held *stored.Status) bool {
	return held.Kind == stored.Status_HELD && held.AsOf.Ns == resumption.AsOf.Ns
}

// higher takes nil for no status.
func higher(status, other *stored.Status) *stored.Status {
	if status == nil || other != nil && outranks(other, status) {
		return other
	}
	return status
}

func mergeTerms(filed filed, change *stored.Prescription) error {
	p := filed.Terms
	isItsPatient := func(id string) bool { return id == p.Terms.Patient || slices.Contains(filed.Subject.Linked, id) }
	held, terms := p.Terms, change.Terms
	switch {
	case terms == nil:
		return nil
	case held == nil:
	case !isItsPatient(terms.Patient) || drugcode.Canonical(terms.Drug) != drugcode.Canonical(held.Drug):
		return errors.New("that prescription is for another patient or drug; stop it, and give the new one an id of its own")
	case matchPrescription(filed, change) == once.NoMatch:
		return errOtherPrescription
	case terms.AsOf.Ns == held.AsOf.Ns && !(isSameAsHeld(p, terms) && sameVisit(p, terms)):
		return errors.New("that prescription has other terms at the same as_of; give a change a later one")
	}
	if err := takeTerms(p, terms); err != nil {
		return err
	}
	keepSender(p, change.Particulars, held == nil)
	judgeEarly(filed)
	p.Discharged = isDischarged(filed) && (p.Discharged || p.Terms != held && held != nil) // New terms may outlast the discharge.
	return nil
}

// outranks lets the first stop stand for good. Otherwise the latest status does, and at one time a hold.
func outranks(status, other *stored.Status) bool {
	byKind, byTime, byWhy := cmp.Compare(status.Kind, other.Kind), cmp.Compare(status.AsOf.Ns, other.AsOf.Ns), strings.Compare(other.Why, status.Why)
	if max(status.Kind, other.Kind) == stored.Status_STOPPED {
		return cmp.Or(byKind, -byTime, byWhy) > 0
	}
	return cmp.Or(byTime, byKind, byWhy) > 0
}

func sameTerms(a, b *stored.Terms) bool {
	return a.Quantity == b.Quantity && a.Start.Ns == b.Start.Ns && a.End.Ns == b.End.Ns &&
		a.EveryS == b.EveryS && a.EarlyS == b.EarlyS && a.MaxDoses == b.MaxDoses
}

// statusOf takes a prescription for held if nothing has been said of it since a restore, which may have lost its stop.
func statusOf(f filed) stored.Status_Kind {
	p, status := f.Terms, lastStatus(f)
	if isDischarged(f) {
		return stored.Status_STOPPED
	}
	lastWord := time.Unix(0, max(p.Terms.GetAsOf().GetNs(), status.GetAsOf().GetNs()))
	if lastWord.Before(f.RestoredAt) {
		return max(status.GetKind(), stored.Status_HELD)
	}
	return status.GetKind()
}

// standingOf keeps even a stopped prescription until the last of its ends. Otherwise a resend of its terms would start it anew.
func standingOf(f filed) once.Standing {
	p := f.Terms
	standing := once.Standing{Stopped: statusOf(f) != stored.Status_ACTIVE, Ends: time.Unix(0, p.LastEndNs), Subject: p.Terms.GetPatient()}
	if p.Terms == nil {
		standing.Lasts = maxCourse
	}
	return standing
}
