package recovery

import (
	"context"
	"maps"
	"slices"
	"strings"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/outside"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/ops/actionlog"
)

// No log can rebuild a fact, so its sender sends it again. Its date then tells the cell that it may be a repeat, but
// only if the time of loss and every clock were right. So the cell is also given the id of each that the logs show to have acted.

// factsPerPage keeps a page within maxPageBytes.
const factsPerPage = 256

// noteLostFact is given a fact's line whose reply the cell lacks.
func (s *search) noteLostFact(in *wire.Instance, line *outside.Action) {
	if !actionlog.IsHarmless(s.App, line.Call) && s.isCovered(line) {
		s.lostFacts[taskOf(line.Call)] = &wire.Evidence{
			Call: strings.Clone(line.Call), Instance: in.Name, AtUs: actionlog.TimeOf(line), Replies: [][]byte{[]byte(engine.Unreadable)},
		}
	}
}

func (s *search) showLostFacts(ctx context.Context, lift *wire.Fence) error {
	for tasks := range slices.Chunk(slices.Sorted(maps.Keys(s.lostFacts)), factsPerPage) {
		var page []*wire.Trace
		for _, task := range tasks {
			page = append(page, &wire.Trace{Attempts: []*wire.Evidence{s.lostFacts[task]}, OfLostFact: true})
		}
		if err := s.send(ctx, lift, page); err != nil {
			return err
		}
	}
	return nil
}
