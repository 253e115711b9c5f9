package engine

import (
	"iter"

	"github.com/tidwall/btree"

	"larchfield.example/unidose/internal/core/fair"
	"larchfield.example/unidose/internal/core/wire"
)

// A system is an outside system with its latest epoch.
type system struct {
	Name string
	*wire.Epoch
	index int
	// harmless says that every call which the rules declare for it is.
	harmless bool
	// marked says that the rules declare one of its calls Deferrable.
	marked bool
	// waiters are the tasks that wait for it to have room, and heldBack those that
	// wait for its word before they pass their point of no return. parkable has those
	// that will be parked if it defers its calls.
	waiters, heldBack, parkable btree.Map[uint64, *Task]
	totals
	// needers counts its needed calls by their tenants.
	needers fair.Share
	starts  voteStarts
}

func (s *system) unavailable() Outcome { return Outcome{Failed, s.Name + "_unavailable"} }

func (e *Engine) system(name string) *system {
	for _, system := range e.systems {
		if system.Name == name {
			return system
		}
	}
	return nil
}

// callsTo goes through the calls of every task in flight, in order of admission.
func (e *Engine) callsTo(system *system) iter.Seq[*call] {
	return func(yield func(*call) bool) {
		for task := range e.tasks.all() {
			for i := range task.calls {
				if call := &task.calls[i]; call.system == system && !yield(call) {
					return
				}
			}
		}
	}
}

func (e *Engine) openEpoch(open *wire.OpenEpoch) {
	system := e.system(open.System)
	// Zero is what a shim with no epoch says that it holds, so nobody would find
	// an epoch with that nonce silent.
	if system == nil || open.Number != system.Number+1 || open.Nonce == 0 {
		return
	}
	e.shut(system, true)
	system.Epoch = &wire.Epoch{
		Number: open.Number, Nonce: open.Nonce, Shim: open.Shim, Open: true,
		Ordered: open.Ordered, Settle: open.Settle, Window: open.Window, SureWindow: open.SureWindow, Health: system.Health,
		Abilities: open.Abilities,
	}
	if open.Restarted {
		e.noteLostCalls(system)
	}
	for call := range e.callsTo(system) {
		e.trySettle(call)
		if call.unfinished() {
			e.wake(call.task) // The system may have become ordered.
		}
	}
}

func (e *Engine) closeEpoch(close *wire.CloseEpoch) {
	system := e.system(close.System)
	if system == nil {
		return
	}
	switch {
	case close.Number == system.Number+1:
		// It has overtaken its own OpenEpoch, which must now fail.
		e.shut(system, true)
		system.Number, system.Nonce = close.Number, close.Nonce
	case close.Nonce == system.Nonce && system.Open:
		// Only the first close counts. While a shim's own is on its way through a slow log,
		// the leader sees an epoch that nobody holds, and adds another.
		e.shut(system, !close.Draining)
		if !close.Draining {
			e.putOnProbation(system)
		}
	}
	if close.Restarted && close.Nonce == system.Nonce {
		e.noteLostCalls(system)
	}
	if close.Forwarded == nil {
		return
	}
	for call := range e.callsTo(system) {
		if b := call.Binding; b != nil && b.Nonce == close.Nonce && b.Number > *close.Forwarded && !call.contradicts(nil, true) {
			call.void()
		}
	}
}

// shut closes the system's epoch. That proves nothing about its calls: a shim
// that hasn't heard may go on forwarding them.
func (e *Engine) shut(system *system, doubt bool) {
	if !system.Open {
		return
	}
	e.noteLoss(system)
	system.Open, system.Votes, system.starts = false, nil, nil
	for call := range e.callsTo(system) {
		if call.counted.isAwaited() {
			call.change(func() { call.Binding.InDoubt, call.Binding.DoubtTick = doubt, e.state.Ticks })
		}
	}
}

func (e *Engine) forwarded(forwarded *wire.Forwarded) {
	system := e.system(forwarded.System)
	if system == nil || !system.Open || system.Nonce != forwarded.Nonce {
		return
	}
	if forwarded.PassedOver && forwarded.Through == system.nextNumber()-1 {
		e.noteLostCalls(system)
	}
	if forwarded.Through > system.Forwarded && forwarded.Through < system.nextNumber() {
		system.dropVotes(forwarded.Through)
		system.Window, system.SureWindow = forwarded.Window, forwarded.SureWindow
	}
}

// unsent takes back an attempt on the word of the epoch that it was bound to, open or closed.
func (e *Engine) unsent(unsent *wire.Unsent) {
	call := e.boundCall(unsent.Call)
	if call == nil || call.system.Name != unsent.System {
		return
	}
	if b := call.Binding; b.Nonce == unsent.Nonce && b.Number == unsent.Number && !b.Performed && !call.contradicts(nil, true) {
		switch {
		case unsent.NoReply:
			call.takeNoReply(unsent.RetryAfterMs)
		case unsent.Refused:
			call.takeRefusal(unsent.RetryAfterMs)
		case unsent.Late:
			call.takeBackLate()
		default:
			call.void()
		}
	}
}
