package engine

import (
	"unsafe"

	"github.com/cespare/xxhash/v2"

	"larchfield.example/unidose/internal/core/engine/outbound"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
)

// A call has a binding while an attempt at it is out. Every change of one is in this file, but for its loading.

func (c call) bind(request []byte, requestSum uint64) {
	e := c.task.engine
	e.assert(c.Stage == wire.Call_PLANNED || c.Stage == wire.Call_NEEDED, "a call is made only if no attempt is out or answered")
	e.assert(!c.task.Suspended && !c.task.isDecided(), "a call is made only for a task that may go on")
	c.Early = c.Early || c.task.Position == 0
	id, in := c.scratchID(), c.instance()
	idSum := xxhash.Sum64(id)
	c.change(func() {
		c.Stage, c.Epoch, c.BoundAfterUs = wire.Call_BOUND, in.Number, e.stampUS-c.task.StampUs
		c.madeToName, c.shimName = in.Name, in.ShimName
		b := &c.Binding
		*b = binding{}
		b.Nonce, b.Number, b.Tick, b.OnProbation = in.Nonce, in.NextNumber(), e.state.Ticks, in.Breaker.OnProbation()
		b.DueTick, b.BoundMs, b.RequestBytes, b.check = e.state.Ticks+c.patience(), e.state.NowMs, uint32(len(request)), batch.CheckOfSum(idSum)
	})
	c.keepForFollowUp(request)
	in.NoteCall(e.state.NowMs)
	in.Breaker.Sent(e.state.Ticks)
	if c.counted.State == outbound.Probing && e.pool.MayDeferFor(c.spec.system, c.task.isFact) {
		in.Breaker.SentDeferredProbe(e.state.Ticks)
	}
	vote := batch.Vote{Call: unsafe.String(&id[0], len(id)), Request: request, StaleMs: c.staleMS()}
	e.pool.CastSummed(in, &vote, idSum, requestSum)
	c.wakeBehind()
}

// unbind is an edit for change, which forgets the attempt that is out, if one is.
func (c call) unbind(stage wire.Call_Stage) {
	c.Stage, c.Binding, c.shimName = stage, binding{}, 0
	if c.task.hasRare {
		c.ownRare().Settlers, c.ownRare().rareBinding = nil, rareBinding{}
	}
}

// doubtUnsent puts a call straight into doubt. It takes the place of bind, and casts no vote.
func (c call) doubtUnsent() {
	ticks := c.task.engine.state.Ticks
	c.change(func() {
		c.Stage, c.Binding = wire.Call_BOUND, binding{Tick: ticks, InDoubt: true}
		c.ownRare().DoubtTick = ticks
	})
	c.task.engine.wake(c.task) // It can no longer fail, so a call that it has started beside this one need not wait.
}

// becomeInDoubt is an edit for change. A call that is in doubt already keeps the time when that began.
func (c call) becomeInDoubt() {
	if !c.inDoubt() {
		c.Binding.InDoubt, c.ownRare().DoubtTick = true, c.task.engine.state.Ticks
	}
}

// loseEpoch is an edit for change, for a call that was awaited when its epoch ended.
func (c call) loseEpoch(inDoubt bool) {
	c.Binding.InDoubt, c.ownRare().DoubtTick = inDoubt, c.task.engine.state.Ticks
}

// noteNoReply is an edit for change, for an exchange that ended with none.
func (c call) noteNoReply() { c.Binding.NoReply = true }

// noteBadReply is an edit for change.
func (c call) noteBadReply(bad *wire.BadReply) {
	c.ownRare().BadReplies++
	c.Binding.Performed = c.Binding.Performed || bad.Performed
	c.Binding.Endless = c.Binding.Endless || bad.Endless
}

// notePerformed keeps a reply which proves that the attempt was performed, though it can't answer the call.
func (c call) notePerformed(heard []byte) { c.ownRare().Heard, c.Binding.Performed = heard, true }

// noteAlone says that nothing but this attempt keeps its task from failing.
func (c call) noteAlone() { c.Binding.Alone = true }

// stopAsking leaves the attempt to a person.
func (c call) stopAsking() { c.Binding.Stopped = true }
