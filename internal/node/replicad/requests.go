package replicad

import (
	"context"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/setup/access"
)

// admissionGrace is how much longer than its wait a task may take to be admitted.
const admissionGrace = 2 * time.Second

// Do submits a request and returns its answer, or after wait what is known by then.
func (n *Node) Do(ctx context.Context, request *replica.Request, wait time.Duration) replica.Answer {
	if request.Scan != nil {
		return n.scan(ctx, request, wait)
	}
	share := n.unseen.take(request.Share())
	if share == nil {
		return replica.Answer{Request: request, Refusal: engine.Overloaded}
	}
	answers := make(chan replica.Answer, 1)
	request.AnswerTo = answers
	n.loop.Post(func() {
		n.unseen.release(share)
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

// Vouch passes on the operator's word that this replica's disk is current. by names
// the operator's token, which gets access.ErrUnauthorized if it has ended.
func (n *Node) Vouch(by string) error {
	err := errStopped
	n.loop.Call(func() {
		if err = access.ErrUnauthorized; !n.core.Bars(by) {
			err = n.core.Vouch()
		}
	})
	return err
}
