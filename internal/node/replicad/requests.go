package replicad

import (
	"context"
	"sync/atomic"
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
	answers := make(chan replica.Answer, 1)
	n.Begin(ctx, []*replica.Request{request}, wait, func(_ int, answer replica.Answer) { answers <- answer })
	select {
	case answer := <-answers:
		return answer
	case <-n.loop.Stopped():
		return replica.Answer{Request: request, Unavailable: true}
	}
}

// A batch is requests that were begun together, and so share a timer.
type batch struct {
	// left counts those with no answer, and one more until stop has been set.
	left atomic.Int32
	stop func()
}

func (b *batch) countDown() {
	if b.left.Add(-1) == 0 {
		b.stop()
	}
}

// Begin is Do for requests that have no Scan, and does not wait. Unless the replica stops, it
// calls answered once for each, with its index. That is mostly on the loop, so answered must be
// quick. The slice is no longer the caller's.
func (n *Node) Begin(ctx context.Context, requests []*replica.Request, wait time.Duration, answered func(int, replica.Answer)) {
	b := &batch{}
	b.left.Store(int32(len(requests)) + 1)
	for i, request := range requests {
		answerTo := func(answer replica.Answer) {
			requests[i] = nil
			answered(i, n.blameHalt(answer))
			b.countDown()
		}
		request.AnswerTo = answerTo
		if cause := n.quota.take(request); cause != "" {
			answerTo(replica.Answer{Request: request, Refusal: engine.Overloaded, Why: cause})
		}
	}
	if b.left.Load() == 1 {
		return
	}
	toEach := func(do func(*replica.Request)) {
		n.loop.Post(func() {
			for _, request := range requests {
				if request != nil {
					do(request)
				}
			}
		})
	}
	toEach(n.core.Submit)
	cancel := func() { toEach(n.core.Cancel) }
	timer := time.AfterFunc(wait, func() {
		toEach(n.core.Hurry)
		time.AfterFunc(admissionGrace, cancel)
	})
	stopWatching := context.AfterFunc(ctx, cancel)
	b.stop = func() {
		timer.Stop()
		stopWatching()
	}
	b.countDown()
}

// blameHalt names the halt as the reason why a task or a read found no room. A halted cell
// fills with resends, and it would have refused that request anyway.
func (n *Node) blameHalt(answer replica.Answer) replica.Answer {
	if answer.Refusal != engine.Overloaded {
		return answer
	}
	request, last := answer.Request, n.standing.Load()
	barred := request.Command.GetAdmit() != nil || request.Command.GetCancel() != nil || request.Command.GetOverride() != nil ||
		request.Command == nil && !request.EvenHalted && !request.InReplay
	if barred && last != nil && last.Halt != "" {
		answer.Refusal, answer.Why = engine.Halted, last.Halt
	}
	return answer
}

// Vouch passes on the operator's word that this replica's disk is current. by names
// the operator's token, which gets access.ErrUnauthorized if it has ended.
func (n *Node) Vouch(by string, word replica.Word) error {
	err := errStopped
	n.withEngine(func() {
		if err = access.ErrUnauthorized; !n.core.Bars(by) {
			err = n.core.Vouch(word)
		}
	})
	if err != nil {
		return err
	}
	return n.noteVouch(by, n.occasion, "the disk of "+n.member(n.id).Name+" is current")
}
