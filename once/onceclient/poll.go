package onceclient

import (
	"context"
	"time"
)

// A long outage can leave a million tasks deferred. If each had a backoff of its own, their
// resends would still crowd out new tasks. So a cell's deferred tasks take turns, which pass
// slowly while the answer is still "deferred", and at full speed once the tasks have ended.
const (
	maxPolls = 64
	pollGap  = 500 * time.Millisecond
)

// poll is round for a task that was deferred. A turn lasts for one round, since a cell may be away for good.
func (c *Client) poll(ctx context.Context, r request, rounds int) (last Attempt, done bool, err error) {
	if err := c.pause(ctx, pollGap); err != nil {
		return last, false, err
	}
	places := c.home(c.tenantOf(r.Path), rounds).polls
	select {
	case places <- struct{}{}:
	case <-ctx.Done():
		return last, false, ctx.Err()
	case <-c.closed.Done():
		return last, false, ErrClosed
	}
	if last, done, err = c.round(ctx, r, rounds); done && !last.defers() {
		<-places
	} else {
		time.AfterFunc(pollGap, func() { <-places })
	}
	return last, done, err
}
