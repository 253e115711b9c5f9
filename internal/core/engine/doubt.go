package engine

import (
	"cmp"
	"slices"
	"strings"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine/breaker"
	"larchfield.example/unidose/internal/core/engine/lanes"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
)

// trySettle asks the system what became of a call in doubt, if it can be asked
// and now is the time.
func (e *Engine) trySettle(call call) {
	if !call.inDoubt() {
		return
	}
	hasItsTurn := call.Overtaken || !call.canBeOvertaken()
	if hasItsTurn || call.mayRevealRecipient() {
		e.askIfDue(call, false)
	}
}

// askIfDue is for a call in doubt, and has no regard for its lane.
func (e *Engine) askIfDue(call call, inBatch bool) {
	in, binding := call.instance(), &call.Binding
	if binding.Stopped || !in.Settle || !call.mayBeAskedAbout() {
		return
	}
	if call.restsAfterUnprovenVoid() {
		return
	}
	early := call.mayAskEarly()
	if !early && call.rare().SettleEpoch == in.Number && !call.questionIsOverdue() {
		return
	}
	if !early && call.rare().BadReplies > 0 && !call.mayAskAgain() {
		return
	}
	if call.inGrace() {
		return
	}
	call.noteRecipient()
	e.ask(call, batch.Vote{Apart: call.isAskedApart(inBatch), Quizzes: strings.Join(call.quizzes(), " ")})
	if inBatch {
		call.ownRare().Batches++
	}
}

// quizzes begin with the proof. The others are to catch a system that has forgotten the call, and one that can say so itself needs no more.
func (c call) quizzes() []string {
	quizzes := c.rare().Recipient.GetQuizzes()
	if len(quizzes) == 0 || !c.instance().Abilities.GetMemory() {
		return quizzes
	}
	return []string{quizzes[0], callid.MemoryQuiz(c.task.tenantName(), c.Binding.BoundMs)}
}

// ask casts a vote about an attempt that is out, and lets the open epoch's shim answer for it.
func (e *Engine) ask(call call, vote batch.Vote) {
	in, binding := call.instance(), call.ownRare()
	e.vote(call, vote)
	binding.SettleEpoch, binding.SettleTick, binding.SettleMs = in.Number, e.state.Ticks, e.state.NowMs
	in.Breaker.Asked(e.state.Ticks)
	if !slices.Contains(binding.Settlers, in.Shim) {
		binding.Settlers = append(binding.Settlers, in.Shim)
	}
}

// mayBeAskedAbout reports whether a vote about the attempt can be cast now. In a restored cell its tenant may
// have gone to another instance, which would only say that it had never heard of it.
func (c call) mayBeAskedAbout() bool {
	e, in := c.task.engine, c.instance()
	return in.Open && c.madeTo() == in.Instance && in.VotesKept() < e.pool.MaxOut() && e.Halt() == ""
}

// questionIsOverdue goes by the cell's time as well, since most of a busy cell's ticks lag. But only the
// second tick that counts shows that the question has left, so a cell that stalls piles up no copies of it.
func (c call) questionIsOverdue() bool {
	e, b := c.task.engine, c.rare()
	return c.time().IsUp(b.SettleTick) || e.state.Ticks >= b.SettleTick+breaker.QuietTicks && e.state.NowMs >= b.SettleMs+e.pool.CallMS(c.instance())
}

// From backedOffVoids on, a call's attempts are made at their slowest pace.
const backedOffVoids = 3

// maxBatchesWithCalls bounds the connections that one answer can silence by being asked for in a batch.
const maxBatchesWithCalls = 3

// isAskedApart reports whether the call's answer is suspect. One that was bad, or was asked for
// and did not come, may be a line that never ends, which no other could pass on its socket.
//
// But questions that go apart pass each other, and a batch was most likely lost as a whole. So it
// is repeated with the calls, where it keeps its order.
func (c call) isAskedApart(inBatch bool) bool {
	b := c.rare()
	keepsOrder := inBatch && b.Batches < maxBatchesWithCalls
	return b.BadReplies > 0 || b.SettleEpoch != 0 && !keepsOrder
}

