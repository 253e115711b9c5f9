package service

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/record"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/once/strictjson"
)

// Incidents lists this cell's open incidents at the grant's tenants, oldest first, and
// if asked the closed ones too. It works while the cell is halted.
func (s Service) Incidents(ctx context.Context, grant access.Grant, closedToo bool) ([]json.RawMessage, error) {
	if !grant.Has(access.Resolving) {
		return nil, ErrForbidden
	}
	// Only the loop can list them, but as a scan that takes its turn.
	return s.readIncidents(ctx, grant, replica.Request{EvenHalted: true}, func(e *engine.Engine) []*wire.Incident {
		return slices.DeleteFunc(e.Incidents(), func(kept *wire.Incident) bool { return !closedToo && kept.Closed != nil })
	})
}

// IncidentsOf lists one task's incidents, open and closed, oldest first. It is for whoever may
// read the task's record, since they say what is wrong with that.
func (s Service) IncidentsOf(ctx context.Context, grant access.Grant, tenant, id string) ([]json.RawMessage, error) {
	if err := s.allowTask(grant, access.Reading, tenant, id); err != nil {
		return nil, err
	}
	return s.incidentsOf(ctx, grant, tenant, id)
}

func (s Service) incidentsOf(ctx context.Context, grant access.Grant, tenant, id string) ([]json.RawMessage, error) {
	if err := s.read(ctx, grant, tenant, DefaultWait, always(func(*engine.Engine) {})); err != nil {
		return nil, err
	}
	return s.readIncidents(ctx, grant, replica.Request{Tenant: tenant, Fetch: true}, func(e *engine.Engine) []*wire.Incident { return e.IncidentsOf(tenant, id) })
}

func (s Service) readIncidents(ctx context.Context, grant access.Grant, request replica.Request, list func(*engine.Engine) []*wire.Incident) (incidents []json.RawMessage, _ error) {
	var cell string
	var all []*wire.Incident
	var events []*wire.Event
	err := s.scanAs(ctx, grant, request, func(e *engine.Engine) { cell, all = e.Cell(), list(e) }, func(*engine.View) (_ int, err error) {
		incidents, events, err = s.showIncidents(grant, cell, all)
		return sizeOf(incidents), err
	})
	if err == nil {
		err = s.noteList(ctx, events)
	}
	if err != nil {
		return nil, err
	}
	return incidents, nil
}

func (s Service) showIncidents(grant access.Grant, cell string, all []*wire.Incident) (_ []json.RawMessage, events []*wire.Event, _ error) {
	incidents := []json.RawMessage{}
	for _, kept := range slices.SortedStableFunc(slices.Values(all), func(a, b *wire.Incident) int { return cmp.Compare(a.AtMs, b.AtMs) }) {
		tenant, id, _ := callid.Parse(kept.Call)
		if !grant.Covers(tenant) {
			continue
		}
		shown, err := record.ShowIncident(s.App, cell, kept)
		if err != nil {
			return nil, nil, err
		}
		incidents, events = append(incidents, shown), append(events, eventOf(grant, "incident", tenant, s.App.Subject(kept.Request), id))
	}
	return incidents, events, nil
}

// Closure is a person's word that a call's incidents have been dealt with.
type Closure struct {
	Call string `json:"call"`
	Why  string `json:"why"`
}

// CloseIncidents puts a closure into the log, in the name of the grant. It returns ErrAlreadyClosed
// if a different closure has left nothing open.
func (s Service) CloseIncidents(ctx context.Context, grant access.Grant, c Closure) error {
	tenant, _, system := callid.Parse(c.Call)
	if system == "" {
		return s.badField("call", "is not the id of a call")
	}
	if err := s.Allow(grant, access.Resolving, tenant); err != nil {
		return err
	}
	if err := s.checkWhy(c.Why); err != nil {
		return err
	}
	command := &wire.Command{Kind: &wire.Command_Closure{Closure: &wire.Closure{Call: c.Call, By: grant.Name, Why: c.Why}}}
	return s.refusal(s.Replica.Do(ctx, &replica.Request{Tenant: tenant, Command: command}, DefaultWait))
}

// Evidence is all that an action log says of one call: a reply for each time that it
// was performed, and whether it was called void.
type Evidence struct {
	Call    string            `json:"call"`
	Replies []json.RawMessage `json:"replies,omitempty"`
	Void    bool              `json:"void,omitempty"`
	// Instance names the instance whose log it is.
	Instance string `json:"instance,omitempty"`
	// Request and AtUS are those of the first performance. They matter if no record explains it.
	Request json.RawMessage `json:"request,omitempty"`
	AtUS    int64           `json:"at_us,omitempty"`
	// LastAtUS is the time of the last performance, if there were several. Repeats count from then.
	LastAtUS int64 `json:"last_at_us,omitempty"`
}

// maxEvidenceReplyBytes keeps incidents small: a cell has all of its own in memory.
const maxEvidenceReplyBytes = 4 << 10

// SubmitEvidence puts evidence into the log, in the name of the grant. The cell raises an
// incident if that contradicts what it believes.
func (s Service) SubmitEvidence(ctx context.Context, grant access.Grant, tenant, id string, e Evidence) error {
	if err := s.Allow(grant, access.Resolving, tenant); err != nil {
		return err
	}
	if !isCallOf(e.Call, tenant, id) {
		return s.badField("call", "is not a call of this {task}")
	}
	if err := checkInstance(e.Instance); err != nil {
		return err
	}
	unfit := func(reply json.RawMessage) bool {
		return len(reply) > maxEvidenceReplyBytes || reply[0] != '{' || strictjson.Check(reply) != nil
	}
	if len(e.Replies) == 0 && !e.Void || len(e.Replies) > engine.MaxEvidenceReplies || slices.ContainsFunc(e.Replies, unfit) {
		return s.badField("replies", "must be up to 16 objects of up to 4 KiB, and at least one unless void is given")
	}
	evidence := &wire.Evidence{Call: e.Call, Instance: e.Instance, Void: e.Void, Request: e.Request, AtUs: e.AtUS, LastAtUs: e.LastAtUS, By: grant.Name}
	for _, reply := range e.Replies {
		evidence.Replies = append(evidence.Replies, reply)
	}
	command := &wire.Command{Kind: &wire.Command_Evidence{Evidence: evidence}}
	return s.refusal(s.Replica.Do(ctx, &replica.Request{Tenant: tenant, Command: command}, DefaultWait))
}
