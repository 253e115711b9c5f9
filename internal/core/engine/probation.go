package engine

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
	e.reviewProbe(s)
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

// forgetCall notes that a call is given up before its reply is late. Nobody will hear that
// reply, so its absence shows nothing.
func (s *system) forgetCall(c *call) {
	if h := s.Health; c.state().isAwaited() && c.Binding.Tick >= h.UnheardTick && h.Unheard > 0 {
		h.Unheard--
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
	if fresh || !s.Health.Probation {
		e.hearSystem(s)
	}
}

func (e *Engine) hearSystem(s *system) {
	h := s.Health
	if h.Probation {
		h.BackTick = e.state.Ticks
	}
	h.Probation, h.Probe, h.Probes, h.TurnsGivenUp, h.ProbeNeedsMs = false, 0, 0, 0, 0
	h.Unheard, h.Staked, h.Spared = 0, 0, 0
}

// hearVoid takes a void as no sign of work: a system may settle calls and yet perform none.
// But if its calls change nothing and fail by their deadline, none need be held back, and
// those that it drops would otherwise take every turn.
func (e *Engine) hearVoid(call *call) {
	s, b := call.system, call.Binding
	if s.harmless && !e.mayDefer(s) {
		e.hear(call)
	} else if e.timeIsUp(max(b.DoubtTick, b.Tick+call.graceTicks())) {
		s.Health.Probes = 0 // Settle has only now come back, which is worth a probe.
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

// outOfReach reports whether the system has no open epoch, or owes the answer to a probe.
// One that is on probation and has been asked nothing is within reach, since it may well
// be back.
func (e *Engine) outOfReach(s *system) bool { return !e.takesCalls(s) || e.probeIsOut(s) }
