package pharmacy

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"larchfield.example/unidose/once"
)

// This file is all that a door does with a patient. It only translates a message into a Link or a Discharge.

func (o order) forPatient(id string) order {
	o.patient = id
	return o
}

// A Link says that two ids are of one patient. AsOf is in RFC 3339.
type Link struct {
	Hospital string `json:"hospital"`
	Patient  string `json:"patient"`
	SameAs   string `json:"same_as"`
	AsOf     string `json:"as_of,omitempty"`
	Why      string `json:"why,omitempty"`
}

// Linkage is how two ids stand. Its AsOf, Why and By are those of the link between just these two, or of its undoing.
type Linkage struct {
	Link
	By string `json:"by,omitempty"`
	// Linked says that they are one patient, perhaps by way of others. IDs has all of the first one's.
	Linked bool     `json:"linked"`
	IDs    []string `json:"ids"`
	// Unsettled says that a dose which was checked without the change may yet leave. A door must not then acknowledge it.
	Unsettled bool `json:"unsettled,omitempty"`
	// The link or its undoing came after the order with that count of Moves and that Position.
	Moves    uint64 `json:"moves,omitempty"`
	Position uint64 `json:"position,omitempty"`
}

// A Discharge ends a patient's visit. At is in RFC 3339.
type Discharge struct {
	Hospital string `json:"hospital"`
	Patient  string `json:"patient"`
	Visit    string `json:"visit"`
	At       string `json:"at"`
	// Died stops all that was written before At. Otherwise Outpatient, for a visit that was no inpatient stay, spares what names another.
	Died       bool `json:"died,omitempty"`
	Outpatient bool `json:"outpatient,omitempty"`
}

// Discharged is a discharge as it stands.
type Discharged struct {
	Discharge
	By string `json:"by,omitempty"`
	// Unsettled is as in a Prescription.
	Unsettled bool `json:"unsettled,omitempty"`
}

// These answer a read of what there is not.
var (
	ErrNotLinked   = once.NotFound("those ids are not linked")
	ErrNoDischarge = once.NotFound("there is no such discharge")
)

var (
	feedOrPharmacist = []once.Role{once.Submitter, once.Resolver}
	onlyPharmacist   = []once.Role{once.Resolver}
)

// MayTellOfPatients returns the error that Link or Discharge would give that grant.
func (s Service) MayTellOfPatients(grant once.Grant, hospital string) error {
	return s.MayRevise(grant, hospital, feedOrPharmacist...)
}

// MayUnlink does the same for Unlink.
func (s Service) MayUnlink(grant once.Grant, hospital string) error {
	return s.MayRevise(grant, hospital, onlyPharmacist...)
}

func (l Link) query(what string) (once.Query, error) {
	return once.Query{Tenant: l.Hospital, Key: l.Patient, What: what}, cmp.Or(once.CheckName("patient", l.Patient), once.CheckName("same_as", l.SameAs))
}

// Change returns the link as a cell takes it, or a *once.FieldError.
func (l Link) Change() (once.SubjectChange, error) {
	c, err := l.dated("link", feedOrPharmacist)
	if err == nil && strings.TrimSpace(l.Why) == "" {
		err = &once.FieldError{Field: "why", Problem: "is required"}
	}
	return c, err
}

// Undoing is Change for Unlink, which needs no Why.
func (l Link) Undoing() (once.SubjectChange, error) {
	c, err := l.dated("unlink", onlyPharmacist)
	c.Undo = true
	return c, err
}

func (l Link) dated(what string, roles []once.Role) (once.SubjectChange, error) {
	query, err := l.query(what)
	asOf, asOfErr := momentOf("as_of", l.AsOf)
	return once.SubjectChange{Query: query, Other: l.SameAs, Roles: roles, Dated: time.Unix(0, asOf.GetNs()), Why: l.Why}, cmp.Or(err, asOfErr)
}

// Change returns the discharge as a cell takes it, or a *once.FieldError.
func (d Discharge) Change() (once.SubjectChange, error) {
	at, err := momentOf("at", d.At)
	return once.SubjectChange{
		Query: once.Query{Tenant: d.Hospital, Key: d.Patient, What: "discharge"}, CutOff: d.Visit, Reach: d.reach(),
		Roles: feedOrPharmacist, Dated: time.Unix(0, at.GetNs()), Why: "the patient was discharged",
	}, cmp.Or(once.CheckName("patient", d.Patient), once.CheckName("visit", d.Visit), err)
}

// Link takes two ids for one patient from now on, unless a pharmacist has unlinked them since its AsOf. It waits and refuses as Change does.
func (s Service) Link(ctx context.Context, grant once.Grant, l Link, wait time.Duration) (*Linkage, error) {
	return l.show(s.changePatient(ctx, grant, l.Change, "as_of", wait))
}

// Unlink takes back each link between just these two ids that is dated before its AsOf, even one that has yet to come.
// Each id keeps its own doses, and both keep their discharges.
func (s Service) Unlink(ctx context.Context, grant once.Grant, l Link, wait time.Duration) (*Linkage, error) {
	shown, err := l.show(s.changePatient(ctx, grant, l.Undoing, "as_of", wait))
	if err == nil && l.Patient == l.SameAs {
		return nil, &once.ConflictError{Why: "an id can't be unlinked from itself"}
	}
	return shown, err
}

