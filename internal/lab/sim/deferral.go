package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/callid"
)

// drawDeferral mostly keeps the application's default. It has its own source of chance, as
// drawOutage has, so that the rest of a seed's setup is not changed by it.
func (s *setup) drawDeferral(seed uint64) {
	switch rand.New(rand.NewPCG(seed, 30)).IntN(8) {
	case 0, 1:
		s.deferrable = nil
	case 2:
		s.deferrable = s.load.App.Systems()
	}
}

// drawOutage favours the runs with moves or a restore, which are few.
func (s *setup) drawOutage(seed uint64) {
	random := rand.New(rand.NewPCG(seed, 31))
	s.maxDeferred = oneOf(random, 8, s.maxDeferred, s.maxDeferred)
	s.outage = len(s.deferrable) > 0 && (random.IntN(8) == 0 || (s.moving.moves > 0 || s.restore) && random.IntN(2) == 0)
}

// playOutage lasts until the world is healed, or ends while the storm is still on.
func (w *world) playOutage() {
	if w.setup.outage {
		s := w.system(oneOf(w.random, w.setup.deferrable...))
		w.later(w.spread(ms, time.Second), s.crash)
		w.later(w.between(w.setup.storm/2, 2*w.setup.storm), s.start)
	}
}

// parkSome takes a system away from a healed world, and returns what brings it back.
func (w *world) parkSome() (back func()) {
	if !w.setup.outage {
		return func() {}
	}
	s := w.system(oneOf(w.random, w.setup.deferrable...))
	s.crash()
	w.placeSome()
	w.run(3 * time.Second)
	return s.start
}

// defersEvery reports whether the call is one that the tasks don't wait for before their
// decisive call.
func (w *world) defersEvery(tasks []task, call int) bool {
	decisive, _ := w.decisive()
	inLane := func(t task) bool { return t.job.program.Plan().Lanes[call] != "" }
	return call != decisive && !w.setup.total && slices.Contains(w.setup.deferrable, callid.System(w.calls()[call].Name)) &&
		!slices.ContainsFunc(tasks, inLane)
}
