// Package pace batches by load. It spaces a sender's messages by a share of the
// time that they take to commit: what gathers meanwhile goes in the next.
//
// A message costs far more than what it carries. But a fixed gap would be too
// long on one machine, too short across zones, and wrong when a cell is busy.
package pace

import "time"

const (
	// While commits are quicker than easyLatency, messages are no burden to anyone,
	// and a gap would only add to the wait.
	easyLatency = 2 * time.Millisecond
	// maxLatency keeps an outage from slowing what follows it.
	maxLatency = 16 * time.Millisecond
)

// Pacer needs no timer. It only holds back a sender that is owed an answer, and
// the answer wakes it. The zero value holds nothing back.
type Pacer struct{ latency, sentAt time.Duration }

// Committed takes the time that one message took.
func (p *Pacer) Committed(latency time.Duration) {
	p.latency += (min(latency, maxLatency) - p.latency) / 16
}

// Holds reports whether to wait, for about inFlight messages to be under way.
func (p *Pacer) Holds(now time.Duration, inFlight int) bool {
	// Pacing sets in gradually, and is complete at twice easyLatency.
	return now < p.sentAt+min(p.latency, 2*(p.latency-easyLatency))/time.Duration(inFlight)
}

// Sent notes a message.
func (p *Pacer) Sent(now time.Duration) { p.sentAt = now }
