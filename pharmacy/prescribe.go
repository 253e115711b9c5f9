package pharmacy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy/settings"
	"larchfield.example/unidose/pharmacy/stored"
)

// This file is all that a door does with a prescription. It only translates a message into Terms or a Status.

// The statuses of a prescription.
const (
	Active  = "active"
	Held    = "held"
	Stopped = "stopped"
)

var statusNames = []string{stored.Status_ACTIVE: Active, stored.Status_HELD: Held, stored.Status_STOPPED: Stopped}

// Terms say what may be taken under a prescription. The times are RFC 3339.
type Terms struct {
	Patient string `json:"patient"`
	Drug    string `json:"drug"`
	// Quantity is the most for one dose.
	Quantity int64  `json:"quantity"`
	Start    string `json:"start"`
	End      string `json:"end"`
	// AsOf is when they were written. The latest hold.
	AsOf string `json:"as_of"`
	// Doses must be EveryS less EarlyS seconds apart.
	EveryS   Limit `json:"every_s,omitempty"`
	EarlyS   int64 `json:"early_s,omitempty"`
	MaxDoses Limit `json:"max_doses,omitempty"`
	// Visit, unless empty, is the one that they were written for: see Discharge.
	Visit string `json:"visit,omitempty"`
}

// A Limit is none if it is zero. JSON must then leave it out, since a sender's 0 may mean the opposite.
type Limit int64

// UnmarshalJSON implements json.Unmarshaler.
func (l *Limit) UnmarshalJSON(text []byte) error {
	number, err := strconv.ParseInt(string(text), 10, 64)
	if *l = Limit(number); err != nil || number < 1 {
		return errors.New("a limit is a whole number from 1")
	}
	return nil
}

// Status holds, resumes or stops a prescription.
type Status struct {
	Status string `json:"status"`
	AsOf   string `json:"as_of"`
	Why    string `json:"why"`
}

// Prescription is one as it stands.
type Prescription struct {
	Hospital string `json:"hospital"`
	ID       string `json:"prescription"`
	// Terms is nil until some have come.
	*Terms
	Status string `json:"status"`
	// These two are from the Status that holds, if one has come.
	StatusAsOf string `json:"status_as_of,omitempty"`
	Why        string `json:"why,omitempty"`
	// HeldSinceRestore is set if only a restore holds it. Terms or a status as of that time or later end that.
	HeldSinceRestore time.Time `json:"held_since_restore,omitzero"`
	// Discharged says that its patient's discharge has stopped it.
	Discharged bool `json:"discharged,omitempty"`
	// Doses counts those that have been released under it.
	Doses int64 `json:"doses"`
	// Unsettled says that it is held or stopped, but that a dose may yet leave: its cabinet call is out or in doubt.
	// A door must not then acknowledge it.
	Unsettled bool `json:"unsettled,omitempty"`
	// Revision counts its changes. The last came after the order with that count of Moves and that Position.
	Revision uint64 `json:"revision"`
	Moves    uint64 `json:"moves,omitempty"`
	Position uint64 `json:"position"`
	// Created is set in the answer to its first message.
	Created bool `json:"-"`
	// Lagging says that Doses may still lack a movement that has been answered.
	Lagging bool `json:"-"`
}

// A Change is one message about a prescription: its Terms, its Status, or both, which then take effect together.
type Change struct {
	Hospital, ID string
	Terms        *Terms
	Status       *Status
	Wording      Wording
	// These say whose prescription it means, as in a Withdrawal. The JSON door leaves them empty.
	Patients, Drugs []string
	Origin          Origin
	Names           Names
	// OnlyIfPrescribed says that it changes nothing unless the prescription has terms.
	OnlyIfPrescribed bool
	// UnlessOrdered says that an order which has the id and fits comes first.
	UnlessOrdered bool
	// Counted says that its sender is shown Doses, and so waits while that is Lagging.
	Counted bool
	// MayBeADose says that its door has one kind of message for orders and for prescriptions. So a resumption, or terms for
	// one dose, get ErrIsAnOrder if the id is only an order's. A resumption that ties with a hold gets ErrStillHeld.
	MayBeADose bool
}

// ErrIsAnOrder refuses a resumption or a prescription for one dose, unless its message is the resend of that order.
var ErrIsAnOrder = errors.New("its id is that of an order, which can be neither resumed nor prescribed anew")

// particulars are nil if the message gives none.
func (c Change) particulars() []string {
	patients, drugs := c.Patients, c.Drugs
	if c.Terms != nil {
		patients, drugs = []string{c.Terms.Patient}, []string{c.Terms.Drug}
	}
	if c.Origin.Door == "" && len(c.Patients) == 0 {
		return nil
	}
	return allParticulars(patients, c.Origin, c.Names, drugs)
}

