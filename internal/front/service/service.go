// Package service is the one path by which every front door places and reads
// orders. It checks who is asking, and puts the question to the replica.
package service

import (
	"context"
	"errors"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/node/trail"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/pharmacy"
)

// Besides these, a method may return a *pharmacy.FieldError, an *ElsewhereError, a
// *HaltedError, a *DeclinedError, or access.ErrUnauthorized for a token that has just ended.
var (
	ErrForbidden   = errors.New("this token does not allow that")
	ErrNotFound    = errors.New("there is no such order")
	ErrTaken       = errors.New("order_id is taken by a different order")
	ErrTooOld      = errors.New("ordered_at is too long ago for a new order")
	ErrTooNew      = errors.New("ordered_at is too far ahead")
	ErrNotDue      = errors.New("the dose is not due yet; send the order when it is")
	ErrExpired     = errors.New("the time for this dose has passed")
	ErrNotInDoubt  = errors.New("that call is not in doubt")
	ErrNoIncident  = errors.New("that call has no incident in this cell")
	ErrOutOfStep   = errors.New("the move is not at the stage for that")
	ErrOverloaded  = errors.New("the cell, or this hospital's or this bin's share of it, is full; send it again")
	ErrUnavailable = errors.New("this replica cannot answer for its cell just now; send it again, to any replica")
)

// HaltedError is an ErrUnavailable that no other replica of the cell can help with.
type HaltedError struct{ Why string }

func (e *HaltedError) Error() string {
	if e.Why == engine.CallingRoll {
		return "the cell has just started, and is halted (" + e.Why + ") for a few seconds at most; send it again"
	}
	return "the cell is halted (" + e.Why + ") and needs its operator; send it again later"
}

func (e *HaltedError) Unwrap() error { return ErrUnavailable }

// DefaultWait is how long a client waits unless it says otherwise.
const DefaultWait = 10 * time.Second

// Replica is the running replica behind the service.
type Replica interface {
	// Do returns the request's answer, or after wait what is known by then.
	Do(ctx context.Context, request *replica.Request, wait time.Duration) replica.Answer
	// Trail returns what records the replica's reads and refusals.
	Trail() *trail.Recorder
}

// Service is safe for concurrent use.
type Service struct{ Replica Replica }

// Place admits an order, unless it was admitted before, and waits for it to end.
// After wait it returns the record as it stands.
func (s Service) Place(ctx context.Context, grant access.Grant, order pharmacy.Order, wait time.Duration) (*pharmacy.Record, error) {
	if err := Allow(grant, access.Ordering, order.Hospital); err != nil {
		return nil, err
	}
	admit, err := order.Admit()
	if err != nil {
		return nil, err
	}
	admit.By = grant.Name
	command := &wire.Command{Kind: &wire.Command_Admit{Admit: admit}}
	answer := hold(ctx, wait, func(wait time.Duration) replica.Answer {
		return s.Replica.Do(ctx, &replica.Request{Tenant: order.Hospital, Command: command}, wait)
	})
	if err := refusal(answer); err != nil {
		return nil, err
	}
	record, err := pharmacy.DecodeRecord(answer.Record)
	if err != nil {
		return nil, err
	}
	if record.PlacedBy != grant.Name { // A resend shows the record, as a read does.
		s.Replica.Trail().AddListed(eventOf(grant, "resend", record.Hospital, record.Patient, record.OrderID))
	}
	record.Created = answer.Created
	return record, nil
}

// Get returns an order's record, in any state.
func (s Service) Get(ctx context.Context, grant access.Grant, hospital, orderID string) (*pharmacy.Record, error) {
	record, _, err := s.find(ctx, grant, hospital, orderID)
	return record, err
}

