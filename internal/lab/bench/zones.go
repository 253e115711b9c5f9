package bench

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"larchfield.example/unidose/internal/lab/zones"
	"larchfield.example/unidose/internal/setup/config"
)

// impair is a fault in the network of each target's machine.
func impair(conditions zones.Conditions) func(*run, context.Context, []config.Node) error {
	return func(r *run, ctx context.Context, targets []config.Node) error {
		for _, n := range targets {
			r.network.Set(machineOf(n), conditions)
			defer r.network.Set(machineOf(n), zones.Conditions{})
		}
		<-ctx.Done()
		return nil
	}
}

// jitter makes every machine's packets late at random, and counts what that does to the lead.
// A status does not say whether a term began by an election or by a handover. Both raise the
// term, so a term that did not move the lead was an election, and a move may have been one.
func (r *run) jitter(ctx context.Context, targets []config.Node) error {
	watched := make(chan map[uint64]string)
	go func() { watched <- r.watchTerms(ctx) }()
	err := impair(zones.Conditions{Jitter: 30 * time.Millisecond})(r, ctx, targets)
	leaders := <-watched
	if len(leaders) == 0 {
		return errors.New("no replica gave its term")
	}
	terms, moves := countChanges(leaders)
	r.figures = append(r.figures, atMost("moves of the lead", moves, 1), atMost("other elections", terms-moves, 0))
	return err
}

func countChanges(leaders map[uint64]string) (terms, moves int) {
	seen := slices.Sorted(maps.Keys(leaders))
	var last string
	for _, term := range seen {
		if leader := leaders[term]; leader != "" && leader != last {
			if last != "" {
				moves++
			}
			last = leader
		}
		terms = int(term - seen[0])
	}
	return terms, moves
}
