package engine

import (
	"larchfield.example/unidose/internal/core/engine/instances"
	"larchfield.example/unidose/internal/core/wire"
)

// A task stakes itself on each system that it will need, when it passes its point of no return. This file
// tells package credit of that, and holds back the tasks that may not yet.

// owedCall returns the call for which a task past its point of no return lacks the instance's reply, or none.
func (e *Engine) owedCall(in *instances.Instance, number uint64) call {
	task := e.numbered(number)
	if !task.exists() || task.canFail() {
		return noCall
	}
	for i := range task.callCount() {
		if call := task.call(i); call.instance() == in && call.unfinished() {
			return call
		}
	}
	return noCall
}

// anyOwed returns the call of one of the instance's debts, or none.
func (e *Engine) anyOwed(in *instances.Instance) call {
	if number, found := in.Debts.AnyOpen(); found {
		return e.owedCall(in, number)
	}
	return noCall
}

// isStakedBy reports whether a task that passes its point of no return with that call
// must be able to count on this one's system.
func (c call) isStakedBy(by call) bool {
	return c == by || c.Stage == wire.Call_NEEDED && !c.deferrable()
}

// stake notes that the task passes its point of no return by making the call.
func (t liveTask) stake(by call) {
	tick := t.engine.state.Ticks
	for i := range t.callCount() {
		call := t.call(i)
		if !call.isStakedBy(by) {
			continue
		}
		call.instance().Breaker.Stake(tick)
		call.instance().Debts.Prune(t.tenantName()) // An earlier attempt's debt is over, and must not pass for this one's.
		if call.becomesDebtBy(by) {
			call.instance().Debts.Lend(t.tenantName(), t.number, tick)
		}
	}
}

func (c call) becomesDebtBy(by call) bool {
	if !c.instance().Breaker.OnProbation() {
		return false
	}
	if c != by {
		return true
	}
	// The point of no return is a call to the very system that is away. Only a new call can show that it is
	// back, unless it can settle this one. And if it has voided this one, it may be well for all others.
	return c.instance().Settle && c.rare().SettledVoids == 0
}

// reviewCredit goes with any change that may end the task's debt to the instance.
func (t liveTask) reviewCredit(in *instances.Instance) {
	if in.HasQueues() {
		t.reviewHeldBack(in)
	}
}

// reviewHeldBack is apart so that reviewCredit is inlined.
func (t liveTask) reviewHeldBack(in *instances.Instance) {
	t.engine.pool.ReviewCredit(in, t.tenantName())
}
