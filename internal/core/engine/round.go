package engine

import (
	"larchfield.example/unidose/internal/core/engine/forecast"
	"larchfield.example/unidose/internal/core/engine/lanes"
	"larchfield.example/unidose/internal/core/engine/planning"
)

// Tasks that wait for each other go in rounds. Package forecast counts those, and this file finds who waits for whom.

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
	if e := t.engine; !e.state.Settings.Total {
		e.forecast.ChainBehind(&t.rounds, &ahead.rounds)
	} else if t.openRoundBehind(ahead) {
		e.forecast.NoteFoundRound()
	}
}

// openRoundBehind does nothing if the task is already in a later round than the other.
func (t liveTask) openRoundBehind(ahead liveTask) (opened bool) {
	if t.OpensRound || t.engine.forecast.HasRoundBetween(ahead.number, t.number) {
		return false
	}
	t.OpensRound = true
	t.engine.forecast.OpenRound(t.tenantName(), t.number)
	return true
}

// leaveRound comes just before a task lets go of its claims.
func (t liveTask) leaveRound() {
	e := t.engine
	if t.HoldsClaims && t.result() != planning.Failed {
		e.forecast.NoteServed()
	}
	if t.OpensRound {
		t.OpensRound = false
		e.forecast.CloseRound(t.tenantName(), t.number)
	}
	e.forecast.LeaveChains(&t.rounds)
}

// A lookout fills an outlook from the claims in a task's lanes.
type lookout struct{ outlook forecast.Outlook }

// addPlaced and addReserved are told whether the task waits until the other is done, or goes beside it.
func (l *lookout) addPlaced(e *Engine, ahead lanes.Claim, waits bool) {
	if ahead != 0 {
		e.forecast.SeePlaced(&l.outlook, &e.claimant(ahead).rounds, waits)
	}
}

func (l *lookout) addReserved(e *Engine, older lanes.Claim, waits bool) {
	if older != 0 {
		task := e.claimant(older)
		e.forecast.SeeReserved(&l.outlook, &task.rounds, task.number, waits)
	}
}

// placeInChain comes just before a task that has taken its position joins its lanes.
func (t liveTask) placeInChain() {
	if t.engine.state.Settings.GetTotal() {
		return
	}
	var wait lookout
	e := t.engine
	for _, c := range t.claims() {
		wait.addPlaced(e, e.lastTagged(e.lanes.LaneOf(c.claim), lanes.Queued, t.text(c.tag)), true)
	}
	for i := range t.callCount() {
		if call := t.call(i); call.claim != 0 {
			wait.addPlaced(e, e.lanes.Last(call.lane()), call.instance().IsStepped())
		}
	}
	e.forecast.TakePosition(&t.rounds, wait.outlook)
}
