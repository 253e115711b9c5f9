package sim

import (
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/lab/workload"
)

const (
	us = time.Microsecond
	ms = time.Millisecond
)

// dawn is the true time at which every run starts.
var dawn = time.Date(2027, time.January, 4, 8, 0, 0, 0, time.UTC)

// A world is one run. It has a single thread and a single source of chance.
type world struct {
	setup  setup
	load   *workload.Workload
	random *rand.Rand
	now    time.Duration
	// skipped is the true time that passed at once, while a cell was off.
	skipped time.Duration
	events  events
	planned uint64

	processes []*process
	network   network
	cells     []*cell
	systems   []*system
	builds    []*build
	upgrade   upgrade
	// targets has each system as often as faults should strike it.
	targets []*system
	// directory is what the cells are founded with, and proposed one that an admin awaits the answer to.
	directory, proposed *wire.Instances

	jobs       []*job
	drawn      []workload.Request
	revisers   []*reviser
	cancellers []*canceller
	followers  []*follower
	told       *told
	attempts   []workload.Attempt
	// forwarded has the id of every call that a shim has sent.
	forwarded map[string]bool
	// unanswered counts the attempts under way.
	unanswered int
	// withheld sends the replies that are kept back until every tenant has moved.
	withheld []func()
	// retried has the calls that were performed twice.
	retried []string
	// hearings are by call. counted has the incidents that are already in reached.
	hearings map[string][]hearing
	counted  map[string]bool
	movers   []*moverRun
	// interruptedMoves are still to be run again.
	interruptedMoves int
	// healed says that no fault will begin or end, except by healing.
	healed bool

	err         error
	reached     Counts
	fingerprint *xxhash.Digest
	trace       io.Writer
	// provenWhileParked has the incidents that found their call waiting in a parked task.
	provenWhileParked map[string]bool
}

func newWorld(seed uint64, setup setup, trace io.Writer) *world {
	w := &world{
		setup: setup, load: setup.load, random: rand.New(rand.NewPCG(seed, 1)),
		forwarded: map[string]bool{}, hearings: map[string][]hearing{}, counted: map[string]bool{},
		reached: Counts{}, provenWhileParked: map[string]bool{}, fingerprint: xxhash.New(), trace: trace, told: newTold(),
	}
	w.newBuild(false)
	for i := range setup.cells {
		w.cells = append(w.cells, newCell(w, i))
	}
	for _, described := range setup.systems {
		s := newSystem(w, described)
		w.systems, w.targets = append(w.systems, s), append(w.targets, s)
		if slices.Contains(w.load.Favoured, s.name) {
			w.targets = append(w.targets, s)
		}
	}
	if first := w.drawDirectory(); len(first.List) > 0 {
		w.directory = first
		w.takeDirectory(first)
	}
	w.network = newNetwork(len(w.processes), setup.weather)
	w.layOut(setup.zones)
	return w
}

// start starts every process that is down.
func (w *world) start() {
	for _, p := range w.processes {
		p.start()
	}
}

func (w *world) clock() time.Time { return dawn.Add(w.skipped + w.now) }

func (w *world) after(delay time.Duration, happen func()) {
	w.planned++
	w.events.push(event{w.now + delay, w.planned, happen})
}

// maxEventsAtOnce ends a run that would otherwise hang.
const maxEventsAtOnce = 1_000_000

// run lets time pass, unless a check has failed.
func (w *world) run(duration time.Duration) {
	end, atOnce := w.now+duration, 0
	for w.err == nil && len(w.events) > 0 && w.events[0].at <= end {
		next := w.events.pop()
		if atOnce++; next.at > w.now {
			atOnce = 0
		} else if atOnce > maxEventsAtOnce {
			w.fail("time stands still: %d events have led to each other", maxEventsAtOnce)
		}
		w.now = next.at
		next.happen()
	}
	if w.err == nil {
		w.now = end
	}
}

// until lets time pass until the condition holds, and reports whether it did
// within the limit.
func (w *world) until(limit time.Duration, condition func() bool) bool {
	for end := w.now + limit; w.err == nil && w.now < end; w.run(10 * ms) {
		if condition() {
			return true
		}
	}
	return false
}

// fail ends the run.
func (w *world) fail(format string, args ...any) {
	if w.err == nil {
		w.err = fmt.Errorf("at %v: %s", w.now, fmt.Sprintf(format, args...))
		w.logf("FAILED %v", w.err)
	}
}

func (w *world) logf(format string, args ...any) {
	if w.trace != nil {
		fmt.Fprintf(w.trace, "%10.6f %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

// witness adds bytes, and the time, to the run's fingerprint.
func (w *world) witness(bytes []byte) {
	var now [8]byte
	binary.BigEndian.PutUint64(now[:], uint64(w.now))
	_, _ = w.fingerprint.Write(now[:])
	_, _ = w.fingerprint.Write(bytes)
}

func (w *world) chance(share float64) bool { return share > 0 && w.random.Float64() < share }

// between draws evenly from least up to most.
func (w *world) between(least, most time.Duration) time.Duration {
	return least + time.Duration(w.random.Int64N(int64(most-least)+1))
}

// spread draws so that every order of magnitude from least to most is as likely.
func (w *world) spread(least, most time.Duration) time.Duration {
	return time.Duration(float64(least) * math.Pow(float64(most)/float64(least), w.random.Float64()))
}

func oneOf[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func shuffled[T any](random *rand.Rand, items []T) []T {
	mixed := make([]T, len(items))
	for i, j := range random.Perm(len(items)) {
		mixed[i] = items[j]
	}
	return mixed
}
