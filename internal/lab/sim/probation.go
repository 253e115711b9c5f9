package sim

import (
	"slices"
	"time"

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
	// before is nil until the system is found to be away. Then it has the attempts at
	// the cabinet that were already made.
	before map[string]bool
}

// checkProbation holds, at each of a cell's ticks, that once a silent system is found to
// be away at most one more dose that needs it is released. It is found away when the
// engine says so, and at the latest when one call has had all of its time.
func (c *cell) checkProbation(e *engine.Engine) {
	if e.Ticks() <= c.checkedTick {
		return
	}
	c.checkedTick = e.Ticks()
	tasks := c.w.tasksInFlight(c, e)
	for i, s := range c.w.systems {
		if i == formularyIndex || i == cabinetIndex && !s.spec.Settle {
			continue
		}
		onItsWay := slices.ContainsFunc(tasks, func(t task) bool { return s.repliedTo[attemptID(t.Task, i, s)] && t.Calls[i].Binding != nil })
		if onItsWay {
			delete(c.silences, s)
			continue
		}
		if quiet := c.silences[s]; quiet == nil || quiet.replies != s.replies {
			c.silences[s] = &silence{replies: s.replies, tick: e.Ticks()}
		}
		quiet, away, doses := c.silences[s], e.Epoch(s.name).Health.Probation, map[string]bool{}
		for _, task := range tasks {
			call, release := task.Calls[i], task.Calls[cabinetIndex]
			if b := call.Binding; b != nil && b.Tick > quiet.tick && e.Ticks() > b.Tick+uint64(e.Settings().CallTicks) {
				away = true
			}
			// A dose that was wrongly voided had left before, whenever its proof comes.
			if unfinished(call) && release.Taken == 0 && (release.Stage == wire.Call_BOUND || release.Stage == wire.Call_ANSWERED) {
				doses[attemptID(task.Task, cabinetIndex, c.w.systems[cabinetIndex])] = true
			}
		}
		if away || quiet.before != nil {
			quiet.checkDoses(s, doses)
		}
	}
}

func (quiet *silence) checkDoses(s *system, doses map[string]bool) {
	if quiet.before == nil {
		quiet.before = doses
		s.w.reached["silent system found to be away"]++
		return
	}
	for dose := range quiet.before {
		delete(doses, dose)
	}
	if len(doses) > 1 {
		s.w.fail("%d doses that need %s were released after it was found to be away", len(doses), s)
	}
	s.w.reached["ticks with a probe out"] += len(doses)
}
