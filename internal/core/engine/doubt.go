package engine

import (
	"slices"

	"larchfield.example/unidose/internal/core/wire"
)

// trySettle asks the system what became of a call in doubt, if it can be asked
// and now is the time.
func (e *Engine) trySettle(call *call) {
	system, binding := call.system, call.Binding
	if !call.inDoubt() || binding.Stopped || !system.Open || !system.Settle || len(system.Stream) >= e.maxOut() || e.Halt() != "" {
		return
	}
	early := call.mayAskEarly()
	if !early && binding.SettleEpoch == system.Number && !e.timeIsUp(binding.SettleTick) {
		return
	}
	if !early && binding.BadReplies > 0 && !call.mayAskAgain() {
		return
	}
	if e.state.Ticks < binding.Tick+call.graceTicks() {
		return
	}
	if !call.Overtaken && call.canBeOvertaken() {
		return
	}
	binding.SettleEpoch, binding.SettleTick = system.Number, e.state.Ticks
	system.Health.AskedTick = e.state.Ticks
	if !slices.Contains(binding.Settlers, system.Shim) {
		binding.Settlers = append(binding.Settlers, system.Shim)
	}
	e.vote(call, nil)
}

// graceTicks is how long an attempt is left alone before it is settled.
//
// A system may void a call that is merely waiting in its queue. If it is slow, every
// attempt would then be voided just before its turn. So once that may have happened
// twice, each attempt gets twice as long as the last.
func (c *call) graceTicks() uint64 {
	if c.SettledVoids < 2 {
		return 0
	}
	return uint64(c.task.engine.state.Settings.CallTicks) << (c.SettledVoids - 2)
}

// canBeOvertaken reports whether a later call of the lane may still arrive.
//
// Say A and then B sit in a dead shim's socket buffer. Were A settled first, it
// would be void, B could still be performed, and A's next attempt would come
// after B. So a lane is settled from its newest call back.
func (c *call) canBeOvertaken() bool {
	for behind := c.claim.behind; behind != nil; behind = behind.behind {
		if behind.call.Stage == wire.Call_BOUND {
			return true
		}
		if behind.call.Voids == 0 {
			break // It was never bound, so neither was any after it.
		}
	}
	return false
}

func (e *Engine) resolve(resolve *wire.Resolve) Receipt {
	tenant, _, _ := ParseCall(resolve.GetReply().GetCall())
	if refusal := e.Serves(tenant); refusal == Elsewhere || refusal == Halted {
		return Receipt{Refusal: refusal, Owner: e.Owner(tenant)}
	}
	call := e.boundCall(resolve.GetReply().GetCall())
	if call == nil || !call.inDoubt() {
		return Receipt{Refusal: NotInDoubt}
	}
	body := resolve.Reply.Body
	if call.contradicts(body) {
		return Receipt{Refusal: Replied}
	}
	if len(body) > 0 && !call.task.program.Understands(call.spec.index, body) {
		return Receipt{Refusal: Malformed}
	}
	if len(body) == 0 && call.Binding.Nonce == call.system.Nonce {
		// Its epoch may yet forward the attempt, and has calls out behind it.
		e.shut(call.system, true)
	}
	e.settle(call, body)
	resolve.AtMs = e.state.NowMs
	call.task.Resolutions = append(call.task.Resolutions, resolve)
	e.fileChange("resolution", resolve.By, call.task.Tenant, call.task.Id, call.task.Request)
	return Receipt{}
}

// settle concludes an attempt on somebody's word. It keeps what is needed to judge
// the true reply, should that arrive after all.
func (e *Engine) settle(call *call, body []byte) {
	settled := &wire.Settled{Call: call.attemptID(), Reply: body, Shim: call.Binding.Shim, Settlers: call.Binding.Settlers, Heard: call.Binding.Heard}
	call.task.Settled = append(call.task.Settled, settled)
	e.conclude(call, body)
}

func (t *Task) inDoubt() bool { return t.firstDoubt() != nil }

func (t *Task) firstDoubt() *call {
	for i := range t.calls {
		if t.calls[i].inDoubt() {
			return &t.calls[i]
		}
	}
	return nil
}

// blocked reports whether the task's latest run waited behind a call in doubt, or a fault.
func (t *Task) blocked() bool {
	if t.waitsInLane == nil {
		return false
	}
	for claim := range t.waitsInLane.lane.all() {
		if claim.task.inDoubt() || claim.task.Fault != "" {
			return true
		}
	}
	return false
}
