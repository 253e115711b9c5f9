package onceclient

import "time"

// An overloaded replica stops reading a connection whose requests it keeps refusing, so even pings go unanswered.
// To hang up would send all of that connection's requests again, at once and to replicas that are as busy, until
// nothing got through. So for a while after a cell has said that it is overloaded, its silences are borne for longer.
const (
	overloadPatience = 16
	overloadMemory   = 30 * time.Second
)

// noteOverload is told of each answer.
func (c *cell) noteOverload(last Attempt) {
	if last.metOverload() {
		c.overloadedAt.Store(new(last.End))
	}
}

func (c *cell) overloadedWithin(past time.Duration) bool {
	at := c.overloadedAt.Load()
	return at != nil && time.Since(*at) < past
}

// patience is the ticks of silence that end a connection to the cell.
func (c *cell) patience() int {
	if c.overloadedWithin(overloadMemory) {
		return overloadPatience * ticksToSilence
	}
	return ticksToSilence
}
