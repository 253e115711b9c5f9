package replicad

import (
	"larchfield.example/unidose/internal/core/replica"
)

// A statusReading is shared by all who asked before the loop got to it. So however
// many ask, the loop has one such event in its queue, and nobody's answer is older
// than their question.
type statusReading struct {
	// done is closed once the rest is set.
	done              chan struct{}
	status            replica.Status
	inFlight, inDoubt int
}

// Status returns the replica's own view, with its counts of tasks.
func (n *Node) Status() (status replica.Status, inFlight, inDoubt int) {
	r := n.nextStatus()
	select {
	case <-r.done:
		return r.status, r.inFlight, r.inDoubt
	case <-n.loop.Stopped():
		return replica.Status{}, 0, 0
	}
}

func (n *Node) nextStatus() *statusReading {
	for {
		if r := n.askedStatus.Load(); r != nil {
			return r
		}
		if r := (&statusReading{done: make(chan struct{})}); n.askedStatus.CompareAndSwap(nil, r) {
			n.loop.Post(func() {
				n.askedStatus.Store(nil)
				r.status, r.inFlight, r.inDoubt = n.core.Status(), n.core.Engine().InFlight(), n.core.Engine().InDoubt()
				close(r.done)
			})
			return r
		}
	}
}
