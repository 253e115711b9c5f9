// Package breaker is the circuit breaker of one instance of an outside system.
//
// A system that hangs still accepts connections and calls, so only its silence gives it
// away. Until it does, tasks that need it go on making calls that can't be taken back:
// cards are charged, say, with no entry in the ledger.
//
// So a system that is found to be away is put on probation. It then gets one call at
// a time, and package credit limits the tasks that count on it. A fresh reply ends the probation.
//
// All of it is replicated state, so it does not matter which shim holds the epoch, or what a shim
// forgets when it restarts. Time is counted in ticks.
package breaker

import "larchfield.example/unidose/internal/core/wire"

// Time is a moment, in the ticks that timeouts go by.
type Time struct {
	Tick uint64
	// Call is how many of them one call to this system may take.
	Call uint64
}

// IsUp reports whether a call's time has passed since that tick.
func (t Time) IsUp(since uint64) bool { return t.Tick >= since+t.Call }

const (
	// QuietTicks is the least wait that shows anything. It is more than one because the first tick may come at once.
	QuietTicks = 2
	// maxStaked bounds the tasks that pass their point of no return between two of a system's
	// replies. A healthy system meets it only with a backlog, and only until its next reply.
	maxStaked = 512
	// maxBadInARow calls with bad replies, and no good one between them, mean that
	// the system is broken. From then on its bad replies count as silence.
	maxBadInARow = 16
	// Once so many tasks in a row have spared a system, the next are expected to.
	manySpared = 8
)

// Breaker keeps all of its state in the message that it was given, which only it may change.
type Breaker struct{ h *wire.SystemHealth }

// Over returns the breaker whose state that is. An empty one is of a healthy system.
func Over(saved *wire.SystemHealth) Breaker { return Breaker{saved} }

// OnProbation reports whether the system was found to be away, and has not replied since.
func (b Breaker) OnProbation() bool { return b.h.Probation }

// Sent notes that a call is being sent.
func (b Breaker) Sent(tick uint64) {
	if b.h.Unheard++; b.h.Unheard == 1 {
		b.h.UnheardTick = tick
	}
}

// Forget notes that a call which was sent at that tick is given up before its reply is late. Nobody
// will hear that reply, so its absence shows nothing.
func (b Breaker) Forget(sentTick uint64) {
	if sentTick >= b.h.UnheardTick && b.h.Unheard > 0 {
		b.h.Unheard--
	}
}

// Lose notes that a system whose epoch is open is going out of reach. It comes just before that
// epoch is closed, or before a Trip.
func (b Breaker) Lose(tick uint64) {
	if !b.OnProbation() {
		b.h.LostTick = tick
		b.RestartDrain()
	}
}

// LostTick is when the system last went out of reach.
func (b Breaker) LostTick() uint64 { return b.h.LostTick }

// Trip puts the system on probation.
func (b Breaker) Trip() { b.h.Probation = true }

// Recover takes a fresh reply, which shows that the system is at work. It reports whether a paused call may now go on.
func (b Breaker) Recover(tick uint64) (frees bool) {
	h := b.h
	if h.Probation {
		h.Probation, h.BackTick = false, tick
	}
	h.Probes, h.ProbeNeedsMs = 0, 0
	h.Unheard, h.Staked, h.Spared = 0, 0, 0
	return b.forgetRefusals()
}

// BackTick is when its last probation ended.
func (b Breaker) BackTick() uint64 { return b.h.BackTick }

// GoodReply notes a reply that made sense.
func (b Breaker) GoodReply() { b.h.BadInARow = 0 }

// BadReply notes a call's first bad reply. It reports whether that is still some sign of work.
func (b Breaker) BadReply() bool {
	if b.IsBroken() {
		return false
	}
	b.h.BadInARow++
	return true
}

// IsBroken reports whether too many replies in a row were bad.
func (b Breaker) IsBroken() bool { return b.h.BadInARow >= maxBadInARow }

// MayStake reports whether one more task that needs a healthy system may pass its point of no return.
func (b Breaker) MayStake() bool { return b.h.Staked < maxStaked }

// Stake notes that one does.
func (b Breaker) Stake(tick uint64) {
	if b.h.Staked++; b.OnProbation() {
		b.h.StakeTick = tick
	}
}

// Spare notes that a task has needed the system, has acted, and then had nothing to tell it.
func (b Breaker) Spare() { b.h.Spared = min(b.h.Spared+1, manySpared) }

// IsSpared reports whether so many have, since its last reply, that the next are expected to.
func (b Breaker) IsSpared() bool { return b.h.Spared >= manySpared }

// IsOnlySuspected reports whether the system has been lost or silent for less than a call may take.
func (b Breaker) IsOnlySuspected(now Time) bool { return !now.IsUp(min(b.h.LostTick, b.h.UnheardTick)) }

// Tick is for each tick, unless the breaker IsIdle.
func (b Breaker) Tick(tick uint64) {
	if b.h.Unheard == 0 {
		b.h.Staked = 0 // It owes no reply, so no task may be held back until one comes.
	}
	b.learnPatience(tick)
}

// IsIdle reports whether ticks would change nothing, so long as no call is out.
func (b Breaker) IsIdle() bool {
	switch h := b.h; {
	case h.Replies >= periodReplies:
		return false
	case h.Unheard > 0:
		return h.Probation
	default:
		return h.Staked == 0
	}
}
