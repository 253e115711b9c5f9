package engine

import "larchfield.example/unidose/internal/core/wire"

// A state is where a call stands with its system. It follows from the saved Call and Epoch.
type state uint8

const (
	// idle: the call has been answered or dropped.
	idle state = iota
	// planned: the task may turn out to need it.
	planned
	// needed: the task will make it, and no attempt is out.
	needed
	// awaited: it is out in the open epoch, and its reply is not yet late.
	awaited
	// probing: it is awaited, and was made while its system was on probation. An attempt that
	// follows a settled void is not, or a call that the system always drops would take every turn.
	probing
	// draining: it is out in an epoch that has closed, whose shim may still report its reply.
	draining
	// doubted: it is out, and in doubt.
	doubted
)

func (c *call) state() state {
	switch {
	case c.Stage == wire.Call_PLANNED:
		return planned
	case c.Stage == wire.Call_NEEDED:
		return needed
	case c.Stage != wire.Call_BOUND:
		return idle
	case c.Binding.InDoubt:
		return doubted
	case !c.system.Open || c.Epoch != c.system.Number:
		return draining
	case c.Binding.OnProbation && c.SettledVoids == 0:
		return probing
	}
	return awaited
}

func (s state) isAwaited() bool { return s == awaited || s == probing }

// A standing says which totals a call is part of.
type standing struct {
	state
	// unsure says that it holds its whole lane, and resumed that it is needed or awaited
	// by a task that was parked. If that task has a fault, a needed call is stuck instead.
	// One that keeps being void is neither, except as a probe, or such calls would stop the drain.
	unsure, resumed, stuck bool
	// bytes is the length of its request, while it is out.
	bytes uint32
}

func (c *call) standing() standing {
	s := c.state()
	resumed := (s == needed || s.isAwaited()) && c.task.Resumed != 0 && (c.SettledVoids < backedOffVoids || c.Binding.GetOnProbation())
	stuck := resumed && s == needed && c.task.Fault != ""
	return standing{s, (s == draining || s == doubted) && c.claim.lane != nil && !c.LeftLane, resumed && !stuck, stuck, c.Binding.GetRequestBytes()}
}

// totals count a system's calls by their states. Probing calls are counted as awaited too.
type totals struct{ planned, needed, awaited, awaitedBytes, probing, inDoubt, resumed int }

func (t *totals) add(s standing, sign int) {
	switch s.state {
	case doubted:
		t.inDoubt += sign
	case planned:
		t.planned += sign
	case needed:
		t.needed += sign
	case probing:
		t.probing += sign
	}
	if s.isAwaited() {
		t.awaited += sign
		t.awaitedBytes += sign * int(s.bytes)
	}
	if s.resumed {
		t.resumed += sign
	}
}

// change makes an edit, and keeps the totals true if the edit is to the call or to its
// epoch.
func (c *call) change(edit func()) {
	wasUnsure, wasPlanned := c.counted.unsure, c.Stage == wire.Call_PLANNED
	c.count(-1)
	edit()
	c.count(+1)
	if wasPlanned && c.Stage != wire.Call_PLANNED {
		c.countUse()
	}
	if lane := c.claim.lane; wasUnsure && lane.unsure == 0 {
		for claim := range lane.all() {
			c.task.engine.wake(claim.task)
		}
	}
}

// count adds the call to the totals and the bound calls (+1), or takes back what was last added (-1).
func (c *call) count(sign int) {
	e, bound := c.task.engine, c.Stage == wire.Call_BOUND
	if sign > 0 {
		c.counted = c.standing()
	}
	c.system.totals.add(c.counted, sign)
	if c.counted.unsure {
		c.claim.lane.unsure += sign
	}
	if c.counted.state == needed && sign > 0 {
		c.system.needers.Take(c.task.Tenant)
	} else if c.counted.state == needed {
		c.system.needers.Release(c.task.Tenant)
	}
	if c.counted.stuck && sign > 0 {
		e.stuck.Take(c.task.Tenant)
	} else if c.counted.stuck {
		e.stuck.Release(c.task.Tenant)
	}
	if bound && sign > 0 {
		e.bound.add(c)
		e.byNumber.add(&c.numbered, placeOf(c.Binding.GetNonce(), c.Binding.GetNumber()), c)
	} else if bound {
		e.bound.remove(c)
		e.byNumber.remove(&c.numbered)
	}
}

// boundCalls has every call that is out, in no order that may matter.
type boundCalls []boundCall

// A boundCall repeats what a tick looks at, which saves it a visit to each call.
type boundCall struct {
	call       *call
	dueTick    uint64
	lacksReply bool
}

func (b *boundCalls) add(c *call) {
	c.boundAt = len(*b)
	*b = append(*b, boundCall{c, c.Binding.DueTick, c.lacksReply()})
}

func (b *boundCalls) remove(c *call) {
	calls, last := *b, len(*b)-1
	calls[c.boundAt], calls[last].call.boundAt = calls[last], c.boundAt
	calls[last], *b = boundCall{}, calls[:last]
}
