package oncetest

import (
	"flag"
	"fmt"
	"regexp"
	"strings"
	"testing"

	"larchfield.example/unidose/internal/lab/enginebench"
	"larchfield.example/unidose/once"
)

var (
	inFlightFlag = flag.Int("once.in-flight", 5000, "about how many tasks oncetest.Bench keeps in flight")
	storedFlag   = flag.Int("once.stored", 200_000, "how many records oncetest.Bench stores")
	profileFlag  = flag.String("once.cpu-profile", "", "the file for a profile of the engine of oncetest.Bench")
)

// Bench measures what a task costs one replica's engine and store, while records expire. A replica
// runs all tasks on one thread, so a cell can serve at most a million a second divided by loop-µs/task.
//
// It stores -once.stored tasks, and then measures a quarter as many, in simulated time. Each is held
// against a serial run. Unlike for [Run], generate should draw from as many keys as real traffic has.
// A task that is refused for a crowded lane fails the benchmark.
func Bench[R any](b *testing.B, app *once.App[R], generate func(Draw) R) {
	b.Helper()
	enginebench.ServeIfAsked(app.Definition())
	subject, err := newSubject(app, generate)
	if err != nil {
		b.Fatal(err)
	}
	subject.load.App = app.Definition() // To watch the requests would take time.
	only := "^" + strings.ReplaceAll(regexp.QuoteMeta(b.Name()), "/", "$/^") + "$"
	for b.Loop() {
		result, err := enginebench.Run(b.Context(), enginebench.SubjectOf(subject.load), enginebench.Options{
			Size: enginebench.Size{InFlight: *inFlightFlag, Stored: *storedFlag}, Tasks: *storedFlag / 4, Seed: max(1, *seedFlag), OldShare: 0.01,
			CPUProfile: *profileFlag, Args: []string{"-test.run=^$", "-test.bench=" + only},
		})
		if err != nil {
			b.Fatal(err)
		}
		fmt.Fprint(b.Output(), result)
		b.ReportMetric(0, "ns/op")
		b.ReportMetric(result.LoopUS, "loop-µs/task")
		b.ReportMetric(result.OffUS, "off-µs/task")
	}
}
