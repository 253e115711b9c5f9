package onceclient

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// Incident is proof that an outside system did other than a task's record says.
type Incident struct {
	ID     string    `json:"id"`
	Kind   string    `json:"kind"`
	Call   string    `json:"call"`
	System string    `json:"system"`
	Cell   string    `json:"cell"`
	At     time.Time `json:"at"`
	// Instance is the one of that system which the call went to, unless that has no name.
	Instance string `json:"instance,omitempty"`
	// Believed is the reply that the task went by, and Truth the one that the system
	// gave. Each is empty if it is that the call never happened.
	Believed json.RawMessage `json:"believed,omitempty"`
	Truth    json.RawMessage `json:"truth,omitempty"`
	// Sent and Logged are the call's request as the record shows it and as an action log does, if they differ.
	Sent   json.RawMessage `json:"sent,omitempty"`
	Logged json.RawMessage `json:"logged,omitempty"`
	// Taken says that the proof came in time, and the task went by the true reply.
	Taken bool `json:"taken"`
	// Resolved is the person whose resolution was contradicted.
	Resolved *Signature `json:"resolved,omitempty"`
	// Either a shim brought the proof, or a person with an action log.
	Shim     string     `json:"shim,omitempty"`
	Reporter string     `json:"reporter,omitempty"`
	Closed   *Signature `json:"closed,omitempty"`
	// JSON is the whole incident as the cell listed it, with the members of its request.
	JSON json.RawMessage `json:"-"`
}

// Signature says who did something, why and when.
type Signature struct {
	By  string    `json:"by"`
	Why string    `json:"why"`
	At  time.Time `json:"at"`
}

// Incidents lists the open incidents of every cell, oldest first, and if asked the
// closed ones too. One that two cells hold, after a move, is listed once. If only some
// cells answer, it returns their incidents and an *UnreachedError.
func (c *Client) Incidents(ctx context.Context, closedToo bool) ([]Incident, error) {
	all, err := gather[Incident](ctx, c, fmt.Sprint("/v1/incidents?closed=", closedToo))
	slices.SortStableFunc(all, func(a, b Incident) int { return a.At.Compare(b.At) })
	var incidents []Incident
	places := map[string]int{}
	for _, incident := range all {
		if i, listed := places[incident.ID]; !listed {
			places[incident.ID], incidents = len(incidents), append(incidents, incident)
		} else if incident.Closed == nil && incidents[i].Closed != nil {
			incidents[i] = incident
		}
	}
	return incidents, err
}

// IncidentsOf lists one task's incidents, open and closed, oldest first. A final record never
// changes, so only these say what has since been learned. The role that reads records may ask.
func (c *Client) IncidentsOf(ctx context.Context, tenant, id string) (incidents []Incident, err error) {
	err = c.Do(ctx, http.MethodGet, c.taskPath(tenant, id)+"/incidents", nil, &incidents)
	return incidents, err
}

var (
	// ErrNoIncident means that no cell has an incident of that call.
	ErrNoIncident = errors.New("that call has no incident")
	// ErrAlreadyClosed means that a closure was not kept, because a different one came first. The
	// error that wraps it says whose.
	ErrAlreadyClosed = errors.New("the incident is closed already")
)

type closedError struct{ detail string }

func (e closedError) Error() string { return e.detail }

func (e closedError) Unwrap() error { return ErrAlreadyClosed }

// CloseIncidents closes a call's incidents, in every cell that has any, in the name of
// the client's token. It is safe to repeat. If they were all closed already, by another token
// or in other words, it returns ErrAlreadyClosed.
func (c *Client) CloseIncidents(ctx context.Context, call, why string) error {
	post, err := c.newRequest(http.MethodPost, "/v1/incidents/closures", map[string]string{"call": call, "why": why})
	if err != nil {
		return err
	}
	unknown := c.inEveryCell(ctx, post, func(r request, cells []*cell) { err = c.closeIn(ctx, r, cells) })
	return cmp.Or(unknown, err)
}

// closeIn succeeds if some cell has kept the closure, and no other can still have the incident open.
func (c *Client) closeIn(ctx context.Context, r request, cells []*cell) error {
	var kept atomic.Bool
	var closed atomic.Pointer[Problem]
	var closing errgroup.Group
	for _, cell := range cells {
		closing.Go(func() error {
			err := c.resend(ctx, r.in(cell), nil)
			problem, refused := errors.AsType[*Problem](err)
			if !refused || problem.Status != http.StatusConflict {
				kept.Store(true)
				return err
			}
			if problem.Cause == "already_closed" {
				closed.Store(problem)
			}
			return nil
		})
	}
	if err := closing.Wait(); err != nil || kept.Load() {
		return err
	}
	if problem := closed.Load(); problem != nil {
		return closedError{problem.Detail}
	}
	return ErrNoIncident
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

// SubmitEvidence shows evidence to the cell of that task, which raises an incident if it
// believed otherwise. It is safe to repeat.
func (c *Client) SubmitEvidence(ctx context.Context, tenant, id string, evidence Evidence) error {
	r, err := c.newRequest(http.MethodPost, c.taskPath(tenant, id)+"/evidence", &evidence)
	if err != nil {
		return err
	}
	return c.resend(ctx, request{message: r, repeatable: true}, nil)
}
