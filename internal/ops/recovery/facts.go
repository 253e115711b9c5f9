package recovery

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/outside"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/ops/actionlog"
)

// No log can rebuild a fact, so its sender sends it again. Its date then tells the cell that it may be a repeat, but
// only if the time of loss and every clock were right. So the cell is also given the id of each that the logs show to have acted, with its requests.

// These keep a page within maxPageBytes.
const factsPerPage, maxFactRequestBytes = 96, 512

// noteLostFact is given a fact's line whose reply the cell lacks.
func (s *search) noteLostFact(in *wire.Instance, line *outside.Action) {
	if actionlog.IsHarmless(s.App, line.Call) || !s.isCovered(line) {
		return
	}
	act := &wire.Evidence{Call: strings.Clone(line.Call), Instance: in.Name, AtUs: actionlog.TimeOf(line), Replies: [][]byte{[]byte(engine.Unreadable)}}
	if len(line.Request) <= maxFactRequestBytes {
		act.Request = slices.Clone(line.Request)
	}
	task := taskOf(line.Call)
	others := slices.DeleteFunc(s.lostFacts[task], func(other *wire.Evidence) bool { return callid.Name(other.Call) == callid.Name(act.Call) })
	s.lostFacts[task] = append(others, act)
}

// pendingFacts returns the cell's unfinished facts of which no log has an act that it lacks.
func (s *search) pendingFacts() (facts []uint64) {
	for _, task := range slices.Sorted(maps.Keys(s.cell.Pending)) {
		if callid.IsFact(s.cell.Pending[task].ID) && !s.wanted[task] {
			facts = append(facts, task)
		}
	}
	return facts
}

// findLookupsOf gives a turn to each that lacks the reply to a logged harmless call. A fact can't fail, so it would make that call again.
func (s *search) findLookupsOf(facts []uint64, logs []surveyedLog) error {
	isLacked := func(line outside.Action) bool {
		return actionlog.IsHarmless(s.App, line.Call) && !slices.ContainsFunc(logs, func(log surveyedLog) bool { return log.Log.IsAnswered(xxhash.Sum64String(line.Call)) })
	}
	for _, task := range facts {
		lives, err := s.livesOf(task)
		if err != nil {
			return err
		}
		if last := len(lives) - 1; last >= 0 && slices.ContainsFunc(lives[last], isLacked) {
			s.lives = append(s.lives, lifeAt{task: task, position: min(s.cell.Pending[task].Position, s.cell.FencedAt), life: int32(last)})
		}
	}
	return nil
}

func (s *search) showLostFacts(ctx context.Context, lift *wire.Fence) error {
	for tasks := range slices.Chunk(slices.Sorted(maps.Keys(s.lostFacts)), factsPerPage) {
		var page []*wire.Trace
		for _, task := range tasks {
			page = append(page, &wire.Trace{Attempts: s.lostFacts[task], OfLostFact: true})
		}
		if err := s.send(ctx, lift, page); err != nil {
			return err
		}
	}
	return nil
}
