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
var prescriptions = once.NewDocket[stored.Prescription, stored.Course]("prescriptions", once.DocketRules[stored.Prescription]{Merge: merge, Judge: standingOf, Spares: outlastsVisit})

type filed = once.Filed[stored.Prescription]

// maxCourse bounds the time from a start to an end. A prescription that has no terms is kept for so long.
const maxCourse = settings.MaxCourse

// merge gives the same prescription for the same messages, in whatever order and however often they come.
func merge(filed filed, change *stored.Prescription) error {
	p := filed.Terms
	if p.Terms == nil && change.OnlyIfPrescribed {
		return nil
	}
	isItsPatient := func(id string) bool { return id == p.Terms.Patient || slices.Contains(filed.Subject.Linked, id) }
	if p.Terms != nil && len(change.Patients) > 0 && !slices.ContainsFunc(change.Patients, isItsPatient) {
		return errors.New("that prescription is for another patient, and was not changed")
	}
	if status := change.Status; status != nil && (p.Status == nil || outranks(status, p.Status)) {
		p.Status = status
	}
	held, terms := p.Terms, change.Terms
	switch {
	case terms == nil:
		return nil
	case held == nil:
	case !isItsPatient(terms.Patient) || drugcode.Canonical(terms.Drug) != drugcode.Canonical(held.Drug):
		return errors.New("that prescription is for another patient or drug; stop it, and give the new one an id of its own")
	case terms.AsOf.Ns == held.AsOf.Ns && !(sameTerms(terms, held) && sameVisit(p, terms)):
		return errors.New("that prescription has other terms at the same as_of; give a change a later one")
	}
	if err := takeTerms(p, terms); err != nil {
		return err
	}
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
	p := f.Terms
	if isDischarged(f) {
		return stored.Status_STOPPED
	}
	lastWord := time.Unix(0, max(p.Terms.GetAsOf().GetNs(), p.Status.GetAsOf().GetNs()))
	if lastWord.Before(f.RestoredAt) {
		return max(p.Status.GetKind(), stored.Status_HELD)
	}
	return p.Status.GetKind()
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
