package onceclient

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"strconv"
)

// An EventQuery asks for one page of a tenant's events. Every field may be left out.
type EventQuery struct {
	// After is the Next of the page before. Without it, the page begins with the oldest event that is kept.
	After string
	// Limit is at most 1000, and by default 100.
	Limit int
	// Wait has a reader that has caught up wait for the next event, for up to 10 seconds.
	Wait bool
}

// An EventPage is oldest first. It is empty only if its reader has caught up, and always has a Next.
type EventPage[T any] struct {
	Events []T    `json:"events"`
	Next   string `json:"next"`
}

// EventsAs returns a page of a tenant's events. None is skipped, but a move or a restore may repeat one under the same id.
func EventsAs[T any](ctx context.Context, c *Client, tenant string, q EventQuery) (page EventPage[T], _ error) {
	query := url.Values{"after": {q.After}}
	if q.Limit != 0 {
		query.Set("limit", strconv.Itoa(q.Limit))
	}
	m, _ := c.newRequest(http.MethodGet, c.tenantsPath+url.PathEscape(tenant)+"/events?"+query.Encode(), nil) // Only a body can be wrong.
	if q.Wait {
		m.atOnce, m.grace = true, maxGrace
	}
	err := c.resend(ctx, request{message: m, repeatable: true}, &page)
	return page, err
}

// IsGone reports whether a cursor was refused because it can't be continued, as after a restore. Begin again with none.
func IsGone(err error) bool {
	problem, isProblem := errors.AsType[*Problem](err)
	return isProblem && problem.Status == http.StatusGone
}
