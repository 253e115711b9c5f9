package engine

import (
	"github.com/tidwall/btree"

	"larchfield.example/unidose/internal/core/engine/planning"
	"larchfield.example/unidose/internal/core/fair"
)

// Under total ordering, a task that waits for a stored value stalls every task behind it. So the
// line moves in rounds. The tasks of one round run side by side, and the first that must wait for
// one of them opens the next. In lanes there are many such lines, which chain.go tells apart.
//
// A wait for a claim with the same tag is foreseen at admission. Which other tags a task will read
// shows only when it does, so until then it counts as recent tasks have turned out.

// foundSamples is how many tasks that takes in.
const foundSamples = 256

// rounds has the tasks that open one, by their numbers and by their tenants.
type rounds struct {
	openers btree.Set[uint64]
	fair.Share
}

func (r *rounds) add(t liveTask) {
	r.openers.Insert(t.number)
	r.Take(t.tenantName())
}

// foreseeRound follows a new task's joining of its lanes.
func (t liveTask) foreseeRound() {
	e := t.engine
	for _, own := range t.claims() {
		for c := e.lanes.Ahead(own.claim); c != 0; c = e.lanes.Ahead(c) {
			if ahead := e.claimant(c); ahead != t && e.isTagged(c, t.text(own.tag)) {
				t.openRoundBehind(ahead)
				break
			}
		}
	}
}

// findRound follows a task's first wait for a stored value.
func (t liveTask) findRound(ahead liveTask) {
	if state := t.engine.state; !state.Settings.Total {
		t.chainBehind(ahead)
	} else if t.openRoundBehind(ahead) {
		state.FoundRoundsPpm = min(state.FoundRoundsPpm+million/foundSamples, million)
	}
}

// openRoundBehind does nothing if the task is already in a later round than the other.
func (t liveTask) openRoundBehind(ahead liveTask) (opened bool) {
	next := t.engine.rounds.openers.Iter()
	if t.OpensRound || next.Seek(ahead.number+1) && next.Key() < t.number {
		return false
	}
	t.OpensRound = true
	t.engine.rounds.add(t)
	return true
}

// leaveRound comes just before a task lets go of its claims.
func (t liveTask) leaveRound() {
	e := t.engine
	if t.HoldsClaims && t.result() != planning.Failed {
		e.state.FoundRoundsPpm -= (e.state.FoundRoundsPpm + foundSamples - 1) / foundSamples
	}
	if t.OpensRound {
		t.OpensRound = false
		e.rounds.openers.Delete(t.number)
		e.rounds.Release(t.tenantName())
	}
	t.takeRounds(place{}, place{})
}

// isLineTooLong reports whether a new task of the tenant would wait for too many rounds.
func (e *Engine) isLineTooLong(tenant *tenantLoad) bool {
	// A task that has yet to read is among those whose calls are only planned. But a call that
	// is made in the round stays planned for as long as its task waits in the line.
	unread := 0
	for _, in := range tenant.route {
		if !in.Health.InRound {
			unread = max(unread, in.Of.Planned)
		}
	}
	likely := func(tasks int) int { return int(int64(tasks) * e.state.FoundRoundsPpm / million) }
	held := e.rounds.Held(tenant.name) + likely(min(unread, tenant.tasks))
	return e.areTooManyRounds(tenant, likelyWork, e.rounds.Total()+likely(unread), held, e.roundUS(tenant))
}

// roundUS is half as long again as a lone task's round, since it may have to wait for the slowest of many calls.
func (e *Engine) roundUS(tenant *tenantLoad) int64 { return e.loneRoundUS(tenant) * 3 / 2 }

// loneRoundUS is a turn of each system that tasks call while they hold a value, or of the slowest
// system until one has been seen to be.
func (e *Engine) loneRoundUS(tenant *tenantLoad) int64 {
	var sum, slowest int64
	for _, in := range tenant.route {
		if slowest = max(slowest, e.turnUS(in)); in.Health.InRound {
			sum += e.turnUS(in)
		}
	}
	if sum == 0 {
		sum = slowest
	}
	return sum
}