// MayChange returns the error that Change would give that grant. A pharmacist may set a status, and no terms.
func (s Service) MayChange(grant once.Grant, c Change) error {
	return s.MayRevise(grant, c.Hospital, c.roles()...)
}

func (c Change) roles() []once.Role {
	if c.Terms != nil {
		return []once.Role{once.Submitter}
	}
	return []once.Role{once.Submitter, once.Resolver}
}

// Change takes a message, and returns its prescription. If that is Unsettled it waits, for no longer than wait. To send
// a message again is always safe. A *once.FieldError or a *once.ConflictError refuses it for good, and changes nothing.
func (s Service) Change(ctx context.Context, grant once.Grant, c Change, wait time.Duration) (*Prescription, error) {
	if err := s.MayChange(grant, c); err != nil {
		return nil, err
	}
	revision, err := c.Revision()
	if err != nil {
		return nil, err
	}
	revision.Wait, revision.SoFar = wait, !c.Counted
	reading, err := prescriptions.Revise(ctx, s.Server, grant, revision)
	if err != nil {
		return nil, explainChange(err)
	}
	return ShowPrescription(c.Hospital, c.ID, reading), nil
}

// explainChange returns the error that a door is given for the cell's refusal of a Change.
func explainChange(err error) error {
	switch conflict, conflicts := errors.AsType[*once.ConflictError](err); {
	case errors.Is(err, once.ErrTaken):
		return ErrIsAnOrder
	case conflicts && conflict.Why == ErrStillHeld.Error():
		return ErrStillHeld
	}
	return tooFarAhead("as_of", err)
}

// Revision returns the change as a cell takes it, or a *once.FieldError.
func (c Change) Revision() (r once.Revision[stored.Prescription], err error) {
	r = once.Revision[stored.Prescription]{Query: once.Query{Tenant: c.Hospital, Key: c.ID, What: "prescription"}, Roles: c.roles()}
	r.Change = &stored.Prescription{OnlyIfPrescribed: c.OnlyIfPrescribed, Particulars: c.particulars()}
	if c.Terms != nil {
		r.Subject = c.Terms.Patient
	}
	if c.MayBeADose {
		// The message for one dose releases that wherever its hospital has no profile: before the key was
		// set, or at a replica whose file lacks it. So its id must not have that order, now or later.
		r.Particulars, r.Bars = r.Change.Particulars, c.Terms != nil && c.Terms.MaxDoses == 1
		r.Change.MustResume = c.Status != nil && c.Status.Status == Active
	}
	if err = once.CheckName("prescription", c.ID); err == nil && c.Terms == nil && c.Status == nil {
		err = &once.FieldError{Field: "body", Problem: "has neither terms nor a status"}
	}
	if err == nil && c.Terms != nil {
		r.Change.Terms, err = c.Terms.stored()
	}
	if err == nil && c.Status != nil {
		r.What, r.Why = "prescription "+c.Status.Status, c.Status.Why
		r.Change.Status, err = c.Status.stored()
	}
	if err == nil {
		c.Wording.addTo(r.Change)
	}
	r.Dated = time.Unix(0, max(r.Change.Terms.GetAsOf().GetNs(), r.Change.Status.GetAsOf().GetNs()))
	return r, err
}

// ErrNoPrescription is the answer to a read of one that has had no message and no dose, or is past its retention.
var ErrNoPrescription = once.NotFound("there is no such prescription")

// Prescription reads one at once, even if it is Unsettled or Lagging.
func (s Service) Prescription(ctx context.Context, grant once.Grant, hospital, id string) (*Prescription, error) {
	return s.readPrescription(ctx, grant, once.Query{Tenant: hospital, Key: id, SoFar: true})
}

// CountedPrescription waits while it is Lagging, and then gives once.ErrUnavailable.
func (s Service) CountedPrescription(ctx context.Context, grant once.Grant, hospital, id string, wait time.Duration) (*Prescription, error) {
	return s.readPrescription(ctx, grant, once.Query{Tenant: hospital, Key: id, Wait: wait})
}

func (s Service) readPrescription(ctx context.Context, grant once.Grant, q once.Query) (*Prescription, error) {
	if err := cmp.Or(s.MayRead(grant, q.Tenant), once.CheckName("prescription", q.Key)); err != nil {
		return nil, err
	}
	q.What = "prescription"
	reading, err := prescriptions.Read(ctx, s.Server, grant, q)
	if err != nil {
		return nil, err
	}
	if !reading.Found {
		return nil, ErrNoPrescription
	}
	return ShowPrescription(q.Tenant, q.Key, reading), nil
}

