package server

import (
	"context"
	"time"

	"unidose/internal/engine"
	"unidose/internal/metrics"
	"unidose/internal/replica"
	"unidose/internal/replicad"
	"unidose/internal/tracing"
)

// observedNode is the replica as every front door gets it, so that none can forget
// to count or trace an order, or to charge for a refusal.
type observedNode struct {
	*replicad.Node
	answers *metrics.Answers
	tracer  *tracing.Tracer
}

func (n observedNode) Do(ctx context.Context, request *replica.Request, wait time.Duration) replica.Answer {
	started := time.Now()
	answer := n.Node.Do(ctx, request, wait)
	if answer.Unavailable || answer.Refusal == engine.Overloaded {
		chargeRefusal(ctx)
	}
	if request.Command.GetAdmit() != nil {
		n.answers.Count(answer, time.Since(started))
		n.tracer.Order(ctx, answer, started)
	}
	return answer
}
