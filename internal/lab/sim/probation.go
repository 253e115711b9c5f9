package sim

import (
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/wire"
)

// longHang outlasts the time for a call, so that the probe goes into doubt. Meanwhile
// the system's shims die and return, and forget all that they had seen.
var longHang = fault{name: "system hangs while its shims restart", strike: func(w *world) {
	s, duration := w.anySystem(), w.between(w.setup.call, 2*w.setup.call)
	s.pause()
	w.later(duration, s.resume)
	for range w.random.IntN(4) {
		shim := oneOf(w.random, s.shims...)
		w.later(w.between(0, duration), func() {
			shim.crash()
			w.later(w.spread(ms, time.Second), shim.start)
		})
	}
}}

// A silence is a time in which a cell can hear nothing of a system: the system has sent
// no reply, and none that it sent before is still on its way.
type silence struct {
	// replies is the system's count, and tick the cell's, when it began.
	replies int
	tick    uint64
	// listing is the instance's then. A tenant that it is given later brings tasks that have made their calls.
	listing *wire.Instance
	// before is nil until the system is found to be away. Then it has the attempts at
	// the decisive call that were already made, and those of probes that are stuck.
	before map[string]bool
	// passed has those of the probes that may pass their turns on, though nothing else is wrong with them.
	passed map[string]bool
}

// checkProbation holds, at each of a cell's ticks, that once a silent system is found to
// be away at most one more task that needs it makes its decisive call. It is found away when
// the engine says so, and at the latest when one call has had all of its time.
func (c *cell) checkProbation(e *engine.Engine) {
	decisive, known := c.w.decisive()
	// A restored cell replays ticks that are long past, and may make no call at all until its fence is lifted.
	if !known || c.restored || e.Ticks() <= c.checkedTick {
		return
	}
	c.checkedTick = e.Ticks()
	tasks := c.w.tasksInFlight(c, e)
	callers := slices.Concat(tasks, c.w.droppedInFlight(c, e))
	for i, spec := range c.w.calls() {
		s := c.w.system(callid.System(spec.Name))
		if spec.Harmless || c.w.defersEvery(tasks, i) || i == decisive && !s.spec.Settle {
			continue
		}
		for _, in := range s.instances {
			c.noteFormerAddresses(e, s, in)
			c.checkSilence(e, s, in, i, servedBy(e, in, tasks), servedBy(e, in, callers))
		}
	}
}

func servedBy(e *engine.Engine, in *instance, tasks []task) (served []task) {
	for _, t := range tasks {
		for serving := range e.InstancesOf(t.Tenant) {
			if serving.Label() == in.label {
				served = append(served, t)
			}
		}
	}
	return served
}

// checkSilence is for the call with that index, at one instance.
func (c *cell) checkSilence(e *engine.Engine, s *system, in *instance, i int, tasks, callers []task) {
	decisive, _ := c.w.decisive()
	onItsWay := slices.ContainsFunc(callers, func(t task) bool { return s.repliedTo[c.w.attemptID(t.Task, i)] && t.Calls[i].Binding != nil })
	if onItsWay {
		delete(c.silences, in)
		return
	}
	serving, founded := e.Instance(s.name, in.id())
	if !founded {
		return
	}
	if quiet := c.silences[in]; quiet == nil || quiet.replies != in.replies || !quiet.listing.EqualVT(serving.Listing()) {
		c.silences[in] = &silence{replies: in.replies, tick: e.Ticks(), listing: serving.Listing()}
	}
	quiet, away, stakes := c.silences[in], e.Epoch(in.label).Health.Probation, map[string]bool{}
	mayBeLost := func(call *wire.Call) bool {
		return s.hasHungUp && !s.spec.Settle || call.Epoch <= c.leftBehind[in] || call.Binding.GetRecipient().GetUnprovenVoid()
	}
	for _, task := range tasks {
		call, staking := task.Calls[i], task.Calls[decisive]
		if b := call.Binding; b != nil && b.Tick > quiet.tick && e.Ticks() > b.Tick+uint64(e.Settings().CallTicks) {
			away = true
		}
		// A call that was wrongly voided had been made before, whenever its proof comes.
		// One that its own system has voided is no probe of that system.
		if unfinished(call) && staking.Taken == 0 && made(staking) && (i != decisive || staking.SettledVoids == 0) {
			stake := c.w.attemptID(task.Task, decisive)
			stakes[stake] = true
			if call != staking && hadError(call) {
				quiet.pass(stake)
			}
			young := task.AdmittedMs <= e.NowMS() && e.NowMS() < task.AdmittedMs+c.w.setup.call.Milliseconds()
			if quiet.before != nil && !young && cannotProbe(call, staking, e.Epoch(in.label).Number, mayBeLost) && !isHeldUp(task, i, callers, mayBeLost) {
				quiet.before[stake] = true
			}
		}
	}
	if away || quiet.before != nil {
		quiet.checkStakes(s, stakes)
	}
	if most := mostProbes(e.Ticks()-quiet.tick, uint64(e.Settings().CallTicks)); len(quiet.passed) > most {
		c.w.fail("%s has had %d probes that passed their turns, and there was time for %d", s, len(quiet.passed), most)
	}
}

