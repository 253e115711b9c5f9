package pharmacy

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"larchfield.example/unidose/once"
)

// Service is a running replica, in the pharmacy's terms. Its doors go through it.
type Service struct{ *once.Server[Request] }

// Record is what a door needs to know of an order and what became of it.
type Record struct {
	Order
	State, Reason string
	// Grounds puts the facts behind a rejection in words, if there are any.
	Grounds string
	// Overrides is the id of the order that this one overrides, if it does.
	Overrides string
	// Override is this one's last, if it has any, in the answer to a read or a resend.
	Override *Record
	// Created is set in the answer to the one request that admitted the order.
	Created bool
	// Incidents counts the order's. Unless it is zero, the record may be wrong.
	Incidents int
	// Origins has that of its first sending, and of the first resend through each other door.
	Origins []Origin
	// Extra, from 1, numbers a dose that left under this order's id, and that its record does not
	// show. Only the chart knows of it, so it has no cabinet and no origins.
	Extra int
	// EndedAt is zero until the order has ended.
	AdmittedAt, EndedAt time.Time
	// ReleasedAt is when the cabinet was told to release the dose. It means nothing unless that was Released.
	ReleasedAt time.Time
	// AnsweredAt is when the cabinet's reply came, or zero.
	AnsweredAt time.Time

	released bool
}

// Caution takes the place of "no dose was released", for an order that has Incidents.
const Caution = "it has an incident, so a dose may have been released; ask a pharmacist before you order it anew"

// Released reports whether the cabinet has released the dose, even if the order has not ended.
func (r *Record) Released() bool { return r.Extra > 0 || r.released }

// Doses says what has left for an order that was rejected or has failed.
func (r *Record) Doses() string {
	switch override := r.Override; {
	case override != nil && override.Released():
		return "its dose was released by its override, the order " + override.OrderID + ", so do not order it anew"
	case override != nil && override.EndedAt.IsZero():
		return "its override, the order " + override.OrderID + ", is unfinished and may release its dose, so do not order it anew"
	case r.Incidents > 0:
		return Caution
	case override != nil:
		return "its override, the order " + override.OrderID + ", is " + override.State + " too: " + override.Doses()
	case slices.Contains(App.Overridable, r.Reason):
		return "no dose was or will be released, except by a pharmacist's override"
	}
	return "no dose was or will be released"
}

func recordOf(r *once.Record[order], err error) (*Record, error) {
	if err != nil {
		return nil, err
	}
	if r.Request.isMovement() {
		if r.Request.asMovement().Kind != Taken {
			return nil, once.ErrNotFound
		}
		return showMovement(r).AsRecord(), nil
	}
	origins := []Origin{r.Request.origin}
	for _, resend := range r.Resends {
		origins = append(origins, resend.origin)
	}
	var override *Record
	if r.Override != nil {
		override, _ = recordOf(r.Override, nil)
	}
	return &Record{
		Order: r.Request.Order(r.Tenant, r.ID), State: r.State, Reason: r.Reason, Grounds: explainRejection(r), Overrides: r.Overrides,
		Created: r.Created, Incidents: r.Incidents, Origins: origins, Override: override,
		AdmittedAt: r.AdmittedAt, EndedAt: r.EndedAt, ReleasedAt: r.MadeAt(cabinet), AnsweredAt: r.AnsweredAt(cabinet), released: saysReleased(r.Reply(cabinet)),
	}, nil
}

// Place admits an order, unless it was admitted before, and waits for it to end. After
// wait it returns the record as it stands.
func (s Service) Place(ctx context.Context, grant once.Grant, o Order, wait time.Duration) (*Record, error) {
	request, err := o.Request()
	if err != nil {
		return nil, err
	}
	return recordOf(s.Submit(ctx, grant, o.Hospital, o.OrderID, request, wait))
}

// A Running order is stored on a majority. Its methods are those of a [once.Running].
type Running interface {
	Outcome(ctx context.Context) (*Record, error)
	Then(f func())
}

type running struct{ *once.Running[order] }

func (r running) Outcome(ctx context.Context) (*Record, error) {
	return recordOf(r.Running.Outcome(ctx))
}

// Begin is Place with no wait. For a new order it may return a Running in place of the record, which waits that long.
func (s Service) Begin(ctx context.Context, grant once.Grant, o Order, wait time.Duration) (*Record, Running, error) {
	request, err := o.Request()
	if err != nil {
		return nil, nil, err
	}
	held, task, err := s.Admit(ctx, grant, o.Hospital, o.OrderID, request, wait)
	if task != nil {
		return nil, running{task}, nil
	}
	record, err := recordOf(held, err)
	return record, nil, err
}

// IsNoResend reports whether an error of Place says that an order which is ResendOnly is not
// the resend of one that the cell has. The door's own refusal then stands.
func IsNoResend(err error) bool {
	return errors.Is(err, once.ErrTaken) || errors.Is(err, once.ErrTooOld) || errors.Is(err, once.ErrTooNew) || errors.Is(err, once.ErrExpired) ||
		errors.Is(err, once.ErrUnserved)
}

