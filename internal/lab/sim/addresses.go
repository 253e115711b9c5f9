package sim

import (
	"math/rand/v2"

	"larchfield.example/unidose/internal/core/engine"
)

// drawAddresses has its own source of chance, so other runs are not changed by it. With this
// source none of the seeds in testdata/failed-seeds.txt that are older than it is among its runs.
func (s *setup) drawAddresses(seed uint64) {
	s.readdressing = !s.minority && rand.New(rand.NewPCG(seed, 83792)).IntN(5) == 0
}

// addressOfSystem is one of three in a run that changes them, and another whenever the shim starts.
// All lead to the same system.
func (s *shimNode) addressOfSystem() uint64 {
	if !s.w.setup.readdressing {
		return 1
	}
	return 1 + uint64(s.incarnation)%3
}

// hasDoubtsOfFormerAddresses can be true only if such an address had answered nothing.
func (s *system) hasDoubtsOfFormerAddresses(c *cell) bool {
	return s.w.setup.readdressing && c.hasDoubt(func(doubt engine.Doubt) bool { return doubt.System == s.name && doubt.AddressChanged })
}

// noteFormerAddresses also holds that the system, which is always the same, never fails a quiz.
func (s *system) noteFormerAddresses(e *engine.Engine, in *instance) {
	if _, founded := e.Instance(s.name, in.id()); !founded {
		return
	}
	for _, former := range e.Epoch(in.label).Whereabouts.GetFormer() {
		if s.leftCallsBehind = s.leftCallsBehind || former.Quiz == "" || !s.spec.Settle; former.FailedEpoch != 0 {
			s.w.fail("%s has only moved, and failed the quiz about %s", in.label, former.Quiz)
		}
		if former.AskedEpoch != 0 {
			s.w.reached["ticks after a new address was quizzed"]++
		}
	}
}
