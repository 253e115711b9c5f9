// Package sim is a deterministic simulator. It runs the real cores of the
// replicas and the shims, with the real Raft, against simulated networks, disks,
// clocks, outside systems and clients. It knows no application: a workload
// brings the rules, the requests and the audit.
//
// All that happens in a run follows from its seed: the settings, the traffic,
// which kinds of fault are on and when they strike. A run ends by healing
// everything, demanding progress and passing the audit.
package sim

import (
	"context"
	"fmt"
	"io"
	"maps"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"larchfield.example/unidose/internal/lab/workload"
)

// GCPercent suits a process that only simulates. A run keeps little and makes much
// garbage, so at Go's default half of the time goes to collecting it.
const GCPercent = 1000

// Result is the outcome of one seed.
type Result struct {
	Seed uint64
	// Err is the first check that failed.
	Err     error
	Reached Counts
	// Fingerprint covers every message and answer, and when it was sent.
	Fingerprint uint64
	// Logs has every history that a cell had, those that it forgot too.
	Logs []Log
}

// Run plays one seed. If trace is not nil, it gets the story of the run.
func Run(load *workload.Workload, seed uint64, trace io.Writer) Result {
	return playWhole(newWorld(seed, drawSetup(load, seed), trace), seed)
}

// RunCrowd is Run with four times the tasks, in bursts that fill batches and make long lanes.
func RunCrowd(load *workload.Workload, seed uint64, trace io.Writer) Result {
	s := drawSetup(load, seed)
	s.crowd, s.traffic.burst = 4, 300
	s.traffic.jobs, s.traffic.Subjects, s.supply = s.crowd*s.traffic.jobs, s.crowd*s.traffic.Subjects, s.crowd*s.supply
	return playWhole(newWorld(seed, s, trace), seed)
}

func playWhole(w *world, seed uint64) (result Result) {
	defer func() {
		if panicked := recover(); panicked != nil {
			w.fail("panic: %v\n%s", panicked, debug.Stack())
		}
		for _, run := range w.movers {
			run.stop()
		}
		w.reached["simulated seconds"] = int(w.now / time.Second)
		result = Result{Seed: seed, Err: w.err, Reached: w.reached, Fingerprint: w.fingerprint.Sum64(), Logs: w.logs()}
	}()
	w.logf("%+v", w.setup)
	w.beginFull()
	w.start()
	w.playTraffic()
	w.playRevisions()
	w.playMoves()
	w.strikeAtRandom()
	w.guessAtDoubts()
	w.cutRetention()
	w.troubleInstances()
	w.playLostInstance()
	w.playOutage()
	w.playUpgrade()
	w.giveNotices()
	w.run(w.setup.storm)
	if w.setup.restore {
		w.restoreWhole()
	} else {
		w.finish()
		w.restoreAmidMoves()
	}
	return result
}

// Sweep plays count seeds from first on, one to a core, until ctx ends. It passes
// each result to each, one at a time and in no fixed order.
func Sweep(ctx context.Context, load *workload.Workload, first uint64, count int, each func(Result)) {
	SweepWith(ctx, func(seed uint64) Result { return Run(load, seed, nil) }, first, count, each)
}

// SweepWith is Sweep for a caller that has more to do on each seed's core than Run.
func SweepWith(ctx context.Context, play func(seed uint64) Result, first uint64, count int, each func(Result)) {
	var taken atomic.Int64
	var reporting sync.Mutex
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for n := taken.Add(1); n <= int64(count) && ctx.Err() == nil; n = taken.Add(1) {
				result := play(first + uint64(n-1))
				reporting.Lock()
				each(result)
				reporting.Unlock()
			}
		})
	}
	workers.Wait()
}

// Counts says how often each thing of note happened. It shows whether the faults
// bite: a check means little if no run gets to where it could fail.
type Counts map[string]int

// Add adds another run's counts.
func (c Counts) Add(other Counts) {
	for name, count := range other {
		c[name] += count
	}
}

// String lists the counts by name, one to a line.
func (c Counts) String() string {
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(c)) {
		fmt.Fprintf(&text, "%12d  %s\n", c[name], name)
	}
	return text.String()
}
