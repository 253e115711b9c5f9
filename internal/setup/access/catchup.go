package access

import (
	"sync"
	"sync/atomic"
	"time"
)

// Any stranger can show a token that looks new. These bound what that costs: the log
// carries one empty proposal in each catchUpGap, and only maxCatchingUp requests wait.
const (
	catchUpGap    = 20 * time.Millisecond
	maxCatchingUp = 256
)

// catchUps shares each trip through the log among all who asked before it began.
type catchUps struct {
	waiting atomic.Int32

	mu        sync.Mutex
	beganAt   time.Time
	succeeded bool
}

func (c *catchUps) await(log Log) (caughtUp bool) {
	askedAt := time.Now()
	defer c.waiting.Add(-1)
	if c.waiting.Add(1) > maxCatchingUp {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.beganAt.After(askedAt) {
		time.Sleep(time.Until(c.beganAt.Add(catchUpGap)))
		c.beganAt = time.Now()
		c.succeeded = log.CatchUp()
	}
	return c.succeeded
}
