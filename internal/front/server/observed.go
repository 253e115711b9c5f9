package server

import (
	"context"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/node/gate"
	"larchfield.example/unidose/internal/node/metrics"
	"larchfield.example/unidose/internal/node/replicad"
	"larchfield.example/unidose/internal/node/tracing"
	"larchfield.example/unidose/internal/node/trail"
)

// observedNode is the replica as every front door gets it, so that none can forget
// to count or trace a task, to keep a token within its memory, or to charge for a refusal.
type observedNode struct {
	*replicad.Node
	answers *metrics.Answers
	tracer  *tracing.Tracer
	trail   *trail.Recorder
	leaving <-chan struct{}
}

func (n observedNode) Trail() *trail.Recorder { return n.trail }

func (n observedNode) Leaving() <-chan struct{} { return n.leaving }

func (n observedNode) Do(ctx context.Context, request *replica.Request, wait time.Duration) replica.Answer {
	started := time.Now()
	answer := crowdedOut(request, 0)
	if conn := gate.From(ctx); !waitsLong(request) || !conn.Crowded() {
		if request.HasTasks() {
			conn.BeginWait()
			defer conn.EndWait()
		}
		answer = n.Node.Do(ctx, request, wait)
	}
	n.observe(ctx, answer, started, gate.RequestCost)
	return answer
}

func (n observedNode) Begin(ctx context.Context, tasks *replica.Request, wait time.Duration, answered func(replica.Answer)) {
	if !gate.From(ctx).Crowded() {
		n.Node.Begin(ctx, tasks, wait, answered)
		return
	}
	for i := range tasks.Parts() {
		answered(crowdedOut(tasks, i))
	}
}

func crowdedOut(request *replica.Request, index int) replica.Answer {
	return replica.Answer{Request: request, Index: index, Refusal: engine.Overloaded, Why: engine.CauseToken}
}

func (n observedNode) Observe(ctx context.Context, answer replica.Answer, started time.Time) {
	n.observe(ctx, answer, started, gate.LineCost)
}

func (n observedNode) observe(ctx context.Context, answer replica.Answer, started time.Time, refusalCost time.Duration) {
	if answer.Unavailable || answer.Refusal == engine.Overloaded {
		gate.From(ctx).Charge(refusalCost)
	}
	if answer.Request.HasTasks() {
		if !answer.Unavailable && answer.Refusal == engine.Accepted {
			if gate.From(ctx).Refund(); answer.Interim {
				return // Its own answer is counted.
			}
		}
		n.Traffic().Note(&answer, time.Now)
		n.answers.Count(answer, time.Since(started))
		n.tracer.Task(ctx, answer, started)
	}
}

// waitsLong reports whether the request is a tenant's task, cancellation or read. Those are what
// pile up, and an operator must be able to act even with a token that has too many.
func waitsLong(request *replica.Request) bool {
	switch request.Command.GetKind().(type) {
	case *wire.Command_Cancel, *wire.Command_Override, *wire.Command_Notice, *wire.Command_Revise:
		return true
	}
	return request.HasTasks() || request.OwnedOnly
}
