package replicad

import (
	"time"

	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/node/health"
	"larchfield.example/unidose/internal/node/stall"
)

// A statusReading is shared by all who asked before the loop got to it. So however
// many ask, the loop has one such event in its queue, and nobody's answer is older
// than their question.
type statusReading struct {
	// done is closed once the rest is set.
	done   chan struct{}
	status health.Status
}

// Status returns the replica's own view, which is zero if it has stopped.
func (n *Node) Status() health.Status {
	r := n.nextStatus()
	select {
	case <-r.done:
		return r.status
	case <-n.loop.Stopped():
		return health.Status{}
	}
}

// A standing is the core's status after a flush.
type standing struct {
	replica.Status
	at time.Time
}

const (
	// standingInterval is how often a status that has not changed is published again.
	standingInterval = 50 * time.Millisecond
	// stuckAfter is how old a status or a job must be to show that the loop or the engine is held up.
	stuckAfter = time.Second
)

func (n *Node) publishStanding(status replica.Status) {
	if !n.lentAt.IsZero() && time.Since(n.lentAt) > stuckAfter {
		n.standing.Store(nil)
		return
	}
	status.Applied = 0 // It changes at every turn.
	if last := n.standing.Load(); last == nil || last.Status != status || time.Since(last.at) > standingInterval {
		n.standing.Store(&standing{status, time.Now()})
	}
}

// Standing returns the replica's own view as of its last turn, less how far it has applied.
// It costs the loop nothing, so anyone may ask as often as they like.
func (n *Node) Standing() (replica.Status, error) {
	if last := n.standing.Load(); last != nil && time.Since(last.at) < stuckAfter {
		return last.Status, nil
	}
	return replica.Status{}, health.ErrStuck
}

// Traffic is what the doors count their answers with.
func (n *Node) Traffic() *health.TrafficMeter { return &n.traffic }

// Demand says how many tasks the replica is sent, and by whom.
func (n *Node) Demand() health.Demand {
	demand := n.traffic.Read(time.Now()).Demand()
	demand.Overloaded = n.overloaded.Load()
	return demand
}

// DiskAge returns how long ago the replica's disk was begun, restored or converted.
func (n *Node) DiskAge() time.Duration { return time.Since(n.labelledAt) }

// Stalls returns the node's account of its own delays.
func (n *Node) Stalls() *stall.Log { return n.loop.Stalls }

func (n *Node) nextStatus() *statusReading {
	for {
		if r := n.askedStatus.Load(); r != nil {
			return r
		}
		if r := (&statusReading{done: make(chan struct{})}); n.askedStatus.CompareAndSwap(nil, r) {
			n.loop.Post(func() {
				n.core.WithEngine(func() {
					n.askedStatus.Store(nil)
					r.status = health.ReadStatus(n.core)
					close(r.done)
				})
			})
			return r
		}
	}
}