// graceTicks is how long an attempt is left alone before it is settled.
//
// A system may void a call that is merely waiting in its queue. If it is slow, every
// attempt would then be voided just before its turn. So once that may have happened, the
// attempts get one, two and then always four times a call's time.
//
// A shim that lies could have a call performed once for each void. So if the task can still
// fail, the unit is at least a tenth of its deadline, which then comes before a sixth attempt.
func (c call) graceTicks() uint64 {
	if c.rare().SettledVoids == 0 {
		return 0
	}
	settings := c.task.engine.state.Settings
	unit := c.time().Call
	if !c.spec.Harmless && c.task.canFailBut(c) {
		unit = max(unit, uint64(settings.DeadlineMs/10/tickMS))
	}
	return unit << (min(c.rare().SettledVoids, backedOffVoids) - 1)
}

// inGrace goes by the cell's time as well, since most of a busy cell's ticks lag. The question takes as long
// to leave such a cell as the call did, so the system is given no less. The ticks are for a time that is set back.
func (c call) inGrace() bool {
	state, grace := c.task.engine.state, c.graceTicks()
	return state.Ticks < c.Binding.Tick+grace && state.NowMs < c.Binding.BoundMs+int64(grace)*tickMS
}

// canBeOvertaken reports whether a later call of the lane may still arrive.
//
// Say A and then B sit in a dead shim's socket buffer. Were A settled first, it
// would be void, B could still be performed, and A's next attempt would come
// after B. So a lane is settled from its newest call back.
func (c call) canBeOvertaken() bool { return c.nextOut().exists() }

// nextOut returns the first later call of the lane that is out, or none.
func (c call) nextOut() call {
	for behind := c.behind(); behind.exists(); behind = behind.behind() {
		if behind.Stage == wire.Call_BOUND {
			return behind
		}
		if behind.Voids == 0 {
			break // It was never bound, so neither was any after it.
		}
	}
	return noCall
}

// maxSettledInTurn is how many of a lane's doubts may each wait for the answer about the one behind it.
const maxSettledInTurn = 8

// mayJoinBatch reports whether the question about a call in doubt may lead a batch, or follow that about the next
// call without waiting for its answer. Hundreds of calls may be void, and a round trip for each would outlast the deadline.
//
// A system that takes its questions in order still settles the lane from its newest call back. None is bound
// to, so this is only for a call whose task can fail, as it must if a later call arrives between two questions.
func (c call) mayJoinBatch() bool {
	next, epoch := c.nextOut(), c.instance().Number
	mayFail := c.inDoubt() && c.Binding.Alone && c.task.canFailBut(c)
	needsAsking := c.rare().SettleEpoch != epoch || c.lostItsBatch()
	followsNext := !next.exists() || next.rare().SettleEpoch == epoch
	return mayFail && needsAsking && followsNext
}

// isInBatch reports whether the call has been asked about in one, and in the open epoch.
func (c call) isInBatch() bool {
	return c.rare().Batches > 0 && c.rare().SettleEpoch == c.instance().Number
}

// lostItsBatch reports whether none of its answers has come for a call's time. To repeat one that is only slow would slow it further.
func (c call) lostItsBatch() bool {
	return c.isInBatch() && c.rare().Batches < maxBatchesWithCalls && c.questionIsOverdue()
}

// awaitBatch follows the answer about a later call of the lane, which shows that this one's may be on its way.
func (c call) awaitBatch() {
	if state := c.task.engine.state; c.isInBatch() && !c.questionIsOverdue() {
		c.ownRare().SettleTick, c.ownRare().SettleMs = state.Ticks, state.NowMs
	}
}

