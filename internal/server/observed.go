package server

import (
	"context"
	"time"

	"unidose/internal/metrics"
	"unidose/internal/replica"
	"unidose/internal/replicad"
	"unidose/internal/tracing"
)

// observedNode is the replica as every front door gets it, so that none can forget
// to count or trace an order.
type observedNode struct {
	*replicad.Node
	answers *metrics.Answers
	tracer  *tracing.Tracer
}

func (n observedNode) Do(ctx context.Context, request *replica.Request, wait time.Duration) replica.Answer {
	if request.Command.GetAdmit() == nil {
		return n.Node.Do(ctx, request, wait)
	}
	started := time.Now()
	answer := n.Node.Do(ctx, request, wait)
	n.answers.Count(answer, time.Since(started))
	n.tracer.Order(ctx, answer, started)
	return answer
}
