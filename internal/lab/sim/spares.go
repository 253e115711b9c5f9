package sim

import (
	"math/rand/v2"
	"slices"

	"larchfield.example/unidose/internal/core/outside"
	"larchfield.example/unidose/internal/ops/standin"
)

// A spare takes the place of a controller that has crashed. It has the same address and the same goods, and
// knows none of the earlier calls. The system's log goes on, so the audit sees what both have done.

// drawStores has its own source of chance, so that it changes no other choice of a run.
func (s *setup) drawStores(seed uint64) {
	random := rand.New(rand.NewPCG(seed, 610105))
	for i := range s.systems {
		s.systems[i].store = random.IntN(2) == 0
	}
}

// drawSpares has its own source of chance, so other runs are not changed by it. With this
// source none of the seeds in testdata/failed-seeds.txt that are older than it is among its runs.
func (s *setup) drawSpares(seed uint64) {
	if s.restore {
		return // A spare's log is joined to its predecessor's here, so it is no test of a replay.
	}
	if rand.New(rand.NewPCG(seed, 3013088)).IntN(5) == 0 {
		s.faults = append(slices.Clone(s.faults), spareTakesOver)
	}
}

var spareTakesOver = fault{name: "a system crashes, and a spare may take its place", strike: func(w *world) {
	s := w.anySystem()
	s.crash()
	if s.spec.Settle {
		s.replaceBySpare()
	}
	w.undo(s.start)
}}

// replaceBySpare is for a system that is down.
func (s *system) replaceBySpare() {
	s.w.logf("a spare takes the place of %s", s)
	s.w.reached["spare took a controller's place"]++
	s.predecessorsLines, s.spares = len(s.log), s.spares+1
}

// recall gives a model that is starting one line of the log. Of a predecessor's it gets only the effect on the goods.
func (s *system) recall(line int) outside.Action {
	action := s.log[line]
	if line < s.predecessorsLines {
		action.Call += " at a predecessor"
	}
	return action
}

// A joinedLog leaves out a spare's word that a call is void, if a predecessor has performed that.
type joinedLog struct {
	*standin.MemoryLog
	of *system
}

func (l joinedLog) Append(action outside.Action) int64 {
	if action.Void && l.of.predecessorsLines > 0 && l.of.loggedReply(action.Call) != nil {
		return -1
	}
	return l.MemoryLog.Append(action)
}
