package onceclient

import (
	"context"
	"sync"
	"time"
)

// A long outage can leave a million tasks deferred. If each had a backoff of its own, their
// resends would still crowd out new tasks. So a cell's deferred tasks take turns, which pass
// slowly while the answer is still "deferred", and at full speed once the tasks have ended.
const (
	minPolls, maxPolls = 64, 2048
	pollGap            = 500 * time.Millisecond
)

// polls has a place for each deferred task that is being asked after. A busy cell takes long over each answer, so
// minPolls at a time would learn of few ends. Each task that is found to have ended therefore opens another place,
// and each that is still deferred closes one.
type polls struct {
	// places has a value for each that is taken or closed.
	places chan struct{}
	mu     sync.Mutex
	closed int
}

func newPolls() *polls {
	p := &polls{places: make(chan struct{}, maxPolls), closed: maxPolls - minPolls}
	for range p.closed {
		p.places <- struct{}{}
	}
	return p
}

// leave gives back a place, and opens one more or one fewer if it can.
func (p *polls) leave(change int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	closed := min(max(p.closed-change, 0), maxPolls-minPolls)
	for range 1 + p.closed - closed {
		<-p.places
	}
	p.closed = closed
}

// poll is round for a task that was deferred. A turn lasts for one round, since a cell may be away for good.
func (c *Client) poll(ctx context.Context, r request, rounds int) (last Attempt, done bool, err error) {
	if err := c.pause(ctx, pollGap); err != nil {
		return last, false, err
	}
	polls := c.home(c.tenantOf(r.Path), rounds).polls
	select {
	case polls.places <- struct{}{}:
	case <-ctx.Done():
		return last, false, ctx.Err()
	case <-c.closed.Done():
		return last, false, ErrClosed
	}
	switch last, done, err = c.round(ctx, r, rounds); {
	case !done:
		time.AfterFunc(pollGap, func() { polls.leave(0) })
	case last.defers():
		time.AfterFunc(pollGap, func() { polls.leave(-1) })
	default:
		polls.leave(+1)
	}
	return last, done, err
}
