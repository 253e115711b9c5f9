// Package enginebench measures one engine, with an application's real rules and a replica's
// real store. It feeds them the log of a busy cell, in simulated time.
//
// The engine has a process to itself. The clients, the outside systems and the checks are in
// another, so none of their time, garbage or memory is in the figures. Every task is held against
// a serial run, and a run in which one is refused, fails or differs gives an error and no figures.
package enginebench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"os"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/record"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/lab/usage"
	"larchfield.example/unidose/internal/lab/workload"
)

// Subject is an application and its traffic. It serves for one run.
type Subject struct {
	// Workload gives the rules and the outside systems.
	Workload *workload.Workload
	// Shape describes the traffic. A kept folder takes only the shape that filled it.
	Shape   string
	Tenants []string
	// Apart, unless empty, is a system of which each tenant has an instance.
	Apart string
	// Life is about how long a task is in flight, if a call takes 20 to 200 ms. It sets the rate.
	Life time.Duration
	// LeastWindow is the shortest that the histories' window may be.
	LeastWindow time.Duration
	// Traffic is endless, and in time order.
	Traffic func(Stretch) iter.Seq[Event]
	// Serial is kept in a folder by package gob.
	Serial Serial
}

// Stretch is one unbroken run of traffic.
type Stretch struct {
	// Seed differs for each stretch in a folder, and so must the ids.
	Seed  uint64
	Start time.Time
	// Rate is new tasks a second.
	Rate   float64
	Window time.Duration
}

// Event is a client's request.
type Event struct {
	// At counts from the start of the stretch.
	At time.Duration
	Op workload.Op
	// Request needs only its names for a Get, and only its tenant for a Read.
	Request workload.Request
	Resend  bool
	// History is what a Read asks for.
	History engine.Claim
}

// Serial runs tasks one at a time.
type Serial interface {
	// Run takes the record's admission time and position as given, and returns the outcome that the
	// task must have. It is given the tasks that have positions in that order.
	Run(request workload.Request, admitted *record.Record, window time.Duration, perform Perform) (engine.Outcome, error)
	// CheckHistory judges a read at a position that Run has reached.
	CheckHistory(tenant string, history engine.Claim, position uint64, sinceMS int64, entries []engine.Entry) error
	// Forget may drop the entries of histories that were admitted before that time.
	Forget(beforeMS int64)
}

// Perform makes one of a task's calls, and returns the reply.
type Perform func(call string, request []byte) ([]byte, error)

// Size is the state in which the engine is measured.
type Size struct {
	InFlight, Stored int
	// NoExpiry keeps every record. Otherwise one expires for each that is added.
	NoExpiry bool
}

// Options describe a run.
type Options struct {
	Size
	// Tasks is the least number that are measured.
	Tasks int
	Seed  uint64
	// OldShare of the tasks are sent again or read, at any age up to their retention.
	OldShare float64
	// Cold drops the store's files from the page cache in each second that is measured.
	Cold bool
	// Dir, if set, is kept. A later run goes on from where this one ends, and need not fill it.
	Dir string
	// CPUProfile and HeapProfile, if set, are files for the engine's profiles.
	CPUProfile, HeapProfile string
	// Args make this executable call ServeIfAsked, with the same application. That is the engine's process.
	Args []string
	// Progress, if set, gets a line now and then.
	Progress io.Writer
}

const (
	warmUp = 2 * time.Second
	// leastRetention leaves a deadline that no task in a calm cell comes near.
	leastRetention = 8 * time.Second
	maxInFlight    = 1 << 20
)

// Run fills a store, unless a kept one is full, and measures a fresh engine on it. It then
// times a restart with every task still in flight, and lets them all end.
func Run(ctx context.Context, subject Subject, o Options) (*Result, error) {
	settings, err := o.settings(subject)
	if err != nil {
		return nil, err
	}
	keep := o.Dir != ""
	if o.Progress = cmp.Or(o.Progress, io.Discard); !keep {
		if o.Dir, err = os.MkdirTemp("", "enginebench-"); err != nil {
			return nil, err
		}
		defer os.RemoveAll(o.Dir)
	}
	past, err := openFolder(o, subject)
	if err != nil {
		return nil, err
	}
	w := newWorld(ctx, subject, o, settings, past)
	result, err := w.run()
	if err = cmp.Or(w.close(), err); err != nil {
		return nil, err
	}
	if keep {
		err = past.save(o.Dir, subject.Serial)
	}
	return result, err
}

func (o Options) rate(subject Subject) float64 { return float64(o.InFlight) / subject.Life.Seconds() }

