package engine

import (
	"fmt"
	"slices"

	"larchfield.example/unidose/internal/core/wire"
)

// takesInReplay reports whether a fenced cell takes the step. It must own the same tenants at
// every page. It takes an undo before its own replay has begun, since the source's replay waits for that.
func (e *Engine) takesInReplay(step *wire.MoveStep) bool {
	if e.state.Replay == nil {
		return step.GetUndo() != nil && e.state.Fence != nil && e.otherHalt() == ""
	}
	return e.Replaying() && e.state.Replay.Pages == 0 && (step.GetCopy().GetAgain() || step.GetLearn() != nil || step.GetUndo() != nil)
}

// fenceForLostMove follows the news that a tenant which this cell serves has left it, or a page
// for one that it awaits. That can be only if a fence was lifted without the other cell's word.
func (e *Engine) fenceForLostMove(home *wire.Home) {
	e.raiseFence(&wire.Testimony{Witness: fmt.Sprintf("the move of %s to cell %s", home.Tenant, home.Cell), Point: &wire.Point{Cell: e.cell}, Disputed: true})
}

// discardTasks forgets the tasks in flight of a tenant that has left. It left only after
// they had all ended or been parked, so their true records went with it, and they must not end again here.
func (e *Engine) discardTasks(tenant string) {
	for _, task := range slices.Collect(e.allTasks()) {
		if e.homes.IsOrFollows(task.tenantName(), tenant) {
			task.leaveCopyBehind()
			task.vacate()
			task.abandonCalls()
			e.remove(task)
		}
	}
	e.endDecided()
}

// leaveCopyBehind is for a task that is discarded after it has stored its changes. Should the tenant's
// new cell have lost it too, that cell gets those changes from here, and must not run it from the top.
// What became of its calls that are out is for the action logs to say.
func (t liveTask) leaveCopyBehind() {
	if t.HoldsClaims || t.Suspended {
		return
	}
	if t.result() != "" {
		t.markEnded()
	}
	left := t.saved()
	left.Resumed, left.Parked = 0, left.Result == ""
	for _, call := range left.Calls {
		if call.Stage == wire.Call_BOUND {
			call.Stage, call.Binding = wire.Call_NEEDED, nil
		}
	}
	t.engine.leaveBehind(left, programOf(t.engine.rules, left))
}
