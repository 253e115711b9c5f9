package engine

import (
	"slices"
	"strings"

	"github.com/tidwall/btree"

	"larchfield.example/unidose/internal/core/wire"
)

// While an instance is away, each tenant has its own credit with it. A debt is a task that has passed its point
// of no return meanwhile, and still lacks that instance's reply. A tenant with no debt may make one. One with k debts
// may make another once the last is 2^k times a call's time old.
//
// Nothing else counts: not why a task is stuck, nor what another tenant does.

// owedCall returns the task's call to the instance, or none if the debt is over.
func (e *Engine) owedCall(in *instance, debt *wire.Debt) call {
	task := e.numbered(debt.Task)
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

// firstOwed returns the call of one of the instance's debts, or none.
func (e *Engine) firstOwed(in *instance) call {
	for _, debt := range in.Health.Debts {
		if call := e.owedCall(in, debt); call.exists() {
			return call
		}
	}
	return noCall
}

// mayStake reports whether one more of the tenant's tasks that need the instance may pass its point of no return.
func (e *Engine) mayStake(in *instance, tenant string) bool {
	if !in.breaker.OnProbation() {
		return in.breaker.MayStake()
	}
	debts, last := 0, uint64(0)
	for _, debt := range in.breaker.DebtsOf(tenant) {
		if e.owedCall(in, debt).exists() {
			debts, last = debts+1, max(last, debt.Tick)
		}
	}
	now := e.timeAt(in)
	return debts == 0 || now.Tick >= last+now.Call<<min(debts, 32)
}

// isStakedBy reports whether a task that passes its point of no return with that call
// must be able to count on this one's system.
func (c call) isStakedBy(by call) bool {
	return c == by || c.Stage == wire.Call_NEEDED && !c.deferrable()
}

// stake notes that the task passes its point of no return by making the call.
func (t liveTask) stake(by call) {
	e := t.engine
	for i := range t.callCount() {
		call := t.call(i)
		if !call.isStakedBy(by) {
			continue
		}
		in := call.instance()
		if in.breaker.Stake(e.state.Ticks); !in.breaker.OnProbation() || call == by && (!in.Settle || call.rare().SettledVoids > 0) {
			continue // It performs nothing while it is away, and only a new call can show that it is back.
		}
		in.Health.Debts = slices.DeleteFunc(in.Health.Debts, func(debt *wire.Debt) bool { return !e.owedCall(in, debt).exists() })
		in.breaker.Lend(&wire.Debt{Tenant: strings.Clone(t.tenantName()), Task: t.number, Tick: e.state.Ticks})
	}
}

// holdBack has the task wait for its tenant's credit.
func (t liveTask) holdBack(in *instance) {
	if in.heldBack == nil {
		in.heldBack = map[string]*btree.Set[uint64]{}
	}
	if in.heldBack[t.tenantName()] == nil {
		in.heldBack[t.tenantName()] = new(btree.Set[uint64])
	}
	t.listIn(in.heldBack[t.tenantName()])
}

// firstWithCredit returns the earliest task that was held back and may now go on, and its queue.
func (e *Engine) firstWithCredit(in *instance) (first uint64, from *btree.Set[uint64]) {
	for tenant, queue := range in.heldBack {
		if number, ok := queue.Min(); !ok {
			delete(in.heldBack, tenant)
		} else if (from == nil || number < first) && e.mayStake(in, tenant) {
			first, from = number, queue
		}
	}
	return first, from
}
