package engine

import (
	"strconv"
	"strings"

	"unidose/internal/wire"
)

// A call is one task's business with one system.
type call struct {
	wire.Call
	task   *Task
	system *system
	claim  claim
	// binding is the memory for Binding.
	binding wire.Binding
	// boundAt is its place among the bound calls.
	boundAt int
	// counted is what count last added to the system's and the lane's totals.
	counted struct{ needed, awaited, probing, inDoubt, unsure bool }
}

// attemptID comes from the log alone, never from a replica, term or connection,
// so that every replica, under every leader, means the same call by it.
func (c *call) attemptID() string { return string(c.scratchID()) }

func (c *call) scratchID() []byte {
	t := c.task
	id := strconv.AppendUint(append(append(t.engine.scratch[:0], t.Cell...), ':'), t.Position, 10)
	for _, name := range [...]string{t.Group, t.Id, c.system.Name} {
		id = append(append(id, ':'), name...)
	}
	t.engine.scratch = strconv.AppendUint(append(id, ':'), uint64(c.Voids)+1, 10)
	return t.engine.scratch
}

// taskOfCall returns the only task in flight that can have made the call, or nil.
func (e *Engine) taskOfCall(id string) *Task {
	digits, _, _ := strings.Cut(id[min(len(id), len(e.cell)+1):], ":")
	position, _ := strconv.ParseUint(digits, 10, 64)
	return e.tasks.get(position)
}

// boundCall returns nil unless the id is that of an attempt which is out.
func (e *Engine) boundCall(id string) *call {
	task := e.taskOfCall(id)
	if task == nil {
		return nil
	}
	for i := range task.calls {
		if call := &task.calls[i]; call.Stage == wire.Call_BOUND && string(call.scratchID()) == id {
			return call
		}
	}
	return nil
}

// ParseCall returns the task and the system that a call's id names.
func ParseCall(call string) (group, id, system string) {
	var parts [5]string
	for i := range parts {
		parts[i], call, _ = strings.Cut(call, ":")
	}
	return parts[2], parts[3], parts[4]
}

func (c *call) unfinished() bool {
	return c.Stage != wire.Call_DROPPED && c.Stage != wire.Call_ANSWERED
}

func (c *call) inDoubt() bool { return c.Binding.GetInDoubt() }

func (c *call) bind(request []byte) {
	e := c.task.engine
	c.change(func() {
		c.Stage = wire.Call_BOUND
		c.BoundAfterUs = e.stampUS - c.task.StampUs
		c.binding = wire.Binding{Owner: c.system.Owner, Number: c.system.nextNumber(), Tick: e.state.Ticks, OnProbation: c.system.Health.Probation}
		c.Binding = &c.binding
	})
	e.expectReply(c.system)
	e.vote(c, request)
	if behind := c.claim.behind; behind != nil {
		e.wake(behind.task)
	}
}

// vote asks the system's shim to make the call or, with no request, to settle it.
func (e *Engine) vote(c *call, request []byte) {
	vote := &wire.Vote{Call: c.attemptID(), Request: request}
	c.system.Stream = append(c.system.Stream, vote)
	e.table.digest.add(vote.Call, request)
}

