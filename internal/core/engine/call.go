package engine

import (
	"cmp"
	"strconv"
	"strings"

	"larchfield.example/unidose/internal/core/engine/outbound"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
)

// A call is one task's part in one of the calls that the rules declare.
type call struct {
	wire.Call
	task *Task
	spec *declaredCall
	// instance is the one that serves its tenant now. Call.Instance names the one that it was made to.
	instance *instance
	claim    claim
	// counted is what count last added to the system's and the lane's totals.
	counted standing
	// check is that of the short name of the attempt that is out.
	check uint32
	// binding is the memory for Binding.
	binding wire.Binding
}

type declaredCall struct {
	CallSpec
	index  int
	system *system
}

// attemptID comes from the log alone, never from a replica, term or connection,
// so that every replica, under every leader, means the same call by it.
func (c *call) attemptID() string { return string(c.scratchID()) }

func (c *call) scratchID() []byte {
	e := c.task.engine
	e.scratch = appendAttemptID(e.scratch[:0], &c.task.Task, &c.Call, c.spec.Name, c.Voids+1)
	return e.scratch
}

// AttemptID returns the id of an attempt, counted from 1, at a task's call.
func AttemptID(task *wire.Task, callName string, attempt uint32) string {
	return string(appendAttemptID(nil, task, callNamed(task, callName), callName, attempt))
}

// callNamed returns nil if the build that ran the task had no such call.
func callNamed(task *wire.Task, callName string) *wire.Call {
	for name, call := range CallsOf(task) {
		if name == callName {
			return call
		}
	}
	return nil
}

// idNumber is the number that stands for the task in the ids of one of its calls.
func idNumber(task *wire.Task, call *wire.Call) uint64 {
	if call.GetLoggedCell() != "" {
		return call.LoggedNumber
	}
	if call.GetEarly() {
		return task.Admission
	}
	return task.Position
}

func appendAttemptID(id []byte, task *wire.Task, call *wire.Call, callName string, attempt uint32) []byte {
	id = strconv.AppendUint(append(append(id, cmp.Or(call.GetLoggedCell(), task.Cell)...), ':'), idNumber(task, call), 10)
	for _, name := range [...]string{task.Tenant, task.Id, callName} {
		id = append(append(id, ':'), name...)
	}
	return strconv.AppendUint(append(appendVersion(id, task, call), ':'), uint64(attempt), 10)
}

// boundCall returns nil unless the id is that of an attempt which is out.
func (e *Engine) boundCall(id string) *call {
	tenant, name, _ := ParseCall(id)
	index, known := FindCall(e.rules, CallName(id))
	task := e.named(indexKey(tenant, name))
	if task == nil || !known {
		return nil
	}
	if call := &task.calls[index]; call.Stage == wire.Call_BOUND && string(call.scratchID()) == id {
		return call
	}
	return nil
}

// namedCall is boundCall for the short name of a call to that instance, which may be nil.
func (e *Engine) namedCall(in *instance, name batch.CallName) *call {
	if ref, out := in.findOut(name); out {
		return e.callAt(ref)
	}
	return nil
}

func (in *instance) findOut(name batch.CallName) (ref outbound.Ref, out bool) {
	if in == nil {
		return 0, false
	}
	return in.out.Find(outbound.Name{Nonce: name.Nonce, Number: name.Number, Check: name.Check})
}

// wentTo reports whether the call's latest attempt was made to the instance with that id.
func wentTo(call *wire.Call, instance uint64) bool { return wire.InstanceID(call.Instance) == instance }

// ParseCall returns the task and the system that a call's id names.
func ParseCall(call string) (tenant, id, system string) {
	parts := splitCall(call)
	return parts[2], parts[3], SystemOf(parts[4])
}

// CallName returns the name of the CallSpec in a call's id.
func CallName(call string) string { return splitCall(call)[4] }

func splitCall(call string) (parts [5]string) {
	for i := range parts {
		parts[i], call, _ = strings.Cut(call, ":")
	}
	return parts
}

// ParseOrigin returns the cell that admitted a call's task, and the task's position there.
// A call that was made before the task had a position has its admission number in that place.
func ParseOrigin(call string) (cell string, position uint64) {
	cell, rest, _ := strings.Cut(call, ":")
	digits, _, _ := strings.Cut(rest, ":")
	position, _ = strconv.ParseUint(digits, 10, 64)
	return cell, position
}

func (c *call) unfinished() bool {
	return c.Stage != wire.Call_DROPPED && c.Stage != wire.Call_ANSWERED
}

// made reports whether the call is out or answered.
func (c *call) made() bool { return c.Stage == wire.Call_BOUND || c.Stage == wire.Call_ANSWERED }

// changesOutside reports whether the call has changed something outside, or still may.
func (c *call) changesOutside() bool { return !c.spec.Harmless && c.made() }

func (c *call) inDoubt() bool { return c.Binding.GetInDoubt() }

