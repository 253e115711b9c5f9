package sim

import (
	"math/rand/v2"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/wire"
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

// hasUnprovenVoids is false while the controller can show who it is, so that nobody helps with its doubts.
func (s *system) hasUnprovenVoids(c *cell) bool {
	return c.hasDoubt(func(doubt engine.Doubt) bool {
		if doubt.System != s.name || !doubt.AddressChanged {
			return false
		}
		return s.couldBeAnother() || s.w.hasNoQuiz(doubt)
	})
}

// hasNoQuiz reports whether the call went to a controller that had answered none of its cell's.
func (w *world) hasNoQuiz(doubt engine.Doubt) bool {
	var task wire.Task
	if err := task.UnmarshalVT(doubt.Record); err != nil {
		w.fail("the task of %s: %v", doubt.Call, err)
		return false
	}
	return len(task.Calls[w.callOf(doubt.Call)].Binding.GetRecipient().GetQuizzes()) == 0
}