// settings shrink a week to the time in which the rate brings as many tasks as are to be stored.
// The window is a seventh of that, as a day is. With few stored the deadline shrinks too, and a busy lane may then be full.
func (o Options) settings(subject Subject) (*wire.Settings, error) {
	switch {
	case o.InFlight < 1 || o.InFlight > maxInFlight/4:
		return nil, fmt.Errorf("1 to %d may be in flight", maxInFlight/4)
	case o.Tasks < 1:
		return nil, errors.New("at least one task must be measured")
	case !(o.OldShare >= 0 && o.OldShare <= 1):
		return nil, errors.New("the share that is read when old must be from 0 to 1")
	}
	rate := o.rate(subject)
	least := int(math.Ceil(max(leastRetention, 2*subject.LeastWindow).Seconds() * rate))
	if most := int(week.Seconds() * rate); o.Stored < least || o.Stored > most {
		return nil, fmt.Errorf("with %d in flight, %d to %d may be stored", o.InFlight, least, most)
	}
	retentionMS := int64(float64(o.Stored) / rate * 1000)
	settings := &wire.Settings{
		RetentionMs: retentionMS, WindowMs: max(retentionMS/7, subject.LeastWindow.Milliseconds()),
		AheadMs: 1000, CallTicks: 30,
		MaxInFlight: maxInFlight, Deferrable: subject.Workload.App.Deferrable(), MaxDeferred: 5_000_000,
	}
	settings.DeadlineMs = min(30_000, retentionMS-settings.WindowMs-settings.AheadMs)
	if o.NoExpiry {
		settings.RetentionMs = 100 * week.Milliseconds()
	}
	return settings, nil
}

const week = 7 * 24 * time.Hour

func (w *world) run() (*Result, error) {
	if w.past.Stretches == 0 {
		if err := w.fill(); err != nil {
			return nil, fmt.Errorf("filling the store: %w", err)
		}
	}
	result := &Result{Word: w.subject.Workload.App.Words.Task}
	for _, step := range []func(*Result) error{w.warm, w.measure, w.restart} {
		if err := step(result); err != nil {
			return nil, err
		}
	}
	if err := w.drain(); err != nil {
		return nil, err
	}
	err := cmp.Or(w.judge.finish(), w.judge.checkComplete())
	result.Checked, result.Hash = w.judge.checked, fmt.Sprintf("%016x-%016x", w.outside.hash.Sum64(), w.judge.hash.Sum64())
	return result, err
}

func (w *world) fill() error {
	if _, err := w.startEngine(); err != nil {
		return err
	}
	if err := w.send(foundingEntry(w.past.NowMS, w.settings, w.subject), nil, false); err != nil {
		return err
	}
	w.beginStretch()
	for shown := time.Now(); w.admitted < w.Stored; {
		if err := w.play(time.Second); err != nil {
			return err
		}
		if time.Since(shown) > 30*time.Second {
			fmt.Fprintf(w.Progress, "filled %d of %d\n", w.admitted, w.Stored)
			shown = time.Now()
		}
	}
	return w.drain()
}

// warm begins with a lull, in which no time passes. A store does some of its work after a start a
// little at each checkpoint, and a replica that has run for a while has that behind it.
func (w *world) warm(*Result) error {
	if _, err := w.startEngine(); err != nil {
		return err
	}
	const storedPerCheckpoint = 30_000
	for range 1 + w.Stored/storedPerCheckpoint {
		if err := w.send(entry{stampMS: w.past.NowMS}, nil, true); err != nil {
			return err
		}
	}
	w.beginStretch()
	return w.play(warmUp)
}

func (w *world) measure(result *Result) error {
	before, err := w.mark(markRequest{StartProfile: w.CPUProfile})
	if err != nil {
		return err
	}
	w.tally = tally{}
	for w.tally.ended < w.Tasks {
		if w.Cold {
			if err := evict(w.Dir); err != nil {
				return err
			}
		}
		if err := w.play(time.Second); err != nil {
			return err
		}
	}
	after, err := w.mark(markRequest{HeapProfile: w.HeapProfile})
	if err != nil {
		return err
	}
	result.take(before, after, w.tally)
	result.DiskMiB = usage.FolderMiB(storeIn(w.Dir))
	return nil
}

// restart follows a checkpoint, so there is no log to apply again.
func (w *world) restart(result *Result) error {
	w.engine.kill()
	took, err := w.startEngine()
	result.RestartS = took.Seconds()
	return err
}
