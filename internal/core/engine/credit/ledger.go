// Package credit limits what tenants may risk at an instance that is away.
//
// A debt is a task that has passed its point of no return meanwhile, and still lacks that instance's reply.
// A tenant with no debt may make one. One with k debts may make another once the last is 2^k times a call's
// time old. Any fresh reply clears all debts.
//
// Nothing else counts: not why a task is stuck, nor what another tenant does.
package credit

import (
	"slices"
	"sort"
	"strings"

	"larchfield.example/unidose/internal/core/wire"
)

// maxDoublings keeps a wait from overflowing. It takes centuries to reach.
const maxDoublings = 32

// A Ledger has one instance's debts, which are replicated state that only it may change.
type Ledger struct {
	// debts are in order of tenant, and then of age. Some may be over.
	debts *[]*wire.Debt
	owes  func(task uint64) bool
}

// Over returns the ledger of those debts. It asks owes whether a task's debt is still open, so
// one that proves to have done nothing gives its credit back, and moves no clock.
func Over(debts *[]*wire.Debt, owes func(task uint64) bool) Ledger { return Ledger{debts, owes} }

// DueTick returns the tick from which the tenant may make another debt, if a call may take callTicks.
func (l Ledger) DueTick(tenant string, callTicks uint64) uint64 {
	from, to := l.span(tenant)
	open, lastTick := 0, uint64(0)
	for _, debt := range (*l.debts)[from:to] {
		if l.owes(debt.Task) {
			open, lastTick = open+1, debt.Tick
		}
	}
	if open == 0 {
		return 0
	}
	return lastTick + callTicks<<min(open, maxDoublings)
}

// Prune drops the tenant's debts that are over.
func (l Ledger) Prune(tenant string) {
	if from, to := l.span(tenant); from < to {
		open := slices.DeleteFunc((*l.debts)[from:to], l.isOver)
		*l.debts = slices.Delete(*l.debts, from+len(open), to)
	}
}

// Lend notes that the task passes its point of no return.
func (l Ledger) Lend(tenant string, task, tick uint64) {
	_, to := l.span(tenant)
	*l.debts = slices.Insert(*l.debts, to, &wire.Debt{Tenant: strings.Clone(tenant), Task: task, Tick: tick})
}

// Clear is for a fresh reply.
func (l Ledger) Clear() { *l.debts = nil }

// Trim is for each tick, and keeps AnyOpen quick.
func (l Ledger) Trim() {
	for len(*l.debts) > 0 && l.isOver((*l.debts)[0]) {
		*l.debts = (*l.debts)[1:]
	}
}

// AnyOpen returns the task of some debt that is open, if there is one.
func (l Ledger) AnyOpen() (task uint64, found bool) {
	for _, debt := range *l.debts {
		if l.owes(debt.Task) {
			return debt.Task, true
		}
	}
	return 0, false
}

func (l Ledger) isOver(debt *wire.Debt) bool { return !l.owes(debt.Task) }

// span says where the tenant's debts are.
func (l Ledger) span(tenant string) (from, to int) {
	debts := *l.debts
	if len(debts) == 0 {
		return 0, 0
	}
	to = sort.Search(len(debts), func(i int) bool { return debts[i].Tenant > tenant })
	from = sort.Search(to, func(i int) bool { return debts[i].Tenant >= tenant })
	return from, to
}
