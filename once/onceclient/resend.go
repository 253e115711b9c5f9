package onceclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"
)

const (
	minBackoff = 10 * time.Millisecond
	maxBackoff = time.Second
)

// ErrClosed ends the requests of a client that was closed.
var ErrClosed = errors.New("client: closed")

// Do calls any JSON route. It sends in, unless nil, stores a 2xx answer in out,
// unless nil, and returns any other answer as a *Problem. A path that names a
// tenant goes to that tenant's cell, and any other to the first cell.
//
// Until ctx ends, Do resends after no answer, a 429 or a 5xx. A POST or PATCH
// may not be safe to repeat, so it is resent only after a redirect.
func (c *Client) Do(ctx context.Context, method, path string, in, out any) error {
	r, err := c.newRequest(method, path, in)
	if err != nil {
		return err
	}
	return c.resend(ctx, request{message: r, repeatable: method != http.MethodPost && method != http.MethodPatch}, out)
}

// A request says where it may be sent, and how often.
type request struct {
	message
	repeatable bool
	// cell is nil where the path decides.
	cell *cell
	// task is nil unless the request submits one.
	task *progress
	// census is nil unless the request goes to every cell.
	census *census
}

func (c *Client) resend(ctx context.Context, r request, out any) error {
	tenant := c.tenantOf(r.Path)
	// paid is the budget that its latest turn was taken from, if any. A turn lasts through a brief outage, which
	// says nothing of how much the cell can take.
	place, paid, err := c.takeTicket(ctx, r, tenant)
	if err != nil {
		return err
	}
	for rounds, backoff := 0, minBackoff; ; rounds, backoff = rounds+1, min(backoff*3/2, maxBackoff) {
		round := c.round
		if r.task != nil && r.task.deferred {
			round = c.poll
		}
		last, done, err := round(ctx, r, rounds)
		if err != nil {
			return err
		}
		if done {
			if paid != nil { // It earns back itself and one more, so a backlog clears ever faster.
				paid.earn(2 * answersPerExtra)
			}
			if r.task != nil {
				r.task.deferred = last.defers()
			}
			r.census.note(r.cell, last)
			return last.decode(out)
		}
		r.allowFor(&last)
		home := cmp.Or(r.cell, c.home(tenant, 0))
		wait, overloaded, ration := backoff, last.HTTP == http.StatusTooManyRequests, home.budgetAfter(last)
		if overloaded {
			wait = last.retryAfter()
		} else if backoff == maxBackoff && r.cell == nil && tenant != "" {
			c.doubt(home)
		}
		if paid == &home.budget && ration != paid { // The cell had room, so the turn was not wasted on it.
			paid.earn(answersPerExtra)
		}
		// The random part keeps those who were refused together from returning together.
		err = c.pause(ctx, wait+rand.N(wait/2))
		// An outage that has lasted builds a backlog just as an overload does.
		if err == nil && (overloaded || backoff == maxBackoff) {
			paid, err = ration, ration.wait(ctx, c.closed, r.lineOf(tenant), place)
		}
		if err != nil {
			return last.after(err)
		}
	}
}

// takeTicket keeps a new task from passing those of its tenant that are overdue. It returns the budget
// that the task had a turn from, if it had to wait.
func (c *Client) takeTicket(ctx context.Context, r request, tenant string) (ticket, *budget, error) {
	if r.task != nil && r.task.firstRound != nil {
		return r.task.ticket, nil, nil
	}
	place, ration := newTicket(), &c.home(tenant, 0).budget
	if r.task == nil || r.task.admitted || !ration.holdsBack(tenant) {
		return place, nil, nil
	}
	if err := ration.wait(ctx, c.closed, line{tenant: tenant}, place); err != nil {
		err = fmt.Errorf("%w (it waited behind earlier requests, and was not sent)", err)
		return place, nil, observed(ctx, Attempt{Start: place.issued, Err: err}).Err
	}
	return place, ration, nil
}

// DoInCell is Do for the cell of the replica at that URL, whatever the path. The
// request must be safe to repeat.
func (c *Client) DoInCell(ctx context.Context, replicaURL, method, path string, in, out any) error {
	r, err := c.newRequest(method, path, in)
	if err != nil {
		return err
	}
	member, err := c.replicaAt(replicaURL)
	if err != nil {
		return err
	}
	return c.resend(ctx, request{message: r, repeatable: true, cell: member.cell}, out)
}

// DoAt is Do for one replica, named by its URL. It makes a single attempt.
func (c *Client) DoAt(ctx context.Context, replicaURL, method, path string, in, out any) error {
	r, err := c.newRequest(method, path, in)
	if err != nil {
		return err
	}
	to, err := c.replicaAt(replicaURL)
	if err != nil {
		return err
	}
	c.connect(to.cell)
	to.warm(ctx)
	conn, err := to.open()
	if err != nil {
		return observed(ctx, Attempt{Start: time.Now(), Err: err}).Err
	}
	attempt := observed(ctx, conn.exchange(ctx, r))
	return attempt.decode(out)
}

func (c *Client) tenantOf(path string) string {
	rest, found := strings.CutPrefix(path, c.tenantsPath)
	if !found {
		return ""
	}
	tenant, _, _ := strings.Cut(rest, "/")
	return tenant
}

func (c *Client) pause(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return ctx.Err()
	case <-ctx.Done():
		return ctx.Err()
	case <-c.closed.Done():
		return ErrClosed
	}
}
