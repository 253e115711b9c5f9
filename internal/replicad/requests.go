package replicad

import (
	"context"
	"time"

	"unidose/internal/engine"
	"unidose/internal/replica"
)

const (
	// admissionGrace is how much longer than its wait an order may take to be admitted.
	admissionGrace = 2 * time.Second
	// maxUnseen bounds the requests that the core has not had time even to refuse.
	maxUnseen = 2048
)

// Do submits a request and returns its answer, or after wait what is known by then.
func (n *Node) Do(ctx context.Context, request *replica.Request, wait time.Duration) replica.Answer {
	answers := make(chan replica.Answer, 1)
	request.Owner = answers
	if n.unseen.Add(1) > maxUnseen {
		n.unseen.Add(-1)
		return replica.Answer{Request: request, Refusal: engine.Overloaded}
	}
	n.loop.Post(func() {
		n.unseen.Add(-1)
		n.core.Submit(request)
	})

	timer := time.NewTimer(wait)
	defer timer.Stop()
	giveUp, abandoned := n.core.Hurry, ctx.Done()
	for {
		select {
		case answer := <-answers:
			return answer
		case <-n.loop.Stopped():
			return replica.Answer{Request: request, Unavailable: true}
		case <-abandoned:
			abandoned, giveUp = nil, n.core.Cancel
		case <-timer.C:
		}
		now := giveUp
		n.loop.Post(func() { now(request) })
		giveUp = n.core.Cancel
		timer.Reset(admissionGrace)
	}
}

// Status returns the replica's own view, with its counts of orders.
func (n *Node) Status() (status replica.Status, inFlight, inDoubt int) {
	n.loop.Call(func() {
		status, inFlight, inDoubt = n.core.Status(), n.core.Engine().InFlight(), n.core.Engine().InDoubt()
	})
	return status, inFlight, inDoubt
}

// Vouch passes on the operator's word that this replica's disk is current.
func (n *Node) Vouch() error {
	err := errStopped
	n.loop.Call(func() { err = n.core.Vouch() })
	return err
}

// Look runs a function that reads the core and changes nothing, and waits for it.
// Every order waits too, so it must be brief. Look reports false if the node has stopped.
func (n *Node) Look(look func(*replica.Replica)) bool {
	return n.loop.Call(func() { look(n.core) })
}
