package onceclient

import (
	"context"
	"sync"
)

const (
	minTurns = 8
	maxTurns = 4096
)

// A queue is where one tenant's requests wait to be sent again after a 429.
//
// Were each to return after its Retry-After, a backlog of 100,000 would be 100,000
// attempts a second, and refusing them would leave the cell no time to clear it.
// So only a few have a turn at once: one more for each that gets through, and one
// fewer for each that is refused again.
type queue struct {
	mu sync.Mutex
	// taken counts the turns under way, and extra those allowed beyond minTurns.
	taken, extra int
	waiting      []chan struct{}
}

func (c *Client) queue(tenant string) *queue {
	q, _ := c.queues.LoadOrStore(tenant, &queue{})
	return q.(*queue)
}

// wait returns once the caller has a turn, or ctx has ended. Either way the caller
// must call the function returned, with how its attempt went.
func (q *queue) wait(ctx context.Context) (leave func(refused bool)) {
	turn := make(chan struct{})
	q.mu.Lock()
	q.waiting = append(q.waiting, turn)
	q.admit()
	q.mu.Unlock()
	select {
	case <-turn:
		return q.leave
	case <-ctx.Done():
		return func(bool) {
			go func() {
				<-turn
				q.leave(true)
			}()
		}
	}
}

func (q *queue) leave(refused bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.taken--
	if refused {
		q.extra = max(q.extra-1, 0)
	} else {
		q.extra = min(q.extra+1, maxTurns-minTurns)
	}
	q.admit()
}

func (q *queue) admit() {
	for len(q.waiting) > 0 && q.taken < minTurns+q.extra {
		close(q.waiting[0])
		q.waiting, q.taken = q.waiting[1:], q.taken+1
	}
}
