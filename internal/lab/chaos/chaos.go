// Package chaos runs a deployment's real processes under load, inflicts faults
// drawn from a seed, and then checks that they cost time and nothing else.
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

	"larchfield.example/unidose/internal/lab/audit"
)

// Options describes a run.
type Options struct {
	// Binary is the unidose executable, and Dir an empty folder for the run.
	Binary, Dir string
	Seed        uint64
	// Rate is new orders a second.
	Rate float64
	// Faults begin about Gap apart. After every Round of them, all is healed.
	Faults, Round int
	Gap           time.Duration
	// Minority confines the faults to two replicas of a cell at a time.
	Minority bool

	// Floods, unless zero, is how long to flood the ports, in place of any fault.
	Floods time.Duration

	// Ordered and Settle are the outside systems' abilities.
	Ordered, Settle bool
	// Protocol is what they speak.
	Protocol string
	Ordering string
	Cells    int
	Standby  bool

	// Log gets a line for each event.
	Log io.Writer
}

// Report is what a run did and found.
type Report struct {
	// Faults counts those inflicted, by kind.
	Faults map[string]int `json:"faults"`
	// Moves counts the moves of hospitals, by how they ended.
	Moves map[string]int `json:"moves"`
	// MostAtOnce is the most faults that overlapped.
	MostAtOnce int `json:"most_at_once"`
	// DoubtsLasted has, with settle, how long doubts outlived each healing.
	DoubtsLasted []time.Duration `json:"doubts_lasted_ns"`
	// Performed and Void count the calls that the operator reconciled.
	Performed int `json:"performed"`
	Void      int `json:"void"`
	ReadBack  int `json:"read_back"`
	// Floods is nil unless they were asked for.
	Floods *FloodReport `json:"floods,omitempty"`
	// Audit is nil if the run did not get that far.
	Audit *audit.Report `json:"audit"`
}

// Run returns an error unless every check passed. It leaves the evidence in Dir.
func Run(ctx context.Context, options Options) (Report, error) {
	if options.Faults < 1 || options.Round < 1 || options.Gap <= 0 {
		return Report{}, errors.New("the number of faults, the round and the gap must be above 0")
	}
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	r, err := newRig(options, abort)
	if err != nil {
		return Report{}, err
	}
	err = r.exercise(ctx)
	if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	// Even a run that was cut short must have kept the promises so far.
	err = errors.Join(err, r.close())
	err = errors.Join(err, r.audit())
	return r.report, err
}

func (r *rig) exercise(ctx context.Context) error {
	if err := r.cluster.StartAll(); err != nil {
		return err
	}
	if err := r.awaitServing(ctx); err != nil {
		return err
	}
	traffic, err := r.startTraffic(ctx)
	if err != nil {
		return err
	}
	defer traffic.abandon()

	attack := r.inflictFaults
	if r.Floods > 0 {
		attack = r.floodPorts
	}
	if err := attack(ctx, traffic); err != nil {
		return err
	}
	if err := r.checkOrdersEnd(ctx, traffic); err != nil {
		return err
	}
	return r.readBack(ctx)
}

func (r *rig) inflictFaults(ctx context.Context, traffic *traffic) error {
	storm := newStorm(ctx, r)
	defer storm.close()
	for done := 0; done < r.Faults; done += r.Round {
		if err := storm.rage(ctx, min(r.Round, r.Faults-done)); err != nil {
			return err
		}
		if err := r.checkRecovery(ctx); err != nil {
			return fmt.Errorf("after healing: %w", err)
		}
		r.logf("%v", traffic.lastLine.Load())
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
	if r.Floods != nil {
		fmt.Fprint(&text, r.Floods)
	}
	if len(r.DoubtsLasted) > 0 {
		fmt.Fprintf(&text, "doubts outlived each healing by %v\n", r.DoubtsLasted)
	}
	fmt.Fprintf(&text, "reconciled %d calls as performed and %d as void\n", r.Performed, r.Void)
	fmt.Fprintf(&text, "read back %d acknowledged orders\n", r.ReadBack)
	if r.Audit != nil {
		fmt.Fprint(&text, r.Audit)
	}
	return text.String()
}
