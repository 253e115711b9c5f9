package engine

import "slices"

// awaitRoom lists a task that waits until the instance has room for its call.
func (in *instance) awaitRoom(number uint64) {
	in.isQueuedFor = true
	in.waiters.Insert(number)
}

// awaitCredit lists a task that waits until it may stake itself on the instance.
func (in *instance) awaitCredit(tenant string, number uint64) {
	in.isQueuedFor = true
	in.heldBack.Insert(tenant, number)
}

// awaitParking lists a task that will be parked if the instance defers its calls.
func (in *instance) awaitParking(number uint64) {
	in.isQueuedFor = true
	in.parkable.Insert(number)
}

// unlist takes a task out of every queue.
func (in *instance) unlist(number uint64) {
	in.waiters.Delete(number)
	in.heldBack.Delete(number)
	in.parkable.Delete(number)
}

// hasQueues is false only if no task waits for it.
func (in *instance) hasQueues() bool { return in.isQueuedFor }

// reviewCredit goes with any change that may end a debt of the tenant.
func (p *pool) reviewCredit(in *instance, tenant string) {
	if in.heldBack.Review(tenant) {
		p.stir(in)
	}
}

// stir goes with any change that may let a task go on which waits for the instance.
func (p *pool) stir(in *instance) {
	if in.isQueuedFor && !in.stirred {
		p.stirQueues(in)
	}
}

func (p *pool) stirQueues(in *instance) {
	if in.isQueuedFor = in.waiters.Len()+in.heldBack.Len()+in.parkable.Len() > 0; in.isQueuedFor {
		in.stirred, p.stirred = true, append(p.stirred, in)
	}
}

// A taskQueue has the numbers of tasks that wait for an instance.
type taskQueue interface{ Delete(number uint64) }

// firstReady returns the earliest task that has waited for a stirred instance and may now go on, and
// the queue that it is in. If there is none, the queue is nil.
func (p *pool) firstReady() (first uint64, from taskQueue) {
	if len(p.stirred) == 0 {
		return 0, nil
	}
	p.stirred = slices.DeleteFunc(p.stirred, func(in *instance) bool {
		number, queue := p.firstReadyAt(in)
		if in.stirred = queue != nil; in.stirred && (from == nil || number < first) {
			first, from = number, queue
		}
		return !in.stirred
	})
	return first, from
}

func (p *pool) firstReadyAt(in *instance) (first uint64, from taskQueue) {
	if number, ok := in.waiters.Min(); ok && p.hasRoom(in) {
		first, from = number, &in.waiters
	}
	if number, ok := p.firstThatMayStake(in); ok && (from == nil || number < first) {
		first, from = number, &in.heldBack
	}
	if number, ok := in.parkable.Min(); ok && (from == nil || number < first) && p.defers(in) {
		first, from = number, &in.parkable
	}
	return first, from
}

// mayStake reports whether one more of the tenant's tasks that need the instance may pass its point of no return.
func (p *pool) mayStake(in *instance, tenant string) bool {
	if !p.takesStakes(in) {
		return false
	}
	now := p.timeAt(in)
	return in.debts.DueTick(tenant, now.Call) <= now.Tick
}

// takesStakes is false if no tenant's task may, whatever its credit.
func (p *pool) takesStakes(in *instance) bool {
	if in.breaker.OnProbation() {
		return !p.now.IsFenced() && p.isConnected(in)
	}
	return in.breaker.MayStake()
}

// firstThatMayStake returns the earliest task that was held back, and for which mayStake now holds.
func (p *pool) firstThatMayStake(in *instance) (number uint64, found bool) {
	if in.heldBack.Len() == 0 || !p.takesStakes(in) {
		return 0, false
	}
	now := p.timeAt(in)
	return in.heldBack.First(in.debts, now.Tick, now.Call)
}

func (in *instance) isOwed() bool {
	_, found := in.debts.AnyOpen()
	return found
}
