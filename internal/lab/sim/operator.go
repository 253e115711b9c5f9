package sim

import (
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/outside"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
)

// reconcile is the operator's routine for a system that can't settle. The order
// of its steps is the contract's: list the doubts, restart the system, read its
// log. Without the restart, it can only confirm what was performed.
func (w *world) reconcile(c *cell, s *system, restart bool) {
	var doubts []engine.Doubt
	list := &replica.Request{Read: func(e *engine.Engine, _ uint64) bool {
		doubts = slices.DeleteFunc(e.Doubts(), func(doubt engine.Doubt) bool { return doubt.System != s.name || s.clearsByItself(doubt) })
		return true
	}}
	w.ask(oneOf(w.random, c.replicas...), list, time.Second, func(answer *replica.Answer) {
		if answer == nil || len(doubts) == 0 {
			return
		}
		w.logf("the operator reconciles %d doubts at %s, restart %v", len(doubts), s, restart)
		if restart {
			s.crash()
			s.start()
		}
		for _, doubt := range doubts {
			w.tryToVoidALongReply(c, s, doubt)
			if w.setup.retrying && doubt.Reply != nil {
				w.resolve(c, doubt, doubt.Reply) // Of the log's two replies, the cell takes only the one that it shows.
			} else if reply := s.loggedReply(doubt.Call); restart || reply != nil && !w.setup.retrying {
				w.after(w.spread(ms, 300*ms), func() { w.resolve(c, doubt, reply) })
			}
		}
	})
}

func (s *system) loggedReply(call string) []byte {
	if i := slices.IndexFunc(s.log, func(action outside.Action) bool { return action.Call == call }); i >= 0 {
		return s.log[i].Reply
	}
	return nil
}

// resolve with no reply says that the call never happened.
func (w *world) resolve(c *cell, listed engine.Doubt, reply []byte) {
	call := listed.Call
	resolve := &wire.Resolve{Reply: &wire.Reply{Call: call, Body: reply}, By: "operator", Why: "reconcile", Logged: reply != nil, Redeliveries: listed.Redeliveries, Instance: listed.Instance}
	request := &replica.Request{Command: &wire.Command{Kind: &wire.Command_Resolve{Resolve: resolve}}}
	w.ask(oneOf(w.random, c.replicas...), request, time.Second, func(answer *replica.Answer) {
		w.logf("the operator resolves %s as %q", call, reply)
		switch {
		case answer != nil && answer.Refusal == engine.Redelivered:
			w.reached["void refused after a redelivery"]++
		case answer == nil || answer.Unavailable || answer.Refusal != engine.Accepted:
		case reply == nil:
			w.reached["reconciled as void"]++
		default:
			w.reached["reconciled as performed"]++
		}
	})
}

// attendToDoubts reconciles, from now on, wherever there are doubts that settle can't clear.
func (w *world) attendToDoubts() {
	for _, c := range w.cells {
		doubting := c.count(func(r *replicaNode) bool { return r.up && r.engine().InDoubt() > 0 })
		for _, s := range w.systems {
			if doubting > 0 && (!s.spec.Settle || s.hasUnprovenVoids(c)) {
				w.reconcile(c, s, true)
			} else if s.hasSpoiledDoubts(c) || s.hasRepliedDoubts(c) {
				w.reconcile(c, s, false)
			}
		}
	}
	w.after(time.Second, w.attendToDoubts)
}

// hasDoubt reports whether any replica has such a one.
func (c *cell) hasDoubt(such func(engine.Doubt) bool) bool {
	return c.count(func(r *replicaNode) bool { return r.up && slices.ContainsFunc(r.engine().Doubts(), such) }) > 0
}
