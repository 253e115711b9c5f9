package pace

import "time"

const (
	// A copy goes at no less than minCopyRate, in bytes a second. That is three times as fast as the busiest cell's state grows.
	minCopyRate, maxCopyRate = 64 << 20, 512 << 20
	// costMargin is too little for a task to notice, however quick its steps were.
	costMargin = 5 * time.Millisecond
)

// A Copy is the pace of a snapshot. It shares its sender's disk, link and processors with the tasks, and nobody knows what those can
// take. So it speeds up for as long as a task's step costs about as little as it ever has, and otherwise gives way.
type Copy struct {
	rate      int
	leastCost time.Duration
}

// NewCopy is told what a step costs before the copy begins.
func NewCopy(cost time.Duration) *Copy { return &Copy{minCopyRate, cost} }

// Rate is in bytes a second.
func (c *Copy) Rate() int { return c.rate }

// Adjust is told what a step now costs, a few times a second.
func (c *Copy) Adjust(cost time.Duration) {
	c.leastCost = min(cost, c.leastCost)
	if cost <= c.leastCost+c.leastCost/2+costMargin {
		c.rate = min(c.rate*3/2, maxCopyRate)
	} else {
		c.rate = max(c.rate*2/3, minCopyRate)
	}
}
