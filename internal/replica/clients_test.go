package replica_test

import (
	"testing"

	"unidose/internal/engine"
	"unidose/internal/replica"
	"unidose/internal/wire"
)

func TestAResolutionIsTakenWhileOrdersAreRefused(t *testing.T) {
	r := newCell(t).replicas[1]
	order := &wire.Command{Kind: &wire.Command_Admit{Admit: &wire.Admit{Group: "h1"}}}
	for range 5000 {
		r.Submit(&replica.Request{Group: "h1", Command: order})
	}
	resolution := &replica.Request{Group: "h1", Command: &wire.Command{Kind: &wire.Command_Resolve{Resolve: &wire.Resolve{}}}}
	r.Submit(resolution)

	refused := 0
	for _, answer := range r.Flush().Answers {
		if answer.Refusal == engine.Overloaded {
			refused++
		}
		if answer.Request == resolution {
			t.Errorf("the resolution was turned away: %+v", answer)
		}
	}
	if refused == 0 {
		t.Error("no order was refused")
	}
}