// IDInUse is what a door adds to its own refusal if the id has a record. One that came through another
// door, or that a restore rebuilt, has no digest of this text, so the cell can't tell whether it is this order's.
const IDInUse = "is that of an order which may have dispensed, so read its record before ordering anew"

// Get returns an order's record, in any state.
func (s Service) Get(ctx context.Context, grant once.Grant, hospital, orderID string) (*Record, error) {
	return recordOf(s.Server.Get(ctx, grant, hospital, orderID))
}

// A List is a page of orders, the latest admitted first. Next and At are those of a [once.List].
type List struct {
	Records []*Record
	Next    string
	At      time.Time
}

// List returns a page whose records hold on to none of their replies, so that a search may keep many.
func (s Service) List(ctx context.Context, grant once.Grant, q once.ListQuery) (*List, error) {
	page, err := s.Server.List(ctx, grant, q)
	if err != nil {
		return nil, err
	}
	list := &List{Next: page.Next, At: page.At}
	for _, listed := range page.Records {
		if listed.Request.isMovement() && effectIn(listed.Note("effect")) != NewDose {
			continue
		}
		record, _ := recordOf(listed, nil)
		record.detach()
		list.Records = append(list.Records, record)
	}
	return list, nil
}

// detach copies the texts that point into the stored record.
func (r *Record) detach() {
	texts := []*string{&r.Hospital, &r.OrderID, &r.Patient, &r.Cabinet, &r.Drug, &r.OrderedAt, &r.Prescription, &r.By, &r.State, &r.Reason, &r.Overrides}
	for i := range r.Origins {
		o := &r.Origins[i]
		texts = append(texts, &o.Door, &o.Namespace, &o.Sender, &o.Assigner, &o.Occurrence)
	}
	for _, text := range texts {
		*text = strings.Clone(*text)
	}
	r.Origin = r.Origins[0]
}

// Doses returns a patient's recent doses, in position order, once the orders ahead have been heard.
func (s Service) Doses(ctx context.Context, grant once.Grant, hospital, patient string, wait time.Duration) (*Doses, error) {
	query, err := s.chartOf(grant, hospital, patient, wait)
	if err != nil {
		return nil, err
	}
	return s.doses(ctx, grant, query)
}

func (s Service) doses(ctx context.Context, grant once.Grant, query once.Query) (*Doses, error) {
	reading, err := chart.Read(ctx, s.Server, grant, query)
	if err != nil {
		return nil, err
	}
	return ShowDoses(reading), nil
}

// A ChartLine is a dose, or something that has come off one.
type ChartLine = once.Entry[dose]

// ShowDoses returns what a door shows of a chart.
func ShowDoses(reading once.Reading[[]ChartLine]) *Doses {
	left := whatIsLeft(reading.Value)
	answer := &Doses{reading.Cell, reading.Position, reading.Moves, make([]Dose, len(left))}
	for i, entry := range left {
		answer.Doses[i] = Dose{entry.ID, entry.Tag, entry.Value.quantity, entry.Value.orderedAt, entry.AdmittedAt}
	}
	return answer
}

// ExtraDoses returns a record for each of a patient's recent doses that no order's or removal's own shows.
func (s Service) ExtraDoses(ctx context.Context, grant once.Grant, hospital, patient string) (records []*Record, err error) {
	query, err := s.chartOf(grant, hospital, patient, once.DefaultWait)
	if err != nil {
		return nil, err
	}
	query.SoFar = true // An incident charts its dose at once, and an order that waits has none to add.
	entries, found, err := once.RecordsIn(ctx, s.Server, grant, chart, query)
	ids := []string{patient}
	if slices.ContainsFunc(found, func(r *once.Record[order]) bool { return r != nil && r.Request.patient != patient }) {
		subject, err := s.ReadSubject(ctx, grant, query)
		if err != nil {
			return nil, err
		}
		ids = append(ids, subject.Linked...)
	}
	shown, extras := map[string]bool{}, map[string]int{}
	for i, entry := range entries {
		if once.IsFact(entry.ID) {
			continue
		}
		if !shown[entry.ID] && showsDose(found[i], ids, entry) {
			shown[entry.ID] = true
			continue
		}
		extras[entry.ID]++
		records = append(records, &Record{State: Dispensed, Extra: extras[entry.ID], AdmittedAt: entry.AdmittedAt, Order: Order{
			Hospital: hospital, OrderID: entry.ID, Patient: patient, Drug: entry.Tag, Quantity: entry.Value.quantity, OrderedAt: entry.Value.orderedAt,
		}})
	}
	return records, err
}

// showsDose compares the orders too, since after a restore another may have taken the id.
func showsDose(r *once.Record[order], ids []string, entry once.Entry[dose]) bool {
	return r != nil && saysReleased(r.Reply(cabinet)) &&
		slices.Contains(ids, r.Request.patient) && r.Request.chartedDrug() == entry.Tag && r.Request.quantity == entry.Value.quantity
}

func (s Service) chartOf(grant once.Grant, hospital, patient string, wait time.Duration) (once.Query, error) {
	query := once.Query{Tenant: hospital, Key: patient, What: "doses", Wait: wait}
	if err := s.MayRead(grant, hospital); err != nil {
		return query, err
	}
	return query, once.CheckName("patient", patient)
}