func (quiet *silence) pass(stake string) {
	if quiet.before != nil && !quiet.before[stake] {
		quiet.before[stake], quiet.passed[stake] = true, true
	}
}

// Turns double from firstTurnCalls times a call's time to longestTurnCalls.
const firstTurnCalls, longestTurnCalls = 2, 64

// mostProbes allows each turn a tenant that is known to be refused, and one that is not. The tenant that was served last goes out of turn.
func mostProbes(ticks, callTicks uint64) int {
	probes := 1
	for begins, turn := uint64(0), uint64(firstTurnCalls); begins <= ticks; turn = min(2*turn, longestTurnCalls) {
		probes, begins = probes+2, begins+turn*callTicks
	}
	return probes
}

// cannotProbe reports whether a task that has made its decisive call may make way for
// another: it is held up before its call to the system, or a restart may have lost that call.
func cannotProbe(call, decisive *wire.Call, epoch uint64, mayBeLost func(*wire.Call) bool) bool {
	if call == decisive || !made(call) || !isSent(call) {
		return decisive.Binding == nil || decisive.Binding.InDoubt
	}
	return mayBeLost(call) && call.Epoch < epoch
}

func hadError(call *wire.Call) bool {
	refused := call.Voids > 0 && call.PausedUntilMs != 0
	return refused || call.Binding.GetNoReply()
}

// isSent is false for a call that is in doubt though no shim was ever given it.
func isSent(call *wire.Call) bool { return call.Binding.GetNonce() != 0 }

// isHeldUp reports whether the system owes the answer to a call that is ahead of the task's in its
// lane, and may yet give it. The task then waits for this very system, and must keep its turn.
func isHeldUp(t task, call int, others []task, mayBeLost func(*wire.Call) bool) bool {
	lane := t.job.program.Plan().Lanes[call]
	if lane == "" {
		return false
	}
	return slices.ContainsFunc(others, func(other task) bool {
		ahead := other.Calls[call]
		return other.Position < t.Position && other.Tenant == t.Tenant && other.job.program.Plan().Lanes[call] == lane &&
			isSent(ahead) && !mayBeLost(ahead) && ahead.Binding.BadReplies == 0 && ahead.SettledVoids == 0
	})
}

func (quiet *silence) checkStakes(s *system, stakes map[string]bool) {
	if quiet.before == nil {
		quiet.before, quiet.passed = stakes, map[string]bool{}
		s.w.reached["silent system found to be away"]++
		return
	}
	for stake := range quiet.before {
		delete(stakes, stake)
	}
	if len(stakes) > 1 {
		s.w.fail("%d tasks that need %s made their decisive call after it was found to be away", len(stakes), s)
	}
	s.w.reached["ticks with a probe out"] += len(stakes)
}