// find returns a record both decoded and as the engine keeps it.
func (s Service) find(ctx context.Context, grant access.Grant, hospital, orderID string) (record *pharmacy.Record, encoded []byte, err error) {
	if err := errors.Join(Allow(grant, access.Reading, hospital), pharmacy.CheckName("order_id", orderID)); err != nil {
		return nil, nil, err
	}
	err = s.read(ctx, grant, hospital, DefaultWait, func(e *engine.Engine, _ uint64) bool {
		encoded = e.Record(hospital, orderID)
		return true
	})
	if err != nil {
		return nil, nil, err
	}
	if encoded == nil {
		return nil, nil, ErrNotFound
	}
	if record, err = pharmacy.DecodeRecord(encoded); err != nil {
		return nil, nil, err
	}
	if err := s.noteRead(ctx, eventOf(grant, "order", hospital, record.Patient, orderID)); err != nil {
		return nil, nil, err
	}
	return record, encoded, nil
}

// Doses returns a patient's recent doses, once the orders ahead have been heard.
func (s Service) Doses(ctx context.Context, grant access.Grant, hospital, patient string, wait time.Duration) (*pharmacy.Doses, error) {
	if err := errors.Join(Allow(grant, access.Reading, hospital), pharmacy.CheckName("patient", patient)); err != nil {
		return nil, err
	}
	var chart *pharmacy.Chart
	err := s.read(ctx, grant, hospital, wait, func(e *engine.Engine, position uint64) bool {
		chart = pharmacy.ReadChart(e, hospital, patient, position)
		return chart != nil
	})
	if err == nil {
		err = s.noteRead(ctx, eventOf(grant, "doses", hospital, patient, ""))
	}
	if err != nil {
		return nil, err
	}
	return chart.Doses()
}

// DoseRecords returns the record of each of a patient's recent doses.
func (s Service) DoseRecords(ctx context.Context, grant access.Grant, hospital, patient string) ([]*pharmacy.Record, error) {
	chart, err := s.Doses(ctx, grant, hospital, patient, DefaultWait)
	if err != nil || len(chart.Doses) == 0 {
		return nil, err
	}
	encoded, records := make([][]byte, len(chart.Doses)), make([]*pharmacy.Record, len(chart.Doses))
	running := func(e *engine.Engine) {
		for i, dose := range chart.Doses {
			encoded[i] = e.RunningRecord(hospital, dose.OrderID)
		}
	}
	err = s.scan(ctx, grant, hospital, running, func(view *engine.View) (err error) {
		for i, dose := range chart.Doses {
			if encoded[i] == nil {
				encoded[i] = view.Record(hospital, dose.OrderID)
			}
			if encoded[i] == nil {
				return ErrUnavailable // It has just outlived its retention.
			}
			if records[i], err = pharmacy.DecodeRecord(encoded[i]); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return records, nil
}

// Allow returns an error unless the grant has the role at that hospital.
func Allow(grant access.Grant, role access.Role, hospital string) error {
	if err := pharmacy.CheckName("hospital", hospital); err != nil {
		return err
	}
	if !grant.Has(role) || !grant.Covers(hospital) {
		return ErrForbidden
	}
	return nil
}

var refusals = map[engine.Refusal]error{
	engine.Malformed:  &pharmacy.FieldError{Field: "reply", Problem: "lacks a field that the order needs"},
	engine.Barred:     access.ErrUnauthorized,
	engine.Taken:      ErrTaken,
	engine.TooOld:     ErrTooOld,
	engine.TooNew:     ErrTooNew,
	engine.NotDue:     ErrNotDue,
	engine.Expired:    ErrExpired,
	engine.Overloaded: ErrOverloaded,
	engine.NotInDoubt: ErrNotInDoubt,
	engine.NoIncident: ErrNoIncident,
	engine.Moving:     ErrUnavailable,
	engine.OutOfStep:  ErrOutOfStep,
}

func refusal(answer replica.Answer) error {
	if answer.Unavailable {
		return ErrUnavailable
	}
	switch {
	case answer.Refusal == engine.Elsewhere:
		return &ElsewhereError{answer.Cell}
	case answer.Refusal == engine.Moving && answer.Cell != "":
		return &ArrivingError{answer.Cell}
	case answer.Refusal == engine.Halted:
		return &HaltedError{answer.Why}
	case answer.Refusal == engine.Declined:
		return &DeclinedError{answer.Why}
	}
	return refusals[answer.Refusal]
}
