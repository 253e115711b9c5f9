package engine

import (
	"cmp"
	"iter"
	"slices"

	"larchfield.example/unidose/internal/core/engine/lanes"
)

// A task that waits for a stored value holds up all that are behind it in the lanes of its calls, though they
// share no value with it. So at its first read, a task that would have to wait stands aside: it waits with no
// position, as if its lookups had been slower. Later tasks may pass it, so that lasts only for a few ticks.
// See journal/position.md.

// maxAsideTicks outlasts a usual call.
const maxAsideTicks = 4

// standAside may stop the pass of a task that has no position, and is about to read those tags of a claim.
func (t liveTask) standAside(claim int, tags, aliases []string) {
	e := t.engine
	ahead := t.foreseeWait(claim, tags, aliases)
	if ahead == 0 || !t.hasCallInLane() {
		return
	}
	until := cmp.Or(t.AsideUntilTick, e.AllTicks()+min(maxAsideTicks, e.now.BriefOutageTicks()/10))
	if e.AllTicks() >= until {
		return
	}
	if !t.hasStoodAside() {
		t.noteWaitAcross(claim, append(slices.Clip(tags), aliases...), e.lanes.Last(e.lanes.LaneOf(t.claims()[claim].claim)))
		t.noteWaitBehind(storedState, e.claimant(ahead))
	}
	t.AsideUntilTick, e.pass.waiting, e.aside = until, true, append(e.aside, t.number)
	t.waitBehind(ahead)
}

// foreseeWait returns a queued claim that the read would wait for, or none. A task nearly always goes on to read
// the tags that it claims, and has its position by then. So those count too.
func (t liveTask) foreseeWait(claim int, tags, aliases []string) lanes.Claim {
	e, claims := t.engine, t.claims()
	for i := range claims {
		lane := e.lanes.LaneOf(claims[i].claim)
		if e.lanes.Last(lane) == 0 {
			continue
		}
		if i == claim && tags == nil {
			return e.lanes.Last(lane)
		}
		if ahead := e.lastTagged(lane, lanes.Queued, t.text(claims[i].tag)); ahead != 0 {
			return ahead
		}
	}
	for _, read := range [...][]string{tags, aliases} {
		for _, tag := range read {
			if ahead := e.lastTagged(e.lanes.LaneOf(claims[claim].claim), lanes.Queued, tag); ahead != 0 {
				return ahead
			}
		}
	}
	return 0
}

func (t liveTask) hasCallInLane() bool {
	calls := t.calls()
	for i := range calls {
		if calls[i].claim != 0 {
			return true
		}
	}
	return false
}

// hasStoodAside stays true until the task waits with a position, or lets go of its claims.
func (t liveTask) hasStoodAside() bool { return t.AsideUntilTick != 0 }

// asideIn yields the lane's claims whose tasks stand aside.
func (e *Engine) asideIn(lane lanes.Lane) iter.Seq[lanes.Claim] {
	return func(yield func(lanes.Claim) bool) {
		for c := e.lanes.Newest(lane); c != 0 && (!e.claimant(c).hasStoodAside() || yield(c)); {
			c = e.lanes.Earlier(c)
		}
	}
}

// wakeAside is for each tick. Those that still stand aside will say so again.
func (e *Engine) wakeAside() {
	for _, number := range e.aside {
		if task := e.numbered(number); task.exists() {
			e.wake(task)
		}
	}
	e.aside = e.aside[:0]
}