// Linkage reads how two ids stand, or returns ErrNotLinked.
func (s Service) Linkage(ctx context.Context, grant once.Grant, l Link) (*Linkage, error) {
	query, err := l.query("link")
	if err = cmp.Or(s.MayRead(grant, l.Hospital), err); err != nil {
		return nil, err
	}
	shown, err := l.show(s.ReadSubject(ctx, grant, query))
	if err == nil && !shown.Linked {
		return nil, ErrNotLinked
	}
	return shown, err
}

func (l Link) show(r *once.SubjectReading, err error) (*Linkage, error) {
	if err != nil {
		return nil, err
	}
	ids := idsOf(l.Patient, r)
	said := r.Links[l.SameAs]
	l.AsOf, l.Why = textOf(said.Dated), said.Why
	return &Linkage{
		Link: l, By: said.By, Linked: slices.Contains(ids, l.SameAs), IDs: ids, Unsettled: r.Unsettled, Moves: said.Moves, Position: said.Position,
	}, nil
}

// Discharge stops the prescriptions that discharge.go says it does, and cancels the waiting orders that are
// dated before it, whenever those come. It waits and refuses as Change does.
func (s Service) Discharge(ctx context.Context, grant once.Grant, d Discharge, wait time.Duration) (*Discharged, error) {
	r, err := s.changePatient(ctx, grant, d.Change, "at", wait)
	if err != nil {
		return nil, err
	}
	return d.show(r), nil
}

// Discharged reads one, or returns ErrNoDischarge.
func (s Service) Discharged(ctx context.Context, grant once.Grant, d Discharge) (*Discharged, error) {
	r, err := s.ReadSubject(ctx, grant, once.Query{Tenant: d.Hospital, Key: d.Patient, What: "discharge"})
	if err = cmp.Or(err, once.CheckName("visit", d.Visit)); err != nil {
		return nil, err
	}
	if _, found := r.CutOffs[d.Visit]; !found {
		return nil, ErrNoDischarge
	}
	return d.show(r), nil
}

// Patient is all that has been said of one id. Links has those that hold, and Discharges the latest first.
type Patient struct {
	Hospital   string        `json:"hospital"`
	Patient    string        `json:"patient"`
	IDs        []string      `json:"ids"`
	Links      []*Linkage    `json:"links"`
	Discharges []*Discharged `json:"discharges"`
	Unsettled  bool          `json:"unsettled,omitempty"`
	// DischargedAt is the latest discharge of any id that it is, or has been, linked with.
	DischargedAt time.Time `json:"discharged_at,omitzero"`
}

// Patient reads any id, since a cell has no list of patients.
func (s Service) Patient(ctx context.Context, grant once.Grant, hospital, id string) (*Patient, error) {
	r, err := s.ReadSubject(ctx, grant, once.Query{Tenant: hospital, Key: id, What: "patient"})
	if err != nil {
		return nil, err
	}
	p := &Patient{hospital, id, idsOf(id, r), []*Linkage{}, []*Discharged{}, r.Unsettled, r.CutOff}
	for _, other := range p.IDs {
		if said, isDirect := r.Links[other]; isDirect && !said.Undone {
			link, _ := Link{Hospital: hospital, Patient: id, SameAs: other}.show(r, nil)
			p.Links = append(p.Links, link)
		}
	}
	latestFirst := func(a, b string) int {
		return cmp.Or(r.CutOffs[b].Dated.Compare(r.CutOffs[a].Dated), cmp.Compare(a, b))
	}
	for _, visit := range slices.SortedFunc(maps.Keys(r.CutOffs), latestFirst) {
		p.Discharges = append(p.Discharges, Discharge{Hospital: hospital, Patient: id, Visit: visit}.show(r))
	}
	return p, nil
}

func idsOf(patient string, r *once.SubjectReading) []string {
	return slices.Sorted(slices.Values(append([]string{patient}, r.Linked...)))
}

func (d Discharge) show(r *once.SubjectReading) *Discharged {
	said, isKept := r.CutOffs[d.Visit]
	if isKept {
		d.Died, d.Outpatient = said.Reach == once.Final, said.Reach == once.Narrow
	}
	d.At = cmp.Or(textOf(said.Dated), d.At) // One that is older than all that are kept changes nothing.
	return &Discharged{Discharge: d, By: said.By, Unsettled: r.Unsettled}
}

func (s Service) changePatient(ctx context.Context, grant once.Grant, change func() (once.SubjectChange, error), dateField string, wait time.Duration) (*once.SubjectReading, error) {
	c, err := change()
	if err = cmp.Or(s.MayRevise(grant, c.Tenant, c.Roles...), err); err != nil {
		return nil, err
	}
	c.Wait = wait
	r, err := s.ChangeSubject(ctx, grant, c)
	return r, tooFarAhead(dateField, err)
}

// tooFarAhead names the field, where the phrase for ErrTooNew would name an order's.
func tooFarAhead(field string, err error) error {
	if errors.Is(err, once.ErrTooNew) {
		return farAhead{&once.ConflictError{Why: field + " is too far ahead"}}
	}
	return err
}

// farAhead is a conflict to a door, which may still ask whether it IsTooNew.
type farAhead struct{ *once.ConflictError }

func (f farAhead) Unwrap() error { return f.ConflictError }

// IsTooNew reports whether a refusal is only for a date that has yet to come.
func IsTooNew(err error) bool { return errors.As(err, new(farAhead)) }

func textOf(at time.Time) string {
	if at.IsZero() {
		return ""
	}
	return at.Format(time.RFC3339Nano)
}
