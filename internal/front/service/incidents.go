package service

import (
	"context"
	"encoding/json"
	"slices"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/pharmacy"
)

// Incidents lists this cell's open incidents at the grant's hospitals, oldest first, and
// if asked the closed ones too. It works while the cell is halted.
func (s Service) Incidents(ctx context.Context, grant access.Grant, closedToo bool) ([]pharmacy.Incident, error) {
	if !grant.Has(access.Pharmacist) {
		return nil, ErrForbidden
	}
	var cell string
	var all []*wire.Incident
	// Only the loop can list them, but as a scan that takes its turn.
	err := s.scanEvenHalted(ctx, grant, func(e *engine.Engine) { cell, all = e.Cell(), e.Incidents() }, func(*engine.View) error { return nil })
	if err != nil {
		return nil, err
	}
	incidents := []pharmacy.Incident{}
	for _, kept := range all {
		incident, err := pharmacy.DecodeIncident(cell, kept)
		if err != nil {
			return nil, err
		}
		if grant.Covers(incident.Hospital) && (closedToo || incident.Closed == nil) {
			incidents = append(incidents, incident)
		}
	}
	slices.SortStableFunc(incidents, func(a, b pharmacy.Incident) int { return a.At.Compare(b.At) })
	err = noteList(ctx, s, incidents, func(i pharmacy.Incident) *wire.Event {
		return eventOf(grant, "incident", i.Hospital, i.Patient, i.OrderID)
	})
	if err != nil {
		return nil, err
	}
	return incidents, nil
}

// Closure is a person's word that a call's incidents have been dealt with.
type Closure struct {
	Call string `json:"call"`
	Why  string `json:"why"`
}

// CloseIncidents puts a closure into the log, in the name of the grant.
func (s Service) CloseIncidents(ctx context.Context, grant access.Grant, c Closure) error {
	hospital, _, system := engine.ParseCall(c.Call)
	if system == "" {
		return &pharmacy.FieldError{Field: "call", Problem: "is not the id of a call"}
	}
	if err := Allow(grant, access.Pharmacist, hospital); err != nil {
		return err
	}
	if err := checkWhy(c.Why); err != nil {
		return err
	}
	command := &wire.Command{Kind: &wire.Command_Closure{Closure: &wire.Closure{Call: c.Call, By: grant.Name, Why: c.Why}}}
	return refusal(s.Replica.Do(ctx, &replica.Request{Tenant: hospital, Command: command}, DefaultWait))
}

// Evidence is all that an action log says of one call: a reply for each time that it
// was performed, and whether it was called void.
type Evidence struct {
	Call    string            `json:"call"`
	Replies []json.RawMessage `json:"replies,omitempty"`
	Void    bool              `json:"void,omitempty"`
}

// maxEvidenceReplyBytes keeps incidents small: a cell has all of its own in memory.
const maxEvidenceReplyBytes = 4 << 10

// Submit puts evidence into the log, in the name of the grant. The cell raises an
// incident if that contradicts what it believes.
func (s Service) Submit(ctx context.Context, grant access.Grant, hospital, orderID string, e Evidence) error {
	if err := Allow(grant, access.Pharmacist, hospital); err != nil {
		return err
	}
	if tenant, id, _ := engine.ParseCall(e.Call); tenant != hospital || id != orderID {
		return &pharmacy.FieldError{Field: "call", Problem: "is not a call of this order"}
	}
	unfit := func(reply json.RawMessage) bool { return len(reply) > maxEvidenceReplyBytes || reply[0] != '{' }
	if len(e.Replies) == 0 && !e.Void || len(e.Replies) > engine.MaxEvidenceReplies || slices.ContainsFunc(e.Replies, unfit) {
		return &pharmacy.FieldError{Field: "replies", Problem: "must be up to 16 objects of up to 4 KiB, and at least one unless void is given"}
	}
	evidence := &wire.Evidence{Call: e.Call, Void: e.Void, By: grant.Name}
	for _, reply := range e.Replies {
		evidence.Replies = append(evidence.Replies, reply)
	}
	command := &wire.Command{Kind: &wire.Command_Evidence{Evidence: evidence}}
	return refusal(s.Replica.Do(ctx, &replica.Request{Tenant: hospital, Command: command}, DefaultWait))
}
