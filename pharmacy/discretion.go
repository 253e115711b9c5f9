package pharmacy

import (
	"slices"

	"larchfield.example/unidose/once"
)

// A token that may change need not be one that may read, and a change that is dated long ago changes nothing.
// So the answer to such a token says how things stand, but names no patient, drug or reason that it did not send.

// PrescriptionFor returns what the sender of that change may see of its prescription. Terms are taken only for the right patient and drug.
func (s Service) PrescriptionFor(grant once.Grant, sent Change, p *Prescription) *Prescription {
	if p == nil || s.MayRead(grant, p.Hospital) == nil {
		return p
	}
	shown := *p
	if sent.Terms == nil {
		shown.Terms = nil
	}
	if sent.Status == nil || sent.Status.Why != p.Why {
		shown.Why = ""
	}
	return &shown
}

// LinkageFor is PrescriptionFor for a link or its undoing.
func (s Service) LinkageFor(grant once.Grant, sent Link, l *Linkage) *Linkage {
	if l == nil || s.MayRead(grant, l.Hospital) == nil {
		return l
	}
	shown := *l
	shown.IDs = slices.DeleteFunc(slices.Clone(l.IDs), func(id string) bool { return id != sent.Patient && id != sent.SameAs })
	if sent.Why != l.Why {
		shown.Why = ""
	}
	return &shown
}