func (e *Engine) resolve(resolve *wire.Resolve) Receipt {
	tenant, _, _ := callid.Parse(resolve.GetReply().GetCall())
	if refusal := e.Serves(tenant); refusal == Elsewhere || refusal == Halted {
		return Receipt{Refusal: refusal, Owner: e.Owner(tenant)}
	}
	call := e.boundCall(resolve.GetReply().GetCall())
	if !call.exists() || !call.inDoubt() {
		return Receipt{Refusal: NotInDoubt}
	}
	if resolve.Instance != call.madeTo() {
		return Receipt{Refusal: OtherInstance}
	}
	body := resolve.Reply.Body
	if call.contradicts(body, resolve.Logged) {
		return Receipt{Refusal: Replied}
	}
	if len(body) > 0 && !e.program.Understands(call.spec.index, body) {
		return Receipt{Refusal: Malformed}
	}
	if len(body) == 0 && resolve.Redeliveries != call.redeliveries() {
		return Receipt{Refusal: Redelivered}
	}
	if len(body) == 0 && (call.Binding.Nonce == call.instance().Nonce || call.redeliveries() > 0 && call.rare().SettleEpoch == call.instance().Number) {
		// Its epoch may yet forward the attempt, and has calls out behind it.
		e.shut(call.instance(), true)
	}
	e.settle(call, body, resolve.Logged)
	resolve.AtMs = e.state.NowMs
	call.task.ownRare().Resolutions = append(call.task.rare().Resolutions, resolve)
	e.fileChange("resolution", resolve.By, call.task.tenantName(), call.task.id(), call.task.request())
	return Receipt{}
}

// settle concludes an attempt on somebody's word. It keeps what is needed to judge
// the true reply, should that arrive after all.
func (e *Engine) settle(call call, body []byte, logged bool) {
	settled := &wire.Settled{
		Call: call.attemptID(), Reply: body, Logged: logged, Shim: call.shim(), Settlers: call.rare().Settlers, Heard: call.rare().Heard,
		UnprovenVoid: call.mayGetUnprovenVoid(),
	}
	if call.rare().SettledVoids > backedOffVoids {
		call.task.foldVoid(settled)
	}
	call.task.ownRare().Settled = append(call.task.rare().Settled, settled)
	e.conclude(call, body)
}

// foldVoid lets a void stand for the call's last one too, if the same shims speak for both.
// A call may be void without end, and its task must not grow.
func (t liveTask) foldVoid(void *wire.Settled) {
	for i, last := range slices.Backward(t.rare().Settled) {
		if callid.Name(last.Call) != callid.Name(void.Call) {
			continue
		}
		sameWitnesses := last.Instance == nil && last.Shim == void.Shim && slices.Equal(last.Settlers, void.Settlers)
		if len(last.Reply)+len(void.Reply) == 0 && sameWitnesses {
			void.VoidFrom = cmp.Or(last.VoidFrom, callid.Attempt(last.Call))
			t.ownRare().Settled = slices.Delete(t.rare().Settled, i, i+1)
		}
		return
	}
}

func (t liveTask) inDoubt() bool { return t.firstDoubt().exists() }

func (t liveTask) firstDoubt() call {
	for i := range t.callCount() {
		if t.call(i).inDoubt() {
			return t.call(i)
		}
	}
	return noCall
}

// blockedLanes remembers, while a tick looks for failures, which lanes have a task with a call in
// doubt or a fault. In total ordering one lane has every task, and many of them may be late at once.
type blockedLanes map[lanes.Lane]bool

func (known blockedLanes) has(e *Engine, l lanes.Lane) bool {
	blocked, looked := known[l]
	if !looked {
		for claim := range e.lanes.Queue(l) {
			task := e.claimant(claim)
			if blocked = task.inDoubt() || task.rare().Fault != ""; blocked {
				break
			}
		}
		known[l] = blocked
	}
	return blocked
}
