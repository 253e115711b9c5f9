package replica

import (
	"time"

	"larchfield.example/unidose/internal/core/fair"
)

const (
	// maxUnapplied bounds the requests that wait for their entry, and is enough to ride out
	// an election. If the queue stays above longQueue for longer than an election, the cell
	// has more than it can do. The bound then drops to maxStanding, which keeps the wait
	// short for those that are let in.
	maxUnapplied = 4096
	maxStanding  = 512
	longQueue    = 128
	// An overload is over once nothing has been refused for overloadMemory. A queue
	// that is short for a moment proves nothing: that is what the refusals are for.
	overloadMemory = time.Second
)

// queue returns the share that a request counts against on its way into the log. There
// are three, so that one kind of request can't get another refused. Resolutions and acts
// are how a person mends a cell that is full, so they are counted apart from new tasks.
// The trail's batches go with them, because reads stop without the trail. Reads have the
// third.
func (c *clients) queue(request *Request) *fair.Share {
	switch command := request.Command; {
	case command.GetResolve() != nil || command.GetAct() != nil || command.GetEvidence() != nil || command.GetClosure() != nil,
		command.GetEvents() != nil:
		return &c.resolving
	case request.Read != nil:
		return &c.unread
	}
	return &c.unapplied
}

func (r *Replica) hasRoom(request *Request) bool {
	c := &r.clients
	if queue := c.queue(request); queue != &c.unapplied {
		return queue.Room(request.Share(), maxUnapplied)
	}
	if limit := r.unappliedLimit(); !c.unapplied.Room(request.Tenant, limit) {
		// One tenant that has used up its share starts no overload. The lower limit
		// would then refuse all the others, for a queue that is none of theirs.
		if limit == maxStanding || c.unapplied.Total() > maxUnapplied*3/4 {
			c.overloadedUntil = r.now + overloadMemory
		}
		return false
	}
	return c.waiting.Room(request.Tenant, maxWaiting)
}

func (r *Replica) unappliedLimit() int {
	c := &r.clients
	if c.unapplied.Total() < longQueue {
		c.shortAt = r.now
	}
	if r.now < c.overloadedUntil || r.now-c.shortAt > 2*r.Election {
		return maxStanding
	}
	return maxUnapplied
}

// wouldOverload lets one replica refuse what a full cell would. Otherwise all five
// would log and apply each resend, and the refusals would crowd out the work.
func (r *Replica) wouldOverload(request *Request) bool {
	admit := request.Command.GetAdmit()
	return admit != nil && r.engine.FullFor(admit.Tenant, admit.Id)
}
