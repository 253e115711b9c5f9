package onceclient

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"
)

// State is how far a task has come.
type State string

// A task is Pending or InDoubt until it reaches another state, which never changes. That
// is Rejected, Failed or the application's word for a success, by default "done".
const (
	Pending  State = "pending"
	InDoubt  State = "in_doubt"
	Rejected State = "rejected"
	Failed   State = "failed"
)

// Final reports whether the state will never change.
func (s State) Final() bool { return s != "" && s != Pending && s != InDoubt }

// Record says what became of a task.
type Record struct {
	Cell string `json:"cell"`
	// Admission counts the tasks that the cell has admitted.
	Admission uint64 `json:"admission"`
	// Position is the place in the serial order. It may be zero until the task has ended.
	Position uint64 `json:"position,omitempty"`
	// Moves counts the tenant's moves between cells before this task. Its tasks are in
	// serial order by this, and then by Position.
	Moves uint64 `json:"moves,omitempty"`
	// AdmittedAt is the cell's time when it admitted the request.
	AdmittedAt time.Time `json:"admitted_at"`
	State      State     `json:"state"`
	Reason     string    `json:"reason,omitempty"`
	// Deferred is set while the task waits only to make calls to a system that is away.
	Deferred string `json:"deferred,omitempty"`
	// PlacedBy is the name of the token that first sent the request.
	PlacedBy string `json:"placed_by,omitempty"`
	// Replies holds, by the call's name, each reply as the outside system gave it.
	Replies map[string]json.RawMessage `json:"replies"`
	// Resolutions holds what people said of this task's calls in doubt.
	Resolutions []Resolved `json:"resolutions,omitempty"`
	// Cancellation is there if the task has failed with the reason "cancelled".
	Cancellation *Cancellation `json:"cancellation,omitempty"`
	// Overrides and Override are there in an override. The first is the id of the rejected task.
	Overrides string    `json:"overrides,omitempty"`
	Override  *Override `json:"override,omitempty"`
	// JSON is the whole record, with the members of the request and the rules' notes.
	JSON json.RawMessage `json:"-"`
	// Incidents counts the task's. Unless it is zero the record may be wrong: see [Client.IncidentsOf].
	// It comes beside the record, and not in a list or an export.
	Incidents int `json:"-"`
	// OverriddenBy comes in the same way. It is the id of a rejected task's last override, which may have taken effect.
	OverriddenBy string `json:"-"`
}

// SetIncidents is called by the client. An application's own type for its records may have this method too.
func (r *Record) SetIncidents(count int) { r.Incidents = count }

// SetOverriddenBy is like SetIncidents.
func (r *Record) SetOverriddenBy(id string) { r.OverriddenBy = id }

// Task is an admitted request and what became of it.
type Task[R any] struct {
	Record
	Request R
}

// UnmarshalJSON decodes both parts from one record.
func (t *Task[R]) UnmarshalJSON(record []byte) error {
	return errors.Join(t.Record.UnmarshalJSON(record), json.Unmarshal(record, &t.Request))
}

// Submit sends a request, again and again if need be, and returns its task once that is
// final. The tenant and the id name the task, so to send it again keep them and the
// request the same.
//
// A *Problem means that no attempt of this call was admitted, or will be. After any other error
// its fate is unknown: submit the same request again.
func Submit[R any](ctx context.Context, c *Client, tenant, id string, request R) (Task[R], error) {
	return SubmitAs(ctx, c, tenant, id, &request, func(task *Task[R]) State { return task.State })
}

// progress is what the answers so far have shown of a task.
type progress struct {
	admitted bool
	// mayBeAdmitted says that some attempt had no answer, or one that left its fate open.
	mayBeAdmitted bool
	// deferred says that the latest answer was a 202 that says to stay away.
	deferred bool
	// fedRound is the last of a Feed's tries, until its ending has been acted on.
	fedRound *round
	tries    retry
}

// doubtFate does nothing for a request that submits no task.
func (p *progress) doubtFate() {
	if p != nil {
		p.mayBeAdmitted = true
	}
}

func (p *progress) takeFedRound() (last *round) {
	if p != nil {
		last, p.fedRound = p.fedRound, nil
	}
	return last
}

// isDenial reports whether the status refuses the token. That says nothing of what earlier attempts did.
func isDenial(status int) bool {
	return status == http.StatusUnauthorized || status == http.StatusForbidden
}

// SubmitAs is Submit for an application that has a type of its own for its records.
func SubmitAs[T any](ctx context.Context, c *Client, tenant, id string, body any, stateOf func(*T) State) (none T, _ error) {
	put, err := c.newRequest(http.MethodPut, c.taskPath(tenant, id), body)
	if err != nil {
		return none, err
	}
	put.line = c.lineFor(tenant, id, put.Body)
	return submitUntilFinal(ctx, c, put, new(progress), stateOf)
}

func submitUntilFinal[T any](ctx context.Context, c *Client, put message, known *progress, stateOf func(*T) State) (none T, _ error) {
	for ; ; known.admitted = true {
		began := time.Now()
		var record T
		err := c.resend(ctx, request{message: put, repeatable: true, task: known}, &record)
		if problem, refused := errors.AsType[*Problem](err); refused {
			switch {
			case decodeMember(problem.JSON, c.options.Words.Task, &record) == nil && stateOf(&record) == Failed:
				setIncidents(&record, problem.incidents)
				return record, nil
			case known.admitted:
				return none, fmt.Errorf("the %s was admitted, but asking for its end was refused: %v", c.options.Words.Task, err)
			case known.mayBeAdmitted && !problem.bindsEveryAttempt():
				return none, fmt.Errorf("the %s's fate is unknown: its resend was refused, but an earlier attempt may have been admitted, or may yet be: %v", c.options.Words.Task, err)
			}
		}
		if err != nil {
			return none, err
		}
		if stateOf(&record).Final() {
			return record, nil
		}
		// A replica that is shutting down may answer "pending" without waiting.
		if err := c.pause(ctx, minBackoff-time.Since(began)); err != nil {
			return none, fmt.Errorf("the %s is still %s: %w", c.options.Words.Task, stateOf(&record), err)
		}
	}
}

// Get returns a task in any state. An unknown one is a *Problem with status 404.
func Get[R any](ctx context.Context, c *Client, tenant, id string) (Task[R], error) {
	return GetAs[Task[R]](ctx, c, tenant, id)
}

// GetAs is Get for an application that has a type of its own for its records.
func GetAs[T any](ctx context.Context, c *Client, tenant, id string) (T, error) {
	var record T
	err := c.Do(ctx, http.MethodGet, c.taskPath(tenant, id), nil, &record)
	return record, err
}

// Record is Get for a caller that does not know the type of the request.
func (c *Client) Record(ctx context.Context, tenant, id string) (Record, error) {
	return GetAs[Record](ctx, c, tenant, id)
}

func (c *Client) taskPath(tenant, id string) string {
	return c.tenantsPath + url.PathEscape(tenant) + c.tasksPath + url.PathEscape(id)
}
