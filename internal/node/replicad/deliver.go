package replicad

import (
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/prefetch"
	"larchfield.example/unidose/internal/core/replica"
)

// manyAnswers take longer to deliver than to hand over.
const manyAnswers = 32

// A courier delivers on a goroutine of its own. A turn that has answers is mostly on the engine's thread, which bounds the cell.
type courier struct {
	// idle has a value while the courier is, and the loop may then fill its lists. due has one once it has.
	idle, due chan struct{}
	dequeued  []replica.Part
	answers   []replica.Answer
}

func newCourier() *courier {
	return &courier{idle: make(chan struct{}, 1), due: make(chan struct{}, 1)}
}

// dispatch carries out the effects that are for clients.
func (n *Node) dispatch(dequeued []replica.Part, answers []replica.Answer) {
	c := n.courier
	if len(answers) < manyAnswers || len(c.idle) == 0 {
		n.deliver(dequeued, answers)
		return
	}
	<-c.idle
	c.dequeued, c.answers = append(c.dequeued[:0], dequeued...), append(c.answers[:0], answers...)
	c.due <- struct{}{}
}

func (n *Node) runCourier() {
	for c := n.courier; ; {
		c.idle <- struct{}{}
		select {
		case <-c.due:
		case <-n.loop.Stopped():
			return
		}
		n.deliver(c.dequeued, c.answers)
		clear(c.dequeued)
		clear(c.answers)
	}
}

func (n *Node) deliver(dequeued []replica.Part, answers []replica.Answer) {
	if n.quota.release(dequeued); len(answers) == 0 {
		return
	}
	var burst prefetch.Burst
	for i := range answers {
		prefetch.AddWhole(&burst, answers[i].Request)
	}
	burst.Flush()
	for i := range answers {
		prefetch.AddWhole(&burst, answers[i].Request.AnswerTo.(*errand))
	}
	burst.Flush()
	for _, answer := range answers {
		e := answer.Request.AnswerTo.(*errand)
		if e.answered(n.blameHalt(answer)); answer.Interim {
			e.followed.Store(!answer.Unavailable && answer.Refusal == engine.Accepted)
		} else {
			e.countDown()
		}
	}
}
