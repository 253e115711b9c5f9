package engine

import (
	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine/outbound"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
)

// This file is for cells at library 0, which quiz only a new address: see outbound/quiz.go. From library 1
// recipient.go takes its place.

// memory says whether the system may be asked what became of the attempt that is out.
func (c call) memory() outbound.Memory {
	if c.task.engine.hasLibrary(1) {
		return outbound.Remembers
	}
	return c.instance().MemoryOf(c.Epoch)
}

func (c call) wentToFormerAddress() bool { return c.memory() == outbound.Stranger }

func (c call) keepForAddressQuiz() {
	if in, tick := c.instance(), c.task.engine.state.Ticks; in.WantsAnswered(c.Binding.Nonce, tick) {
		in.NoteAnswered(c.scratchID(), tick)
	}
}

// quizAddress reports whether the question about a call must wait for its system to pass a quiz, and puts that if it is due.
func (e *Engine) quizAddress(c call) (waits bool) {
	if c.memory() != outbound.Unproven {
		return c.wentToFormerAddress()
	}
	if id := c.instance().Quiz(c.Epoch, e.state.Ticks, c.time().IsUp); id != "" {
		e.cast(c.instance(), batch.Vote{}.Named([]byte(id)))
	}
	return true
}

// gradeQuiz is for each reply to an attempt that is over. The next tick asks the questions that have waited.
func (e *Engine) gradeQuiz(reply *wire.Reply) {
	if e.hasLibrary(1) {
		return
	}
	_, _, system := callid.Parse(reply.Call)
	if in := e.directory.find(system, reply.Instance); in != nil && in.awake {
		in.Grade(reply)
	}
}

// wasQuizzed reports whether a log's word that the call is void may be only a stranger's answer to such a quiz.
func (e *Engine) wasQuizzed(evidence *wire.Evidence) bool {
	_, _, system := callid.Parse(evidence.Call)
	in := e.directory.find(system, wire.InstanceID(evidence.Instance))
	return in != nil && in.WasQuizzed(evidence.Call)
}
