package service

import (
	"context"
	"encoding/json"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/pharmacy"
)

// Doubt is a call that may or may not have been performed.
type Doubt struct {
	Call   string `json:"call"`
	System string `json:"system"`
	pharmacy.Order
	Cell     string `json:"cell"`
	Position uint64 `json:"position"`
	// Lane tells reconcile which calls keep their order.
	Lane string `json:"lane,omitempty"`
	// Behind has the first few orders that wait for it.
	Behind []string `json:"behind"`
	// Stranded says that a history which the cell has forgotten may have made the call,
	// under this id or that of a later attempt.
	Stranded bool `json:"stranded,omitempty"`
	// ListedUS is when this list was made, by the leader's clock.
	ListedUS int64 `json:"listed_us"`
}

// Doubts lists this cell's calls in doubt at the grant's hospitals, oldest first.
// With a system named, it lists only that system's.
func (s Service) Doubts(ctx context.Context, grant access.Grant, system string) ([]Doubt, error) {
	if !grant.Has(access.Pharmacist) {
		return nil, ErrForbidden
	}
	var all []engine.Doubt
	var listedUS int64
	var doubts []Doubt
	// The tasks in doubt are in memory, so only the loop can list them.
	err := s.scan(ctx, grant, "", func(e *engine.Engine) { all, listedUS = e.Doubts(), e.StampUS() }, func(*engine.View) (err error) {
		doubts, err = decodeDoubts(all, grant, system, listedUS)
		return err
	})
	if err == nil {
		err = noteList(ctx, s, doubts, func(doubt Doubt) *wire.Event {
			return eventOf(grant, "doubt", doubt.Hospital, doubt.Patient, doubt.OrderID)
		})
	}
	if err != nil {
		return nil, err
	}
	return doubts, nil
}

func decodeDoubts(all []engine.Doubt, grant access.Grant, system string, listedUS int64) ([]Doubt, error) {
	doubts := []Doubt{}
	for _, doubt := range all {
		record, err := pharmacy.DecodeRecord(doubt.Record)
		if err != nil {
			return nil, err
		}
		if grant.Covers(record.Hospital) && (system == "" || system == doubt.System) {
			doubts = append(doubts, Doubt{doubt.Call, doubt.System, record.Order, record.Cell, record.Position, doubt.Lane, append([]string{}, doubt.Behind...), doubt.Stranded, listedUS})
		}
	}
	return doubts, nil
}

// Resolution is a person's word on one call in doubt. It has either the reply
// that the call got, or Void: the call never happened and never will.
type Resolution struct {
	Call  string          `json:"call"`
	Reply json.RawMessage `json:"reply,omitempty"`
	Void  bool            `json:"void,omitempty"`
	Why   string          `json:"why"`
}

// Resolve puts a resolution into the log, in the name of the grant.
func (s Service) Resolve(ctx context.Context, grant access.Grant, hospital, orderID string, r Resolution) error {
	if err := Allow(grant, access.Pharmacist, hospital); err != nil {
		return err
	}
	switch tenant, id, _ := engine.ParseCall(r.Call); {
	case tenant != hospital || id != orderID:
		return &pharmacy.FieldError{Field: "call", Problem: "is not a call of this order"}
	case r.Void == (len(r.Reply) > 0):
		return &pharmacy.FieldError{Field: "reply", Problem: "or void is required, and not both"}
	}
	if err := checkWhy(r.Why); err != nil {
		return err
	}
	resolve := &wire.Resolve{Reply: &wire.Reply{Call: r.Call, Body: r.Reply}, By: grant.Name, Why: r.Why}
	command := &wire.Command{Kind: &wire.Command_Resolve{Resolve: resolve}}
	return refusal(s.Replica.Do(ctx, &replica.Request{Tenant: hospital, Command: command}, DefaultWait))
}
