// Package oncetest tests an application, by running it through the library's own
// simulator: the real replicas and shims, on simulated networks, disks and clocks. Each
// run follows from one seed, which picks the traffic, the settings and the faults. Replicas
// crash and lose their disks, replies are lost or spoiled, clocks jump, and tenants move.
//
//	func TestPayments(t *testing.T) {
//		oncetest.Run(t, app, func(d oncetest.Draw) Payment {
//			return Payment{Payer: oncetest.OneOf(d, "ann", "bob"), Cents: 1 + d.Int64N(500), MadeAt: d.Now}
//		})
//	}
//
// The App needs a stand-in for each outside system: see [once.NewStandin].
//
// # What is checked
//
// Each run is healed, and every task must then end. What the clients were told and what
// the stand-ins logged is held against a serial run, which takes the same tasks one at a
// time, with fresh stand-ins and no faults:
//
//   - No call was performed twice, and every call of an acknowledged task was performed.
//   - A task that failed changed nothing outside.
//   - No answer changed or was lost.
//   - Outcomes, notes, requests, replies and the final state are those of the serial run.
//     They won't be if a call needs a lane and has none: see [once.Call.InOrder].
//   - A task that was sent after another was acknowledged comes after it.
//   - No task met a fault in the rules, such as a panic or a key that Plan did not claim.
//
// If the App has several versions, many runs begin on an older one. Nodes then go to the new
// build and back amid the faults, and the cell is raised. [Pin] checks that the old versions are still what they were.
//
// None of this says that the rules do what you meant. Test that as well.
//
// # Rules that are not deterministic
//
// Replicas in one process share a clock and their global variables, so they would agree on
// a rule such as time.Now().Hour() > 17. Run therefore reads the source code of the App's
// functions, of the methods by which the library encodes, decodes and judges its requests, replies
// and stored values, and of all that they call in their own module. It refuses code that reads the
// clock, ranges over a map, draws random numbers, does I/O, starts a goroutine or uses a
// variable that changes. Of the standard library it takes only the packages that are known
// just to compute, such as strings, math and slices. If a line is safe all the same, as a sum over a map is, end it
// with the comment
//
//	//oncetest:allow and your reason
//
// Calls into other modules are not followed, nor those through an interface or a function
// value, unless they pass on the Task or the Plan. A mistake there is caught only if two
// runs of a task differ. Run also refuses rules that change their request or a reply.
//
// # Flags
//
//	go test -once.seeds=10000              runs that many fresh seeds
//	go test -once.seed=4711 -once.trace    replays one, and prints all that happens in it
//	go test -once.faults=100               makes [Chaos], which runs real processes, last longer
//	go test -v -bench=. -once.stored=N     makes [Bench] store more; see also -once.in-flight
package oncetest

import (
	"cmp"
	"context"
	"flag"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"testing"
	"time"

	"larchfield.example/unidose/internal/lab/fresh"
	"larchfield.example/unidose/internal/lab/serial"
	"larchfield.example/unidose/internal/lab/sim"
	"larchfield.example/unidose/internal/lab/workload"
	_ "larchfield.example/unidose/internal/sys/utc" // The rules must run as they do in a replica.
	"larchfield.example/unidose/once"
)

// defaultSeeds take about ten seconds of one core.
const defaultSeeds = 100

var (
	seedsFlag = flag.Int("once.seeds", 0, "how many seeds oncetest.Run simulates")
	seedFlag  = flag.Uint64("once.seed", 0, "the first seed, and without -once.seeds the only one (default: from a hash of the Go sources)")
	traceFlag = flag.Bool("once.trace", false, "print all that happens in the run of -once.seed")
)

// Draw is all that a request may be made from. Use no other source of chance or time, or
// a seed will not replay. Keep to a few keys, so that tasks collide.
type Draw struct {
	*rand.Rand
	// Now is the simulated time.
	Now time.Time
	// Tenant and ID are those that the request will be submitted under.
	Tenant, ID string
}

// OneOf draws one of the choices.
func OneOf[T any](d Draw, choices ...T) T { return choices[d.IntN(len(choices))] }

// Option changes what [Run] does. The flags overrule it.
type Option func(*options)

type options struct {
	first uint64
	seeds int
	trace io.Writer
}

// Seeds sets how many seeds are run. The default is 100.
func Seeds(count int) Option { return func(o *options) { o.seeds = count } }

// FirstSeed makes every test run the same seeds. By default they follow from a hash of the
// module's Go sources: each change plays new ones, and a run can be repeated.
func FirstSeed(seed uint64) Option { return func(o *options) { o.first = seed } }

// Run fails the test unless the application keeps the promises in every simulated run.
// generate makes one request that App.Check accepts. Seeds run on every core, so it must
// keep no state of its own.
func Run[R any](t testing.TB, app *once.App[R], generate func(Draw) R, with ...Option) {
	t.Helper()
	o := options{first: fresh.Seed(t), seeds: defaultSeeds}
	for _, option := range with {
		option(&o)
	}
	if *seedFlag != 0 {
		o.first, o.seeds = *seedFlag, 1
	}
	if o.seeds = cmp.Or(*seedsFlag, o.seeds); *traceFlag {
		o.seeds, o.trace = 1, t.Output()
	}

	if err := checkSource(app.Run, app.Plan, app.Check, app.Same, app.CheckResend, app.Contradict, app.Particulars,
		app.Match, app.Parents, app.Stamp, app.Amend, app.Earlier, app.Recovery.Rebuild, app.Recovery.Sent); err != nil {
		t.Fatal(err)
	}
	subject, err := newSubject(app, generate)
	if err != nil {
		t.Fatal(err)
	}
	if subject.load.Undated {
		t.Log("Some requests have no date, so these runs keep records for good. A real cell forgets them, and " +
			"then takes a late resend for a new request. See Plan.Dated.")
	}
	reached, failed := simulate(t, subject.load, o)
	if err := subject.changedRequest(); err != nil {
		t.Fatal(err)
	}
	if failed != nil {
		t.Fatalf("Seed %d failed %v\nTo replay it, with a trace of all that happens:\n\tgo test -run '^%s$' -once.seed=%[1]d -once.trace", failed.Seed, failed.Err, t.Name())
	}
	if o.seeds >= defaultSeeds && reached["task "+subject.load.App.Done] == 0 {
		t.Fatalf("No task succeeded in %d seeds, so they have shown little. Make the generator's requests easier to accept.\n%v", o.seeds, reached)
	}
	t.Logf("%d seeds from %d held %d tasks against a serial run. They reached:\n%v", o.seeds, o.first, reached[serial.CountCompared], reached)
}

// simulate stops soon after a seed has failed, and returns the lowest that did.
func simulate(t testing.TB, load *workload.Workload, o options) (reached sim.Counts, failed *sim.Result) {
	defer debug.SetGCPercent(debug.SetGCPercent(sim.GCPercent))
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	reached, played := sim.Counts{}, 0
	take := func(result sim.Result) {
		if played++; played%100 == 0 {
			t.Logf("%d of %d seeds are played", played, o.seeds)
		}
		if reached.Add(result.Reached); result.Err != nil && (failed == nil || result.Seed < failed.Seed) {
			failed = &result
			stop()
		}
	}
	if o.trace != nil {
		take(sim.Run(load, o.first, o.trace))
	} else {
		sim.Sweep(ctx, load, o.first, o.seeds, take)
	}
	return reached, failed
}
