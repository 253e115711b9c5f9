package sim

import (
	"maps"
	"math/bits"
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/wire"
)

// longHang outlasts the time for a call, so that a debt goes into doubt. Meanwhile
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
	// before is nil until the system is found to be away, at foundTick. Then it has the attempts at
	// the decisive call that were already made.
	before    map[string]bool
	foundTick uint64
}

// checkProbation holds, at each of a cell's ticks, that once a silent system is found to
// be away, each tenant keeps to its credit. It is found away when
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
			c.checkSilence(e, s, in, i, servedBy(e, in, tasks), servedBy(e, in, callers))
		}
	}
}

func servedBy(e *engine.Engine, in *instance, tasks []task) (served []task) {
	for _, t := range tasks {
		for serving := range e.Instances().Of(t.Tenant) {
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
	serving, founded := e.Instances().Find(s.name, in.id())
	if !founded {
		return
	}
	if quiet := c.silences[in]; quiet == nil || quiet.replies != in.replies || !quiet.listing.EqualVT(serving.Listing()) {
		c.silences[in] = &silence{replies: in.replies, tick: e.Ticks(), listing: serving.Listing()}
	}
	quiet, away, stakes := c.silences[in], e.Epoch(in.label).Health.Probation, map[string]string{}
	for _, task := range tasks {
		call, staking := task.Calls[i], task.Calls[decisive]
		if b := call.Binding; b != nil && b.Tick > quiet.tick && e.Ticks() > b.Tick+uint64(e.Settings().CallTicks) {
			away = true
		}
		// A call that was wrongly voided had been made before, whenever its proof comes.
		if unfinished(call) && staking.Taken == 0 && made(staking) && (i != decisive || staking.SettledVoids == 0) {
			stakes[c.w.attemptID(task.Task, decisive)] = task.Tenant
		}
	}
	if away && quiet.before == nil {
		quiet.before, quiet.foundTick = map[string]bool{}, e.Ticks()
		for stake := range stakes {
			quiet.before[stake] = true
		}
		s.w.reached["silent system found to be away"]++
	}
	if quiet.before == nil {
		return
	}
	most, debts := credit(e.Ticks()-quiet.foundTick, uint64(e.Settings().CallTicks)), map[string]int{}
	for stake, tenant := range stakes {
		if !quiet.before[stake] {
			debts[tenant]++
		}
	}
	for _, tenant := range slices.Sorted(maps.Keys(debts)) {
		if s.w.reached["ticks with a debt open"]++; debts[tenant] > most {
			s.w.fail("%d tasks of %s that need %s made their decisive call after it was found to be away, and there was time for %d", debts[tenant], tenant, s, most)
		}
	}
}

// credit is one task, and one more after two, six, fourteen and so on times a call's time.
func credit(ticks, callTicks uint64) int { return bits.Len64(ticks/(2*callTicks) + 1) }
