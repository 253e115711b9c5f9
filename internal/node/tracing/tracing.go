// Package tracing exports an OpenTelemetry trace for each task that a replica
// answers. The calls' spans are made afterwards, from the task's timeline, so the
// cores and the shims know nothing of tracing.
//
// A span names a task only by its cell, admission number and position.
package tracing

import (
	"context"
	"log/slog"
	"net/http"
	"os"
	"time"

	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracehttp"
	"go.opentelemetry.io/otel/propagation"
	"go.opentelemetry.io/otel/sdk/resource"
	sdk "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/record"
	"larchfield.example/unidose/internal/core/replica"
)

// maxFlush is how long a replica that is stopping waits for its collector.
const maxFlush = time.Second

// Tracer is safe for concurrent use. A nil *Tracer does nothing.
type Tracer struct {
	provider *sdk.TracerProvider
	tracer   trace.Tracer
	app      *app.Definition
}

// FromEnvironment returns nil unless OpenTelemetry's standard variables name an
// OTLP/HTTP endpoint. The others set headers, TLS, sampling and the size of the
// queue, past which spans are dropped: a task never waits for the collector.
//
// A trace shows which call a task waited for. Neither that gain nor the cost of exporting was
// measured. Tracing is off because it needs a collector. Turn it on if you run one, and sample at high
// rates. journal/console.md says how traces are made.
func FromEnvironment(ctx context.Context, definition *app.Definition, node string) (*Tracer, error) {
	if os.Getenv("OTEL_EXPORTER_OTLP_ENDPOINT") == "" && os.Getenv("OTEL_EXPORTER_OTLP_TRACES_ENDPOINT") == "" {
		return nil, nil
	}
	exporter, err := otlptracehttp.New(ctx)
	if err != nil {
		return nil, err
	}
	otel.SetErrorHandler(otel.ErrorHandlerFunc(func(err error) { slog.Warn("could not export traces", "error", err) }))
	service := resource.NewSchemaless(attribute.String("service.name", definition.Name), attribute.String("service.instance.id", node))
	if service, err = resource.Merge(service, resource.Environment()); err != nil {
		return nil, err
	}
	provider := sdk.NewTracerProvider(sdk.WithBatcher(exporter), sdk.WithResource(service))
	return &Tracer{provider, provider.Tracer(definition.Name), definition}, nil
}

// Close sends what is still queued, if that is quick.
func (t *Tracer) Close() {
	if t == nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), maxFlush)
	defer cancel()
	if err := t.provider.Shutdown(ctx); err != nil {
		slog.Warn("could not export the last traces", "error", err)
	}
}

// Continuing makes a task's trace part of the one that its request names in traceparent.
func (t *Tracer) Continuing(next http.Handler) http.Handler {
	if t == nil {
		return next
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// Tracestate and baggage are free text, and so might name a subject.
		parent := propagation.MapCarrier{"traceparent": r.Header.Get("Traceparent")}
		next.ServeHTTP(w, r.WithContext(propagation.TraceContext{}.Extract(r.Context(), parent)))
	})
}

// Task traces the answer to an admission that was asked for at started.
func (t *Tracer) Task(ctx context.Context, answer replica.Answer, started time.Time) {
	if t == nil {
		return
	}
	ctx, span := t.tracer.Start(ctx, t.app.Words.Task, trace.WithSpanKind(trace.SpanKindServer), trace.WithTimestamp(started))
	defer span.End()
	if !span.IsRecording() {
		return
	}
	task, err := record.Decode(t.app, answer.Record)
	if err != nil {
		span.SetStatus(codes.Error, "answered without a record")
		return
	}
	span.SetAttributes(attribute.String(t.app.Name+".cell", task.Cell),
		attribute.Int64(t.app.Name+".admission", int64(task.Admission)), attribute.String(t.app.Name+".state", task.State()))
	if task.Position != 0 {
		span.SetAttributes(attribute.Int64(t.app.Name+".position", int64(task.Position)))
	}
	if task.State() == engine.Failed && !engine.EndedByCancellation(&task.Task) {
		span.SetStatus(codes.Error, task.Reason)
	}
	timeline := task.Timeline()
	for _, step := range timeline.Steps {
		t.call(ctx, timeline.AdmittedAt, step)
	}
	for _, wait := range timeline.Waits {
		span.AddEvent("wait", trace.WithTimestamp(timeline.AdmittedAt.Add(time.Duration(wait.AfterUS)*time.Microsecond)), trace.WithAttributes(
			attribute.String(t.app.Name+".call", wait.Call), attribute.String(t.app.Name+".cause", wait.Cause),
			attribute.String(t.app.Name+".system", wait.System), attribute.Int64(t.app.Name+".behind_position", int64(wait.BehindPosition))))
	}
}

func (t *Tracer) call(ctx context.Context, admitted time.Time, step record.Step) {
	if step.Stage == record.Planned || step.Stage == record.Waiting {
		return
	}
	after := func(us int64) trace.SpanEventOption {
		return trace.WithTimestamp(admitted.Add(time.Duration(us) * time.Microsecond))
	}
	_, span := t.tracer.Start(ctx, step.Call, trace.WithSpanKind(trace.SpanKindClient), after(step.SentAfterUS),
		trace.WithAttributes(attribute.String(t.app.Name+".stage", step.Stage), attribute.Int(t.app.Name+".attempt", int(step.Voids)+1)))
	switch step.Stage {
	case record.Answered:
		span.End(after(step.AnsweredAfterUS))
	case record.InDoubt:
		span.SetStatus(codes.Error, "in doubt")
		span.End()
	default:
		span.End()
	}
}
