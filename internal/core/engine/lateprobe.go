package engine

import (
	"larchfield.example/unidose/internal/core/engine/proof"
	"larchfield.example/unidose/internal/core/wire"
)

// The oldest task that waits is the next to probe. Once a probation has outlasted the deadline, and
// while tasks keep coming, that one has almost no time left. If it has less than a message takes, then
// so has every probe after it, and a system that is back would never be found to be.

// noteLateProbe is for a call that was bound at boundMS, and has been handed back at its deadline. The next probe must
// have twice as long as it had, and as long as it took to come back. But a call that had much time was held up by some other fault.
func (c call) noteLateProbe(boundMS int64) {
	t, e := c.task, c.task.engine
	hadMS, wholeMS := e.deadlineMS(t)-boundMS, e.now.TimeToCallMS()
	if hadMS >= wholeMS/4 {
		return
	}
	needsMS := min(max(2*hadMS, e.state.NowMs-boundMS)+2*tickMS, wholeMS/2)
	for i := range t.callCount() {
		if other := t.call(i); other.isStakedBy(c) {
			other.instance().Breaker.DemandOfProbes(needsMS)
		}
	}
}

// giveUpIfTooLateToProbe finds a task hopeless whose turn has come to stake itself on the call. Were it to wait
// for its deadline instead, those behind it in its lanes would have no more time than it has.
func (t liveTask) giveUpIfTooLateToProbe(call call) bool {
	e := t.engine
	for i := range t.callCount() {
		other := t.call(i)
		if needsMS := e.pool.ProbeNeedsMS(other.instance()); needsMS > 0 && other.isStakedBy(call) && e.late(t, e.state.NowMs+needsMS) {
			t.engine.pass.hopeless = other.instance()
			return true
		}
	}
	return false
}

// hearDropped takes the reply to a probe whose task has meanwhile failed. Only a harmless call is dropped
// so, and nothing is at stake if the reply is in truth an old one.
func (e *Engine) hearDropped(a proof.Attempt, reply *wire.Reply) {
	if a.Task == nil || a.Call().Stage != wire.Call_DROPPED || len(reply.Body) == 0 {
		return
	}
	in := e.pool.Find(e.calls[a.Index].system.Name, reply.Instance)
	if in == nil || !in.Of.Harmless || e.pool.MayDefer(in.Of) {
		return
	}
	if in.Breaker.OnProbation() && in.Open && in.Shim == reply.Shim {
		e.pool.Rouse(in)
		e.pool.EndProbation(in)
	}
}
