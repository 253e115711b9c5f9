package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
)

// lateReplyFaults hold a true reply back for long enough that a person gets there first.
var lateReplyFaults = []string{"system replies late", "system's connections stall", "shim is cut off", "shim pauses"}

// drawMistakes gives some runs a person who resolves calls by guessing.
func (s *setup) drawMistakes(seed uint64) {
	random := rand.New(rand.NewPCG(seed, 60))
	if s.restore || s.load.Guessing == nil || random.IntN(6) != 0 {
		return
	}
	s.guessing = true
	s.inviteLateProof(random)
}

// inviteLateProof makes replies late and tenants move. Records don't expire and replies can
// be read, so that what must come of each proof is known.
func (s *setup) inviteLateProof(random *rand.Rand) {
	defaults := calmSetup(s.load)
	s.call = 500 * ms
	s.window, s.ahead, s.retention = defaults.window, defaults.ahead, defaults.retention
	s.faults = slices.DeleteFunc(s.faults, func(f fault) bool { return f.name == spoilReplies.name || f.name == cellIsOff.name })
	for _, f := range slices.Concat(shimFaults, systemFaults) {
		if slices.Contains(lateReplyFaults, f.name) {
			s.faults = append(s.faults, f)
		}
	}
	s.system(callid.System(s.load.Decisive)).settle = random.IntN(3) == 0
	if s.moving.moves == 0 && random.IntN(3) == 0 {
		s.cells, s.moving = 2, moving{moves: 6}
	}
}

// guessAtDoubts resolves calls in doubt at random until the world is healed. A guess is
// also its own reason, so that the task's record shows which one took effect.
func (w *world) guessAtDoubts() {
	if !w.setup.guessing {
		return
	}
	w.later(w.between(50*ms, 400*ms), w.guessAtDoubts)
	w.decisiveSystem().lateReplies = oneOf(w.random, 0.1, 0.3)
	c := w.anyCell()
	var doubts []engine.Doubt
	list := &replica.Request{Read: func(e *engine.Engine, _ uint64) bool {
		doubts = e.Doubts()
		return true
	}}
	w.ask(oneOf(w.random, c.replicas...), list, time.Second, func(*replica.Answer) {
		for _, doubt := range doubts {
			if w.calls()[w.callOf(doubt.Call)].Harmless || w.chance(0.2) {
				continue
			}
			guess := w.load.Guessing.Guess(w.random, doubt.System, w.system(doubt.System).loggedReply(doubt.Call))
			resolve := &wire.Resolve{Reply: &wire.Reply{Call: doubt.Call, Body: []byte(guess)}, Instance: doubt.Instance, By: guesser, Why: guess}
			request := &replica.Request{Command: &wire.Command{Kind: &wire.Command_Resolve{Resolve: resolve}}}
			w.logf("a person guesses that %s got %q", doubt.Call, guess)
			w.ask(oneOf(w.random, c.replicas...), request, time.Second, func(*replica.Answer) {})
		}
	})
}

const guesser = "guesser"

func (w *world) system(name string) *system {
	return w.systems[slices.IndexFunc(w.systems, func(s *system) bool { return s.name == name })]
}
