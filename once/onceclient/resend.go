package onceclient

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"time"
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
	tries, err := c.beginRetry(ctx, r, tenant)
	if err != nil {
		return err
	}
	for {
		round := c.round
		if r.task != nil && r.task.deferred {
			round = c.poll
		}
		last, done, err := round(ctx, r, tries.rounds)
		if err != nil {
			return err
		}
		if done {
			if tries.noteAnswer(); r.task != nil {
				r.task.deferred = last.defers()
			}
			r.census.note(r.cell, last)
			return last.decode(out)
		}
		wait, ration := tries.noteRefusal(c, &r, tenant, &last)
		if err = c.pause(ctx, wait); err == nil && ration != nil {
			err = ration.wait(ctx, c.closed, r.lineOf(tenant), tries.place)
		}
		if err != nil {
			return last.after(err)
		}
	}
}

// beginRetry returns once the request may have its first round, or goes on from where a Feed has got to.
func (c *Client) beginRetry(ctx context.Context, r request, tenant string) (retry, error) {
	if r.task != nil && r.task.fedRound != nil {
		return r.task.tries, nil
	}
	tries := newRetry(newTicket())
	if ration := tries.heldBackBy(c, &r, tenant); ration != nil {
		if err := ration.wait(ctx, c.closed, r.lineOf(tenant), tries.place); err != nil {
			return tries, observed(ctx, tries.unsent(err)).Err
		}
	}
	return tries, nil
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
