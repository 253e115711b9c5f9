// Package callee calls another replicated service that is built on once. A call is a task there, under
// an id that is made from the call's. So it may be sent to any replica, and can always be settled.
package callee

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/tidwall/gjson"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/sys/sleep"
	"larchfield.example/unidose/once/onceclient"
)

// A task that is under way is read again after a wait that grows from the one to the other.
const minPoll, maxPoll = 20 * time.Millisecond, 500 * time.Millisecond

var (
	errCancelled = errors.New("its task was cancelled, so it must be settled")
	errNoRecord  = errors.New("its task has taken effect, but has no record: see that service's incidents")
)

// Open returns once a replica has answered and has taken the token.
func (c *Callee) Open(ctx context.Context) (*app.System, error) {
	c.hold()
	if _, err := c.survey(ctx); err != nil {
		c.release()
		return nil, err
	}
	return &app.System{Perform: c.perform, Settle: c.settle, Store: c.name, Remembers: c.remembers, Close: c.release}, nil
}

// taskOf returns the task that a call is. Two deployments give their calls the same ids, so the caller's own is part of it.
func (c *Callee) taskOf(call string) (tenant, id string) {
	sum := sha256.Sum256([]byte(c.caller + " " + call))
	return callid.Tenant(call), hex.EncodeToString(sum[:20])
}

func (c *Callee) perform(ctx context.Context, call string, request []byte) ([]byte, error) {
	tenant, id := c.taskOf(call)
	record, err := onceclient.SubmitAs(ctx, c.route().Client, tenant, id, json.RawMessage(request), func(r *onceclient.Record) onceclient.State { return r.State })
	problem, refused := errors.AsType[*onceclient.Problem](err)
	switch {
	case refused && problem.Status == http.StatusUnprocessableEntity && problem.Cause == "": // The id is taken, by what may have been this call.
		return nil, err
	case refused:
		return nil, &Refusal{problem}
	case err != nil:
		return nil, err
	case record.State == onceclient.Failed && record.Reason == engine.ReasonCancelled:
		// A service that has forgotten the task takes its cancellation, and then fails its resend. Only a quiz can tell.
		return nil, errCancelled
	}
	return c.replyOf(ctx, tenant, id, record)
}

// Refusal is the error for a call that the service did not admit.
type Refusal struct{ *onceclient.Problem }

// Error leaves out the words of the service's own check, which may quote the request.
func (r *Refusal) Error() string {
	if r.Status == http.StatusBadRequest {
		return fmt.Sprintf("the service finds the request invalid (400, field %q), and the command try shows why", gjson.GetBytes(r.JSON, "field").Str)
	}
	return "the service refused the request: " + r.Problem.Error()
}

func (*Refusal) Unwrap() error { return app.ErrNotPerformed }

// settle waits for a task that has arrived, since a question follows any slow call. It cancels only one that has not.
// Its void may be of a task that the service has forgotten, which is for remembers to say.
func (c *Callee) settle(ctx context.Context, call string) ([]byte, error) {
	tenant, id := c.taskOf(call)
	for wait, tookEffect := minPoll, false; ; wait = min(wait*3/2, maxPoll) {
		client := c.route()
		record, err := client.Record(ctx, tenant, id)
		if problem, refused := errors.AsType[*onceclient.Problem](err); refused && problem.Status == http.StatusNotFound {
			if tookEffect {
				return nil, errNoRecord
			}
			cancellation, err := client.Cancel(ctx, tenant, id, "its caller is settling "+call)
			if tookEffect = errors.Is(err, onceclient.ErrTooLate); err != nil && !tookEffect {
				return nil, err
			}
			if cancellation.Unknown {
				return nil, app.ErrNotPerformed
			}
		} else if err != nil {
			return nil, err
		} else if record.State.Final() {
			return c.replyOf(ctx, tenant, id, record)
		}
		if err := sleep.OrCause(ctx, wait); err != nil {
			return nil, fmt.Errorf("its task, %s, has not ended: %w", id, err)
		}
	}
}

// name is the deployment's id. A restore keeps that, and is found out by remembers.
func (c *Callee) name(ctx context.Context) (string, error) { return c.survey(ctx) }

func (c *Callee) remembers(ctx context.Context, tenant string, since time.Time) (bool, error) {
	var memory struct {
		Since time.Time `json:"since"`
	}
	client := c.route()
	err := client.Do(ctx, http.MethodGet, "/v1/"+client.Words.Tenant+"s/"+url.PathEscape(tenant)+"/memory", nil, &memory)
	return err == nil && memory.Since.Before(since), err
}
