package engine

import (
	"maps"
	"slices"

	"larchfield.example/unidose/internal/core/engine/outbound"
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

// A recount is what an instance's calls add up to.
type recount struct {
	outbound.Totals
	needers fair.Share
	resumed int
	out     map[outbound.Attempt]bool
}

func (e *Engine) verifyCalls() {
	recounts, stuck, planned := make([]recount, len(e.directory.instances)), fair.Share{}, make([]int, len(e.systems))
	for task := range e.tasks.all() {
		for i := range task.calls {
			call := &task.calls[i]
			e.assert(call.instance == e.directory.routeOf(task.Tenant)[call.spec.system.index], "a call is with its tenant's instance")
			if e.verifyCall(call, &recounts[call.instance.index]); call.counted.stuck {
				stuck.Take(task.Tenant)
			}
		}
	}
	for i, in := range e.directory.instances {
		e.verifyInstance(in, &recounts[i])
		planned[in.system.index] += in.Planned
	}
	e.assert(slices.EqualFunc(e.systems, planned, func(s *system, calls int) bool { return s.planned == calls }), "a system's planned calls equal a recount")
	e.assert(stuck.Equal(&e.stuck), "each tenant's stuck calls equal a recount")
}

func (e *Engine) verifyCall(call *call, r *recount) {
	e.assert((call.Stage == wire.Call_BOUND) == (call.Binding != nil), "a call has a binding just while it is out")
	e.assert(call.counted == call.standing(), "a call is counted as what it is")
	r.Add(call.counted.State, call.counted.bytes, +1)
	if call.counted.State == outbound.Needed {
		r.needers.Take(call.task.Tenant)
	}
	if call.counted.resumed {
		r.resumed++
	}
	if call.Binding == nil {
		return
	}
	if r.out == nil {
		r.out = map[outbound.Attempt]bool{}
	}
	r.out[call.attemptOut()] = true
	e.assert(e.boundCall(call.attemptID()) == call, "a call that is out is found by its id")
	name := batch.NameCall(call.instance.id, call.Binding.Nonce, call.Binding.Number, call.attemptID())
	e.assert(e.namedCall(call.instance, name) == call || !call.wasSent(), "a call that is out is found by its short name")
}

func (e *Engine) verifyInstance(in *instance, r *recount) {
	e.assert(r.Totals == in.Totals && r.resumed == in.resumed && r.needers.Equal(&in.needers), "an instance's totals equal a recount")
	e.assert(in.out.Len() == len(r.out), "a call that is out is in its instance's ring")
	for attempt := range in.out.All() {
		e.assert(r.out[attempt], "every call in a ring is out")
	}
	e.assert(in.IsSound(), "an epoch has votes only while it is open, and their places equal a recount")
	_, ready := e.firstReadyAt(in)
	e.assert(ready == nil || in.stirred, "no task waits for an instance that would let it go on")
	awake, _ := e.awake.Get(in.index)
	e.assert(in.awake == (awake == in) && (in.awake || in.Unfinished == 0), "an instance that has calls is awake")
	if !in.awake && in.Instance != nobody {
		e.assert(in.EqualVT(e.newInstance(in.system, in.Instance, nil).Epoch), "an instance that is asleep is as the table has it")
	}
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
			_, inLane := e.laneOf(task.plan, i, call.instance)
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
