package engine

import (
	"github.com/tidwall/btree"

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

func (r *rounds) add(t *Task) {
	r.openers.Insert(t.number)
	r.Take(t.Tenant)
}

// foreseeRound follows a new task's joining of its lanes.
func (t *Task) foreseeRound() {
	for i := range t.claims {
		for c := t.claims[i].ahead; c != nil; c = c.ahead {
			if c.task != t && c.tag == t.claims[i].tag {
				t.openRoundBehind(c.task)
				break
			}
		}
	}
}

// findRound follows a task's first wait for a stored value.
func (t *Task) findRound(ahead *Task) {
	if state := t.engine.state; !state.Settings.Total {
		t.chainBehind(ahead)
	} else if t.openRoundBehind(ahead) {
		state.FoundRoundsPpm = min(state.FoundRoundsPpm+million/foundSamples, million)
	}
}

// openRoundBehind does nothing if the task is already in a later round than the other.
func (t *Task) openRoundBehind(ahead *Task) (opened bool) {
	next := t.engine.rounds.openers.Iter()
	if t.OpensRound || next.Seek(ahead.number+1) && next.Key() < t.number {
		return false
	}
	t.OpensRound = true
	t.engine.rounds.add(t)
	return true
}

// leaveRound comes just before a task lets go of its claims.
func (t *Task) leaveRound() {
	e := t.engine
	if t.HoldsClaims && t.Result != Failed {
		e.state.FoundRoundsPpm -= (e.state.FoundRoundsPpm + foundSamples - 1) / foundSamples
	}
	if t.OpensRound {
		t.OpensRound = false
		e.rounds.openers.Delete(t.number)
		e.rounds.Release(t.Tenant)
	}
	t.takeRounds(place{}, place{})
}

// isLineTooLong reports whether a new task of the tenant would wait for too many rounds.
func (e *Engine) isLineTooLong(tenant string) bool {
	// A task that has yet to read is among those whose calls are only planned. But a call that
	// is made in the round stays planned for as long as its task waits in the line.
	unread := 0
	for _, in := range e.directory.routeOf(tenant) {
		if !in.Health.InRound {
			unread = max(unread, in.system.planned)
		}
	}
	likely := func(tasks int) int { return int(int64(tasks) * e.state.FoundRoundsPpm / million) }
	held := e.rounds.Held(tenant) + likely(min(unread, e.share.Held(tenant)))
	return e.areTooManyRounds(tenant, likelyWork, e.rounds.Total()+likely(unread), held, e.roundUS(tenant))
}

// roundUS is half as long again as a lone task's round, since it may have to wait for the slowest of many calls.
func (e *Engine) roundUS(tenant string) int64 { return e.loneRoundUS(tenant) * 3 / 2 }

// loneRoundUS is a turn of each system that tasks call while they hold a value, or of the slowest
// system until one has been seen to be.
func (e *Engine) loneRoundUS(tenant string) int64 {
	var sum, slowest int64
	for _, in := range e.directory.routeOf(tenant) {
		if slowest = max(slowest, e.turnUS(in)); in.Health.InRound {
			sum += e.turnUS(in)
		}
	}
	if sum == 0 {
		sum = slowest
	}
	return sum
}