func (c *call) bind(request []byte) {
	e := c.task.engine
	e.assert(c.Stage == wire.Call_PLANNED || c.Stage == wire.Call_NEEDED, "a call is made only if no attempt is out or answered")
	e.assert(!c.task.Suspended && c.task.Result == "", "a call is made only for a task that may go on")
	c.Early = c.Early || c.task.Position == 0
	id := c.scratchID()
	c.change(func() {
		c.Stage, c.Epoch, c.Instance, c.check = wire.Call_BOUND, c.instance.Number, c.instance.Instance, batch.CheckOf(id)
		c.BoundAfterUs = e.stampUS - c.task.StampUs
		c.binding = wire.Binding{
			Nonce: c.instance.Nonce, Shim: c.instance.Shim, Number: c.instance.NextNumber(), Tick: e.state.Ticks, OnProbation: c.instance.breaker.OnProbation(),
			DueTick: e.state.Ticks + c.patience(), BoundMs: e.state.NowMs, RequestBytes: uint32(len(request)),
			FollowUp: c.keepForFollowUp(request),
		}
		c.Binding = &c.binding
	})
	c.instance.NoteCall(e.state.NowMs)
	c.instance.breaker.Sent(e.state.Ticks)
	if c.counted.State == outbound.Probing && e.mayDefer(c.spec.system) {
		c.instance.breaker.SentDeferredProbe(e.state.Ticks)
	}
	e.cast(c.instance, batch.Vote{Request: request, StaleMs: c.staleMS()}.Named(id))
	e.wakeBehind(&c.claim)
}

// vote asks the instance's shim about an attempt that is out.
func (e *Engine) vote(c *call, vote batch.Vote) { e.cast(c.instance, vote.Named(c.scratchID())) }

func (e *Engine) cast(in *instance, vote batch.Vote) {
	e.assert(in.Open && e.Halt() == "", "a vote is cast only in an open epoch of a cell that is not halted")
	in.AddVote(vote)
	e.announce(in)
	e.stir(in)
	e.table.digest.add(vote.Call, vote.Request)
}

// overtake tells the calls ahead in the lane that this one was performed.
func (c *call) overtake() {
	for next := c.claim.ahead; next != nil && !next.call.Overtaken; {
		ahead := next.call
		next, ahead.Overtaken = next.ahead, true
		if ahead.Stage != wire.Call_BOUND {
			c.task.engine.wake(ahead.task)
		}
		if ahead.Stage == wire.Call_NEEDED && ahead.HandedBack {
			ahead.giveWay()
		}
	}
}

// answer records the reply.
func (c *call) answer(reply []byte) {
	e := c.task.engine
	c.overtake()
	kept := append(c.task.replies, reply...)
	c.task.replies = kept
	c.Reply, c.AnsweredAfterUs = kept[len(kept)-len(reply):], e.stampUS-c.task.StampUs
	c.Shim, c.Settlers = c.Binding.GetShim(), c.Binding.GetSettlers()
	c.finish(wire.Call_ANSWERED)
	e.wake(c.task)
}

// void takes back an attempt that is proven never to happen, which is the only
// way that a call is ever made again. It keeps its place in its lane, if it has one.
func (c *call) void() {
	c.task.engine.assert(c.Stage == wire.Call_BOUND, "only an attempt that is out can be void")
	c.change(func() {
		c.Stage, c.Binding = wire.Call_NEEDED, nil
		c.Voids++
		c.Overtaken = c.Overtaken || c.LeftLane
	})
	c.task.engine.wake(c.task)
	c.takeProof()
	c.doubtIfFollowed()
	c.retryAhead()
}

// drop gives up a call that is not needed, or a harmless one that is still out.
func (c *call) drop() {
	c.task.engine.assert(!c.changesOutside(), "a call that may have changed something outside is never dropped")
	c.forget()
	c.countSpared()
	if c.Stage == wire.Call_BOUND {
		c.retryAhead()
	}
	c.finish(wire.Call_DROPPED)
}

func (c *call) finish(stage wire.Call_Stage) {
	c.task.engine.assert(c.unfinished(), "a call finishes once")
	c.task.engine.table.digest.addNumber(c.task.Admission<<8 | uint64(stage))
	c.change(func() { c.Stage, c.Binding, c.Overtaken, c.LeftLane, c.HandedBack = stage, nil, false, false, false })
	c.endPause()
	c.task.engine.leave(&c.claim)
}

// conclude ends an attempt with a reply that its task understands, or with no body as void.
func (e *Engine) conclude(c *call, body []byte) {
	// The doubts that may have waited for this one are found first, since an answer takes claims out of the lane.
	var doubts []*call
	for ahead := c.claim.ahead; c.inDoubt() && ahead != nil; ahead = ahead.ahead {
		if ahead.call.inDoubt() {
			doubts = append(doubts, ahead.call)
		}
	}
	if len(body) == 0 {
		c.void()
	} else {
		c.answer(body)
	}
	for _, doubt := range doubts {
		if len(body) == 0 && len(doubts) > maxSettledInTurn && doubt.mayJoinBatch() {
			e.askIfDue(doubt, true)
		} else {
			e.trySettle(doubt)
		}
	}
}
