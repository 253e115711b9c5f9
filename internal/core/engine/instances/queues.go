package instances

import "slices"

// AwaitRoom lists a task that waits until the instance has room for its call.
func (in *Instance) AwaitRoom(number uint64) {
	in.isQueuedFor = true
	in.waiters.Insert(number)
}

// AwaitCredit lists a task that waits until it may stake itself on the instance.
func (in *Instance) AwaitCredit(tenant string, number uint64) {
	in.isQueuedFor = true
	in.heldBack.Insert(tenant, number)
}

// AwaitParking lists a task that will be parked if the instance defers its calls.
// It reports whether the instance does so now, by the same tests by which the task would be woken.
func (p *Pool) AwaitParking(in *Instance, number uint64, isFact bool) (isDue bool) {
	in.isQueuedFor = true
	if in.parkable.Insert(number); isFact {
		in.parkableFacts.Insert(number)
	}
	return p.Defers(in) || isFact && p.TakesNoFact(in)
}

// AwaitTurnOfFacts lists a fact whose call waits for as long as TakesNoFact.
func (in *Instance) AwaitTurnOfFacts(number uint64) {
	in.isQueuedFor = true
	in.heldFacts.Insert(number)
}

func (in *Instance) queued() int {
	return in.waiters.Len() + in.heldBack.Len() + in.parkable.Len() + in.parkableFacts.Len() + in.heldFacts.Len()
}

// Unlist takes a task out of every queue.
func (in *Instance) Unlist(number uint64) {
	in.waiters.Delete(number)
	in.heldBack.Delete(number)
	in.parkable.Delete(number)
	in.parkableFacts.Delete(number)
	in.heldFacts.Delete(number)
}

// HasQueues is false only if no task waits for it.
func (in *Instance) HasQueues() bool { return in.isQueuedFor }

// ReviewCredit goes with any change that may end a debt of the tenant.
func (p *Pool) ReviewCredit(in *Instance, tenant string) {
	if in.heldBack.Review(tenant) {
		p.Stir(in)
	}
}

// Stir goes with any change that may let a task go on which waits for the instance.
func (p *Pool) Stir(in *Instance) {
	if in.isQueuedFor && !in.stirred {
		p.stirQueues(in)
	}
}

func (p *Pool) stirQueues(in *Instance) {
	if in.isQueuedFor = in.queued() > 0; in.isQueuedFor {
		in.stirred, p.stirred = true, append(p.stirred, in)
	}
}

// A taskQueue has the numbers of tasks that wait for an instance.
type taskQueue interface{ Delete(number uint64) }

// FirstReady returns the earliest task that has waited for a stirred instance and may now go on, and
// the queue that it is in. If there is none, the queue is nil.
func (p *Pool) FirstReady() (first uint64, from taskQueue) {
	if len(p.stirred) == 0 {
		return 0, nil
	}
	p.stirred = slices.DeleteFunc(p.stirred, func(in *Instance) bool {
		number, queue := p.firstReadyAt(in)
		if in.stirred = queue != nil; in.stirred && (from == nil || number < first) {
			first, from = number, queue
		}
		return !in.stirred
	})
	return first, from
}

func (p *Pool) firstReadyAt(in *Instance) (first uint64, from taskQueue) {
	if number, ok := in.waiters.Min(); ok && p.HasRoom(in) {
		first, from = number, &in.waiters
	}
	if number, ok := p.firstThatMayStake(in); ok && (from == nil || number < first) {
		first, from = number, &in.heldBack
	}
	if number, ok := in.parkable.Min(); ok && (from == nil || number < first) && p.Defers(in) {
		first, from = number, &in.parkable
	}
	if in.parkableFacts.Len()+in.heldFacts.Len() == 0 {
		return first, from
	}
	facts := &in.heldFacts
	if p.TakesNoFact(in) {
		facts = &in.parkableFacts
	}
	if number, ok := facts.Min(); ok && (from == nil || number < first) {
		first, from = number, facts
	}
	return first, from
}

// MayStake reports whether one more of the tenant's tasks that need the instance may pass its point of no return.
func (p *Pool) MayStake(in *Instance, tenant string) bool {
	if !p.takesStakes(in) {
		return false
	}
	now := p.TimeAt(in)
	return in.Debts.DueTick(tenant, now.Call) <= now.Tick
}

// takesStakes is false if no tenant's task may, whatever its credit.
func (p *Pool) takesStakes(in *Instance) bool {
	if in.Breaker.OnProbation() {
		return !p.now.IsFenced() && p.isConnected(in)
	}
	return in.Breaker.MayStake()
}

// firstThatMayStake returns the earliest task that was held back, and for which mayStake now holds.
func (p *Pool) firstThatMayStake(in *Instance) (number uint64, found bool) {
	if in.heldBack.Len() == 0 || !p.takesStakes(in) {
		return 0, false
	}
	now := p.TimeAt(in)
	return in.heldBack.First(in.Debts, now.Tick, now.Call)
}

func (in *Instance) isOwed() bool {
	_, found := in.Debts.AnyOpen()
	return found
}
