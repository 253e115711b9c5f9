package instances

import (
	"slices"

	"larchfield.example/unidose/internal/core/engine/parking"
	"larchfield.example/unidose/internal/core/engine/present"
	"larchfield.example/unidose/internal/core/wire"
)

// A call that is bound can't be taken back, and its time runs. So a cell binds no more than
// its system can take at once. The other tasks wait in the engine, where their deadline still
// reaches them and nothing about them can be in doubt.

// maxOutBytes bounds the requests that are awaited, and the votes in the stream. Either may be
// sent in one piece, which must fit a frame and a connection's spool.
const maxOutBytes = 8 << 20

// MaxOut bounds an epoch's stream of votes, and any window.
func (p *Pool) MaxOut() int { return max(1, int(p.now.Settings().GetMaxInFlight())/4) }

// window is how many of the system's calls may be awaited. One in doubt is not among them,
// since its reply may never come.
func (p *Pool) window(in *Instance) int {
	if in.Window == 0 {
		return p.MaxOut()
	}
	return min(int(in.Window), p.MaxOut())
}

// SureWindow is how many calls the system takes at once however busy the other cells grow.
func (p *Pool) SureWindow(in *Instance) int {
	switch {
	case p.now.IsTotal() && in.IsStepped():
		return 1
	case in.SureWindow == 0:
		return p.window(in)
	}
	return min(int(in.SureWindow), p.MaxOut())
}

// TakeFirstWindows lets a new cell bound what it admits while a system or its shim has yet to start.
func (p *Pool) TakeFirstWindows(windows []*wire.FirstWindow) {
	for _, window := range windows {
		if in := p.Addressed(window.System, window.Instance); in != nil {
			in.Resize(0, window.Calls)
		}
	}
}

// HasRoom is false in a fenced cell, whose tasks may run in a replay but must bind nothing.
func (p *Pool) HasRoom(in *Instance) bool {
	return !p.now.IsFenced() && p.takesCalls(in) && in.Awaited < p.window(in) && in.VotesKept() < p.MaxOut() &&
		in.AwaitedBytes < maxOutBytes && len(in.Votes) < maxOutBytes
}

// TakesNextOf reports whether the first task of the queue should be resumed. One system must be ready for it, and none merely busy.
// A task that needs one which is away then goes to the back of the queue, so those behind it don't wait for that system too.
func (p *Pool) TakesNextOf(queue *wire.ParkedQueue) bool {
	anyIsReady := len(queue.Systems) == 0
	for i, name := range queue.Systems {
		s := p.System(name)
		if s == nil {
			anyIsReady = true // Its tasks will meet a fault.
			continue
		}
		switch in := p.RouteOf(queue.Tenant)[s.Index]; {
		case p.TakesNoFact(in) && parking.OnlyFactsOwe(queue, i):
		case p.TakesResumed(in):
			anyIsReady = true
		case !p.OutOfReach(in):
			return false
		}
	}
	return anyIsReady
}

// AwaitedBy returns an instance that keeps the queue's tasks waiting, or nil. If that is in reach, unsent may name the field that its mapping lacks.
func (p *Pool) AwaitedBy(queue *wire.ParkedQueue) (_ *Instance, unsent string) {
	for _, in := range p.RouteOf(queue.Tenant) {
		switch i := slices.Index(queue.Systems, in.System); {
		case i < 0:
		case p.OutOfReach(in):
			return in, ""
		case p.TakesNoFact(in) && parking.OnlyFactsOwe(queue, i):
			return in, in.Abilities.GetUnsentMark()
		}
	}
	return nil, ""
}

// TakesResumed reports whether the instance has room for the call of one more task that was parked.
func (p *Pool) TakesResumed(in *Instance) bool {
	if in.Breaker.OnProbation() && in.Resumed > 0 {
		return false
	}
	return p.HasRoom(in) && in.Resumed < in.Breaker.DrainWindow()
}

// ReconnectTicks is how long tasks wait in memory for a system that has just gone out of
// reach, or been probed. Its shim may only be reconnecting.
const ReconnectTicks = 5

// MayDefer reports whether the settings let the system's calls be deferred.
func (p *Pool) MayDefer(s *System) bool {
	return !p.now.IsTotal() && slices.Contains(p.now.Settings().GetDeferrable(), s.Name)
}

// MayDeferFor is MayDefer for the call of a task or of a fact. A fact's can be deferred at any system, if the cell has room for that.
func (p *Pool) MayDeferFor(s *System, isOfFact bool) bool {
	return isOfFact && p.now.Settings().GetMaxDeferred() > 0 || p.MayDefer(s)
}

// TakesNoFact reports whether a fact's call must wait, though the instance may take another task's.
func (p *Pool) TakesNoFact(in *Instance) bool {
	if in.Abilities.GetUnsentMark() != "" {
		return true // Its shim can't say that the call is a fact's, so the system would take a credit for a charge.
	}
	// Facts always have a call to probe with, so theirs are spaced as deferred calls are. Tasks that can fail must not wait out those gaps.
	return in.Breaker.OnProbation() && !p.MayDefer(in.Of) && !p.deferredProbeIsDue(in)
}

// Defers reports whether the tasks that wait for the system should be parked now.
func (p *Pool) Defers(in *Instance) bool {
	return !p.HasRoom(in) && (p.takesCalls(in) || p.now.IsFenced() || p.now.Ticks() >= in.Breaker.TriedTick()+ReconnectTicks)
}

func (p *Pool) probeIsDue(in *Instance) bool { return !p.MayDefer(in.Of) || p.deferredProbeIsDue(in) }

// deferredProbeIsDue needs no gap if no call is in doubt, as after a person has reconciled.
func (p *Pool) deferredProbeIsDue(in *Instance) bool {
	if in.Breaker.IsResting(p.now.Ticks()) {
		return false
	}
	return in.InDoubt == 0 || in.Breaker.GapIsOver(p.now.Ticks())
}

// TakesFollowUp leaves most of the window to new calls. A system on probation gets one at a time.
func (p *Pool) TakesFollowUp(in *Instance, madeThisTick int) bool {
	switch {
	case p.IsHeld(in.Label), len(in.Votes) >= maxOutBytes:
		return false
	case in.Breaker.OnProbation():
		return in.Breaker.AskGapIsOver(p.now.Ticks())
	}
	return madeThisTick <= p.window(in)/4
}

// CallMS is how long a call to the instance may take.
func (p *Pool) CallMS(in *Instance) int64 { return present.TickMS * int64(p.callTicks(in)) }