// ShowPrescription returns what a door shows of a reading.
func ShowPrescription(hospital, id string, r *once.DocketReading[stored.Prescription, stored.Course]) *Prescription {
	said, status, c := lastStatus(r.Filed), statusOf(r.Filed), course{r.Filed, r.Tallied}
	c.judgeEarly("")
	shown := &Prescription{
		Hospital: hospital, ID: id, Status: statusNames[status], StatusAsOf: said.GetAsOf().GetText(), Why: said.GetWhy(),
		Doses: dosesIn(r.Tallied) + c.earlyDoses(), Unsettled: r.Unsettled, Revision: r.Revision, Moves: r.Moves, Position: r.Position,
		Created: r.Revised && r.Revision == 1, Lagging: r.Lagging,
	}
	if shown.Discharged = isDischarged(r.Filed); status != said.GetKind() && !shown.Discharged {
		shown.HeldSinceRestore = r.RestoredAt
	}
	for _, early := range r.Terms.Early { // With no terms yet, it shows the status that would hold if they fitted all.
		if r.Terms.Terms != nil {
			break
		}
		said = higher(said, early.Status)
		shown.Status, shown.StatusAsOf, shown.Why = statusNames[max(status, said.Kind)], said.AsOf.Text, said.Why
	}
	if t := r.Terms.Terms; t != nil {
		shown.Terms = &Terms{t.Patient, t.Drug, t.Quantity, t.Start.Text, t.End.Text, t.AsOf.Text, Limit(t.EveryS), t.EarlyS, Limit(t.MaxDoses), t.Visit}
	}
	return shown
}

const (
	maxEarlyS = int64(settings.MaxEarly / time.Second)
	maxEveryS = int64(maxCourse / time.Second)
)

func (t *Terms) stored() (*stored.Terms, error) {
	start, startErr := momentOf("start", t.Start)
	end, endErr := momentOf("end", t.End)
	asOf, asOfErr := momentOf("as_of", t.AsOf)
	if err := cmp.Or(once.CheckName("patient", t.Patient), once.CheckName("drug", t.Drug), checkQuantity(t.Quantity), startErr, endErr, asOfErr); err != nil {
		return nil, err
	}
	everyS, maxDoses := int64(t.EveryS), int64(t.MaxDoses)
	switch {
	case end.Ns < start.Ns || end.Ns-start.Ns > int64(maxCourse):
		return nil, &once.FieldError{Field: "end", Problem: "must be from start to 366 days after it"}
	case end.Ns == math.MaxInt64:
		return nil, &once.FieldError{Field: "end", Problem: "is too far off"}
	case everyS < 0 || everyS > maxEveryS:
		return nil, &once.FieldError{Field: "every_s", Problem: fmt.Sprintf("must be from 1 to %d, or left out", maxEveryS)}
	case t.EarlyS < 0 || t.EarlyS > maxEarlyS || t.EarlyS > 0 && t.EarlyS >= everyS:
		return nil, &once.FieldError{Field: "early_s", Problem: fmt.Sprintf("must be from 0 to %d, and less than every_s", maxEarlyS)}
	case maxDoses < 0:
		return nil, &once.FieldError{Field: "max_doses", Problem: "must be at least 1, or left out"}
	case t.Visit != "" && once.CheckName("visit", t.Visit) != nil:
		return nil, once.CheckName("visit", t.Visit)
	}
	return &stored.Terms{
		Patient: t.Patient, Drug: t.Drug, Quantity: t.Quantity, Start: start, End: end, AsOf: asOf, EveryS: everyS, EarlyS: t.EarlyS, MaxDoses: maxDoses,
		Visit: t.Visit,
	}, nil
}

func (s *Status) stored() (*stored.Status, error) {
	kind := slices.Index(statusNames, s.Status)
	asOf, err := momentOf("as_of", s.AsOf)
	switch {
	case kind < 0:
		return nil, &once.FieldError{Field: "status", Problem: "must be active, held or stopped"}
	case err != nil:
		return nil, err
	case strings.TrimSpace(s.Why) == "":
		return nil, &once.FieldError{Field: "why", Problem: "is required"}
	}
	return &stored.Status{Kind: stored.Status_Kind(kind), AsOf: asOf, Why: s.Why}, nil
}

// momentOf holds a time to the years that Unix nanoseconds can count. A later one is taken for the last of those.
func momentOf(field, text string) (*stored.Moment, error) {
	text = strings.ToUpper(text)
	date, ok := ParseDate(text)
	if !ok || date.Unix() < 0 {
		return nil, &once.FieldError{Field: field, Problem: "must be an RFC 3339 time from 1970 on, such as 2027-01-04T08:30:00Z"}
	}
	return &stored.Moment{Text: text, Ns: int64(date.Sub(time.Unix(0, 0)))}, nil
}
