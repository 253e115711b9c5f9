// Package chaos runs a deployment's real processes under load, inflicts faults
// drawn from a seed, and then checks that they cost time and nothing else.
//
// It knows no application: a Workload brings that, with its traffic and its audit.
//
// A seed fixes the traffic and the draws. It cannot fix how the processes are
// scheduled, so unlike the simulator's, a run does not replay exactly.
package chaos

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"larchfield.example/unidose/internal/lab/slow"
	"larchfield.example/unidose/internal/setup/layout"
)

// Options describes a run.
type Options struct {
	// Binary is the application's executable, and Dir an empty folder for the run.
	Binary, Dir string
	Seed        uint64
	// Rate is new requests a second.
	Rate float64
	// Faults begin about Gap apart. After every Round of them, all is healed.
	Faults, Round int
	Gap           time.Duration
	// Minority confines the faults to two replicas of a cell at a time.
	Minority bool
	// Overload says that Rate is the cells' capacity, so that under faults some requests must be turned away.
	Overload bool
	// Disks, if set, lets slow disks be drawn. Watching them changes the whole process for
	// good, so that is left to a program of its own.
	Disks *slow.Disks

	// Ordered and Settle are the outside systems' abilities.
	Ordered, Settle bool
	// Protocol is what they speak.
	Protocol string
	Ordering string
	Cells    int
	Standby  bool
	// Instances take the place of their system's one.
	Instances []layout.StandinInstance

	// Log gets a line for each event.
	Log io.Writer
}

// Report is what a run did and found.
type Report struct {
	// Faults counts those inflicted, by kind.
	Faults map[string]int `json:"faults"`
	// Moves counts the moves of tenants, by how they ended.
	Moves map[string]int `json:"moves"`
	// MostAtOnce is the most faults that overlapped.
	MostAtOnce int `json:"most_at_once"`
	// DoubtsLasted has, with settle, how long doubts outlived each healing.
	DoubtsLasted []time.Duration `json:"doubts_lasted_ns"`
	// Calms has the time from the end of each healing's doubts until the faults went on, or the traffic ended.
	Calms []Span `json:"calms"`
	// Performed and Void count the calls that the operator reconciled.
	Performed int `json:"performed"`
	Void      int `json:"void"`
	ReadBack  int `json:"read_back"`
}

// A Span is a stretch of a run.
type Span struct {
	From time.Time `json:"from"`
	To   time.Time `json:"to"`
}

// Holds reports whether t is within the span.
func (s Span) Holds(t time.Time) bool { return !t.Before(s.From) && t.Before(s.To) }

// Run returns an error unless every check passed. It leaves the evidence in Dir.
func Run(ctx context.Context, workload Workload, options Options) (Report, error) {
	if options.Faults < 1 || options.Round < 1 || options.Gap <= 0 {
		return Report{}, errors.New("the number of faults, the round and the gap must be above 0")
	}
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	r, err := newRig(workload, options, abort)
	if err != nil {
		return Report{}, err
	}
	err = r.exercise(ctx)
	if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	// Even a run that was cut short must have kept the promises so far.
	err = errors.Join(err, r.close())
	if r.traffic != nil {
		err = errors.Join(err, workload.Audit(r))
	}
	return r.report, err
}

func (r *Rig) exercise(ctx context.Context) error {
	if err := r.Cluster.StartAll(); err != nil {
		return err
	}
	if err := r.AwaitServing(ctx); err != nil {
		return err
	}
	r.startTraffic(ctx)
	defer r.traffic.abandon()

	attack := r.workload.Attack
	if attack == nil {
		attack = inflictFaults
	}
	if err := attack(ctx, r); err != nil {
		return err
	}
	err := r.EndTraffic(ctx)
	if err == nil {
		r.report.ReadBack, err = r.workload.ReadBack(ctx, r)
	}
	return err
}

func inflictFaults(ctx context.Context, r *Rig) error {
	storm := newStorm(ctx, r)
	defer storm.close()
	for done := 0; done < r.Faults; done += r.Round {
		if err := storm.rage(ctx, min(r.Round, r.Faults-done)); err != nil {
			return err
		}
		if err := r.checkRecovery(ctx); err != nil {
			return fmt.Errorf("after healing: %w", err)
		}
		r.Logf("%v", r.workload.Progress())
	}
	return nil
}

func (r Report) String() string {
	var text strings.Builder
	total := 0
	for _, kind := range slices.Sorted(maps.Keys(r.Faults)) {
		fmt.Fprintf(&text, "%5d  %s\n", r.Faults[kind], kind)
		total += r.Faults[kind]
	}
	fmt.Fprintf(&text, "%5d  faults, up to %d at once\n", total, r.MostAtOnce)
	for _, outcome := range slices.Sorted(maps.Keys(r.Moves)) {
		fmt.Fprintf(&text, "%5d  moves %s\n", r.Moves[outcome], outcome)
	}
	if len(r.DoubtsLasted) > 0 {
		fmt.Fprintf(&text, "doubts outlived each healing by %v\n", r.DoubtsLasted)
	}
	fmt.Fprintf(&text, "reconciled %d calls as performed and %d as void\n", r.Performed, r.Void)
	fmt.Fprintf(&text, "read back %d acknowledged requests\n", r.ReadBack)
	return text.String()
}
