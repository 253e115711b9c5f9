package engine

import (
	"larchfield.example/unidose/internal/core/engine/outbound"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
)

// A system at a new address settles earlier calls only once it has passed a quiz: see outbound/address.go.

// memory says whether the system knows what became of the attempt that is out.
func (c *call) memory() outbound.Memory { return c.instance.MemoryOf(c.Epoch) }

// canBeSettled is false if only a person can say what became of the attempt that is out, should its reply be lost.
func (c *call) canBeSettled() bool { return c.instance.Settle && c.memory() != outbound.Stranger }

// keepForQuiz comes before an attempt is answered by its system's own reply.
func (c *call) keepForQuiz() {
	if in, tick := c.instance, c.task.engine.state.Ticks; in.WantsAnswered(c.Binding.Nonce, tick) {
		in.NoteAnswered(c.scratchID(), tick)
	}
}

// quiz takes the place of a question about a call whose system is unproven.
func (e *Engine) quiz(c *call) {
	if id := c.instance.Quiz(c.Epoch, e.state.Ticks, c.time().IsUp); id != "" {
		e.cast(c.instance, batch.Vote{}.Named([]byte(id)))
	}
}

// gradeQuiz is for each reply to an attempt that is over. The next tick asks the questions that have waited.
func (e *Engine) gradeQuiz(reply *wire.Reply) {
	_, _, system := ParseCall(reply.Call)
	if in := e.directory.find(system, reply.Instance); in != nil && in.awake && in.Grade(reply) {
		e.noteLostCalls(in)
	}
}

// wasQuizzed reports whether a log's word that the call is void may be only a stranger's answer to a quiz.
func (e *Engine) wasQuizzed(evidence *wire.Evidence) bool {
	_, _, system := ParseCall(evidence.Call)
	in := e.directory.find(system, wire.InstanceID(evidence.Instance))
	return in != nil && in.WasQuizzed(evidence.Call)
}
