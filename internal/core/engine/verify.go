package engine

import (
	"maps"
	"slices"

	"larchfield.example/unidose/internal/core/fair"
	"larchfield.example/unidose/internal/core/invariant"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
)

// assert is invariant.Assert, and also sets Err. The engine's steps are called from the
// rules, which might recover from the panic. The replica then still stops, with no effect.
func (e *Engine) assert(holds bool, claim string) {
	if !holds {
		e.violate(invariant.Violation(claim))
	}
}

func (e *Engine) violate(violation invariant.Violation) {
	e.table.fail(violation)
	panic(violation)
}

// Verify panics unless all that the engine derives from its tasks equals a recount. It
// may be called between two entries, and takes time for every task in flight.
//
// Restore makes just such a recount. So where this fails, a replica that has restarted
// would have gone another way than its peers.
func (e *Engine) Verify() {
	e.assert(len(e.woken) == 0 || !e.runs(), "every task has gone as far as it can")
	e.verifyTasks()
	e.verifyCalls()
	e.verifyLanes()
}

func (e *Engine) verifyTasks() {
	var share, rounds fair.Share
	var last, unplaced uint64
	chained := chains{}
	for task := range e.tasks.all() {
		e.assert(last < task.number && (task.Admission <= e.state.LastAdmission || task.Inherited), "tasks are in order of admission")
		e.assert(task.Position <= e.state.LastPosition || task.Inherited, "a task's position has been given out")
		if task.Position == 0 {
			e.assert(task.canFail() && task.Result == "" && len(task.Reads) == 0, "a task without a position has neither read nor changed anything")
			unplaced++
		}
		e.assert(e.named(task.key) == task, "a task is found by its name")
		e.assert(task.Result == "" || e.state.Settings.GetTotal(), "a decided task ends at once, except in total ordering")
		last = task.number
		share.Take(task.Tenant)
		if task.OpensRound {
			rounds.Take(task.Tenant)
			e.assert(task.HoldsClaims && e.rounds.openers.Contains(task.number), "a task that opens a round is among the openers")
		}
		e.assert(task.PlacedRound == nil || task.HoldsClaims, "a task is in a chain only while it holds its claims")
		e.assert(task.UnplacedRound == nil || task.Position == 0, "a task with a position is in no chain of those that have none")
		chained.count(task, +1)
	}
	e.assert(len(chained) == len(e.chains), "chains hold only tasks in flight")
	for _, chain := range slices.Sorted(maps.Keys(chained)) {
		e.assert(slices.Equal(chained[chain], e.chains[chain]), "a chain's rounds equal a recount")
	}
	e.assert(e.state.LastAdmission == e.state.LastPosition+unplaced || e.state.Replay != nil, "every task that was admitted takes one position")
	e.assert(share.Total() == e.tasks.Len() && share.Total() == e.byName.len(), "the count of tasks equals a recount")
	e.assert(share.Equal(&e.share) && rounds.Equal(&e.rounds.Share), "each tenant's share equals a recount")
}

func (e *Engine) verifyCalls() {
	bound, stuck := 0, fair.Share{}
	for _, system := range e.systems {
		var recount totals
		var needers fair.Share
		for call := range e.callsTo(system) {
			isBound := call.Stage == wire.Call_BOUND
			e.assert(isBound == (call.Binding != nil), "a call has a binding just while it is out")
			e.assert(call.counted == call.standing(), "a call is counted as what it is")
			recount.add(call.counted, +1)
			if call.counted.state == needed {
				needers.Take(call.task.Tenant)
			}
			if call.counted.stuck {
				stuck.Take(call.task.Tenant)
			}
			if isBound {
				bound++
				e.assert(call.boundAt < len(e.bound) && e.bound[call.boundAt] == boundCall{call, call.Binding.DueTick, call.lacksReply()},
					"a call that is out is among the bound calls")
				e.assert(e.boundCall(call.attemptID()) == call, "a call that is out is found by its id")
				name := batch.NameCall(0, call.Binding.Nonce, call.Binding.Number, call.attemptID())
				e.assert(e.namedCall(system, name) == call, "a call that is out is found by its short name")
			}
		}
		e.assert(recount == system.totals && needers.Equal(&system.needers), "a system's totals equal a recount")
		e.assert(slices.EqualFunc(system.starts, startsOf(system.Votes), func(kept, found int) bool { return kept-system.starts[0] == found }),
			"the places of an epoch's votes equal a recount")
		e.assert(system.Open || len(system.Votes) == 0, "a closed epoch has no votes")
	}
	e.assert(bound == len(e.bound) && bound == e.byNumber.count, "every bound call is out")
	e.assert(stuck.Equal(&e.stuck), "each tenant's stuck calls equal a recount")
}

func (e *Engine) verifyLanes() {
	var lanes []*lane
	claims, joined, sets := map[*lane]int{}, map[*lane]int{}, map[*laneSet]bool{}
	visit := func(c *claim, belongs bool) {
		e.assert(belongs == (c.lane != nil), "a task is in just the lanes that it still needs")
		if belongs {
			if claims[c.lane]++; claims[c.lane] == 1 {
				lanes = append(lanes, c.lane)
			}
			sets[c.lane.set] = true
		}
		if belongs && c.task.Position != 0 {
			joined[c.lane]++
		}
	}
	for task := range e.tasks.all() {
		for i := range task.claims {
			visit(&task.claims[i], task.HoldsClaims)
		}
		for i := range task.calls {
			call := &task.calls[i]
			_, inLane := e.laneOf(task.plan, i)
			visit(&call.claim, inLane && call.unfinished() && !call.LeftLane)
		}
	}
	for _, l := range lanes {
		e.verifyLane(l, claims[l], joined[l])
	}
	e.assert(len(sets) == e.lanes.len(), "lanes hold only the claims of tasks in flight")
}

// verifyLane is given a count of the lane's claims, and of those whose tasks have a position.
func (e *Engine) verifyLane(l *lane, claims, joined int) {
	length, unsure, inSet := 0, 0, 0
	var ahead *claim
	for c := range l.all() {
		e.assert(c.lane == l && c.ahead == ahead, "a lane's links agree")
		e.assert(c.task.Position != 0 && (ahead == nil || ahead.task.Position <= c.task.Position), "a lane is in position order")
		if c.call != nil && c.call.counted.unsure {
			unsure++
		}
		ahead, length = c, length+1
	}
	reserved := 0
	for c := l.newest; c != nil; c = c.older {
		e.assert(c.lane == l && c.task.Position == 0 && (c.older == nil || c.older.newer == c && c.older.task.number <= c.task.number),
			"a lane's reservations are in order of admission")
		reserved++
	}
	e.assert(reserved == claims-joined, "a claim is either in its lane or among its reservations")
	for i := range l.set.lanes {
		inSet += l.set.lanes[i].claims
	}
	e.assert(l.last == ahead && e.findLanes(l.set.key) == l.set, "a lane is found by its name, and knows its ends")
	e.assert(l.claims == claims && joined == length && l.unsure == unsure && l.set.claims == inSet, "a lane's counts equal a recount")
}
