package engine

import "larchfield.example/unidose/internal/core/wire"

// A system that hangs still accepts connections and calls, so only its silence gives it
// away. Until it does, tasks that need it go on making calls that can't be taken back:
// cards are charged, say, with no entry in the ledger.
//
// So a system that is found to be away is put on probation. It then gets one call at
// a time, and only one task, the probe, may pass its point of no return. A fresh reply
// ends the probation. All of this is replicated state, so it does not matter which
// shim holds the epoch, or what a shim forgets when it restarts.

const (
	// minQuietTicks is more than one because the first tick may come at once.
	minQuietTicks = 2
	// maxStaked bounds the tasks that pass their point of no return between two of a
	// system's replies. It is what a cell admits in 25 ms at 20,000 tasks a second, so
	// a healthy one meets it only with a backlog, and only until the next reply.
	maxStaked = 512
	// reopenTicks is long enough for a shim to open a new epoch once its cell is back.
	reopenTicks = 30
	// tickMS is the least time between two ticks.
	tickMS = 100
)

// watch looks, at each tick, for the signs that a system is away.
func (e *Engine) watch(s *system) {
	h := s.Health
	if h.Unheard == 0 {
		h.Staked = 0 // It owes no reply, so no task may be held back until one comes.
	}
	silent := e.isSilent(s)
	closed := s.Number > 0 && !s.Open && e.state.Ticks >= h.LostTick+minQuietTicks
	if silent || closed {
		e.putOnProbation(s)
	}
}

func (e *Engine) putOnProbation(s *system) {
	e.noteLoss(s)
	s.Health.Probation = true
}

// noteLoss records when a system went out of reach. It must be called just before the
// system is closed or put on probation.
func (e *Engine) noteLoss(s *system) {
	if s.Open && !s.Health.Probation {
		s.Health.LostTick, s.Health.DrainCredit = e.state.Ticks, 0
	}
}

// expectReply notes that a call is being sent.
func (e *Engine) expectReply(s *system) {
	if s.Health.Unheard++; s.Health.Unheard == 1 {
		s.Health.UnheardTick = e.state.Ticks
	}
}

// hear takes a reply to the call as a sign that its system is at work.
//
// A reply from before the probation may turn up during it, from the journal of a shim
// that has restarted or from one that was paused. So it counts only if it came through
// the open epoch, or if its call was made on probation.
func (e *Engine) hear(call *call) {
	s, b := call.system, call.Binding
	fresh := b.OnProbation || s.Open && (b.Nonce == s.Nonce || b.SettleEpoch == s.Number)
	if h := s.Health; fresh || !h.Probation {
		if h.Probation {
			h.BackTick = e.state.Ticks
		}
		h.Probation, h.Probe, h.Probes, h.Unheard, h.Staked = false, 0, 0, 0, 0
	}
}

// hearBadly takes a bad reply as a weaker sign, which ends no probation: a gateway may
// send one for a system that is hung. It only lets the next task probe.
func (e *Engine) hearBadly(call *call) {
	if h := call.system.Health; !h.Probation {
		e.hear(call)
	} else if h.Probe == call.task.number {
		h.Probe = 0
	}
}

func (e *Engine) takesCalls(s *system) bool {
	return s.Open && (!s.Health.Probation || s.probing == 0 && e.probeIsDue(s))
}

// probeIsOut reports whether a task has passed its point of no return on probation,
// and still lacks the system's reply. Its call's going into doubt changes nothing.
func (e *Engine) probeIsOut(s *system) bool { return e.probeCall(s) != nil }

// probeCall returns that task's call to the system, or nil.
func (e *Engine) probeCall(s *system) *call {
	if s.Health.Probe == 0 {
		return nil
	}
	probe, _ := e.tasks.Get(s.Health.Probe)
	if probe == nil || probe.canFail() {
		return nil
	}
	for i := range probe.calls {
		if call := &probe.calls[i]; call.system == s && call.unfinished() {
			return call
		}
	}
	return nil
}

// mayStake reports whether one more task that needs the system may pass its point of
// no return.
func (e *Engine) mayStake(s *system) bool {
	if s.Health.Probation {
		return !e.probeIsOut(s)
	}
	return s.Health.Staked < maxStaked
}

// isStakedBy reports whether a task that passes its point of no return with that call
// must be able to count on this one's system.
func (c *call) isStakedBy(by *call) bool {
	return c == by || c.Stage == wire.Call_NEEDED && !c.deferrable()
}

// stake notes that the task passes its point of no return by making the call.
func (t *Task) stake(by *call) {
	for i := range t.calls {
		call := &t.calls[i]
		if !call.isStakedBy(by) {
			continue
		}
		h := call.system.Health
		h.Staked++
		// The exception is a task whose point of no return is a call to this very system, if the
		// system can't settle. While it is away it performs nothing, and a new call is the only
		// way to learn that it is back. To wait for a probe that it has lost would stop every
		// tenant until a person came.
		if h.Probation && (call != by || call.system.Settle) {
			h.Probe = t.number
		}
	}
}

// outOfReach reports whether the system has no open epoch, or owes the answer to a probe.
// One that is on probation and has been asked nothing is within reach, since it may well
// be back.
func (e *Engine) outOfReach(s *system) bool { return !e.takesCalls(s) || e.probeIsOut(s) }

// away reports whether the system has been out of reach for so long that tasks may fail
// before their deadline. An outage of less than half the deadline must fail none, and the
// cell may learn of its end only after a lost probe and a new epoch.
func (e *Engine) away(s *system) bool {
	patience := uint64(e.state.Settings.DeadlineMs/2/tickMS) + uint64(e.state.Settings.CallTicks) + reopenTicks
	return e.outOfReach(s) && e.state.Ticks >= s.Health.LostTick+patience
}