// overtake tells the calls ahead in the lane that this one was performed.
func (c *call) overtake() {
	for ahead := c.claim.ahead; ahead != nil && !ahead.call.Overtaken; ahead = ahead.ahead {
		ahead.call.Overtaken = true
		if ahead.call.Stage != wire.Call_BOUND {
			c.task.engine.wake(ahead.task)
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
	c.finish(wire.Call_ANSWERED)
	e.wake(c.task)
}

// void takes back an attempt that is proven never to happen, which is the only
// way that a call is ever made again. It keeps its place in its lane, if it has one.
func (c *call) void() {
	if c.Stranded {
		return
	}
	c.change(func() {
		c.Stage, c.Binding = wire.Call_NEEDED, nil
		c.Voids++
		c.Overtaken = c.Overtaken || c.LeftLane
	})
	if c.task.Stranded {
		c.skipAttempts()
	}
	c.task.engine.wake(c.task)
}

// drop gives up a call that is not needed, or a harmless one that is still out.
func (c *call) drop() { c.finish(wire.Call_DROPPED) }

func (c *call) finish(stage wire.Call_Stage) {
	c.task.engine.table.digest.addNumber(c.task.Position<<8 | uint64(stage))
	c.change(func() { c.Stage, c.Binding, c.Overtaken, c.LeftLane, c.Stranded = stage, nil, false, false, false })
	c.task.engine.leave(&c.claim)
}

// change keeps the totals true across an edit to the call or to its epoch.
func (c *call) change(edit func()) {
	wasUnsure := c.counted.unsure
	c.count(-1)
	edit()
	c.count(+1)
	if lane := c.claim.lane; wasUnsure && lane.unsure == 0 {
		for claim := range lane.all() {
			c.task.engine.wake(claim.task)
		}
	}
}

// count adds the call to the totals and the index of bound calls (+1), or takes
// back what was last added (-1).
func (c *call) count(sign int) {
	e, bound := c.task.engine, c.Stage == wire.Call_BOUND
	if sign > 0 {
		c.counted.needed = c.Stage == wire.Call_NEEDED
		c.counted.inDoubt = c.inDoubt()
		c.counted.awaited = bound && !c.inDoubt() && c.system.Open && c.Binding.Owner == c.system.Owner
		c.counted.probing = c.counted.awaited && c.Binding.OnProbation
		c.counted.unsure = bound && !c.counted.awaited && c.claim.lane != nil && !c.LeftLane
	}
	if c.counted.needed {
		c.system.needed += sign
	}
	if c.counted.awaited {
		c.system.awaited += sign
	}
	if c.counted.probing {
		c.system.probing += sign
	}
	if c.counted.inDoubt {
		c.system.inDoubt += sign
	}
	if c.counted.unsure {
		c.claim.lane.unsure += sign
	}
	if bound && sign > 0 {
		e.bound.add(c)
	} else if bound {
		e.bound.remove(c)
	}
}

// boundCalls has every call that is out, in no order that may matter.
type boundCalls []boundCall

// A boundCall repeats what a tick looks at, which saves it a visit to each call.
type boundCall struct {
	call    *call
	tick    uint64
	inDoubt bool
}

func (b *boundCalls) add(c *call) {
	c.boundAt = len(*b)
	*b = append(*b, boundCall{c, c.Binding.Tick, c.inDoubt()})
}

func (b *boundCalls) remove(c *call) {
	calls, last := *b, len(*b)-1
	calls[c.boundAt], calls[last].call.boundAt = calls[last], c.boundAt
	calls[last], *b = boundCall{}, calls[:last]
}

func (e *Engine) reply(reply *wire.Reply) {
	call := e.boundCall(reply.Call)
	if call == nil {
		return // A copy, or the reply to a harmless call that was dropped.
	}
	switch {
	case len(reply.Body) == 0 && call.Binding.Performed:
		// The system contradicts itself, and a second attempt could be a second dose.
		call.takeBadReply(&wire.BadReply{})
	case len(reply.Body) == 0:
		// This ends no probation: a system may settle calls and yet perform none.
		e.conclude(call, nil)
	case call.task.program.Understands(call.system.index, reply.Body):
		call.system.Health.BadInARow = 0
		e.hear(call)
		e.conclude(call, reply.Body)
	default:
		call.takeBadReply(&wire.BadReply{Performed: true})
	}
}

// conclude ends an attempt with a reply that its task understands, or with no body as void.
func (e *Engine) conclude(call *call, body []byte) {
	ahead, wasInDoubt := call.claim.ahead, call.inDoubt()
	if len(body) == 0 {
		call.void()
	} else {
		call.answer(body)
	}
	for ; wasInDoubt && ahead != nil; ahead = ahead.ahead {
		e.trySettle(ahead.call)
	}
}
