package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"larchfield.example/unidose/internal/lab/load"
	"larchfield.example/unidose/internal/lab/usage"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/sys/sleep"
)

const (
	soakRetention = time.Minute
	shimLimitMiB  = 128

	// A size is flat if its mean over the run's last third is within this much of
	// its mean over the middle third. Steady growth from nothing adds two thirds.
	flatShare = 0.10
	flatMiB   = 2
)

var soakSettings = []setting{
	{key: "window", value: `"20s"`},
	{key: "ahead", value: `"5s"`},
	{key: "deadline", value: `"15s"`},
	{key: "retention", value: fmt.Sprintf("%q", soakRetention)},
	// For leaveDoubt.
	{system: "cabinet", key: "settle", value: "false"},
	{system: "cabinet", key: "lost_reply_share", value: "1.0"},
}

// Trend is one of a node's sizes through a soak.
type Trend struct {
	Node string `json:"node"`
	Of   string `json:"of"` // "memory" or "disk"
	// MeansMiB has the mean over each sixth of the run.
	MeansMiB [6]float64 `json:"means_mib"`
	Flat     bool       `json:"flat"`
}

func (r *run) soak(ctx context.Context) error {
	follower, err := r.follower(ctx)
	if err != nil {
		return err
	}
	if err := r.cluster.Kill(follower.Name); err != nil {
		return err
	}
	if err := r.leaveDoubt(ctx); err != nil {
		return err
	}
	if err := r.steady(ctx); err != nil {
		return err
	}
	count := r.inDoubt(ctx)
	if count == 0 {
		return errors.New("the call that was left in doubt no longer is")
	}
	r.figures = append(r.figures, atMost("orders in doubt", count, 1))
	return nil
}

// leaveDoubt places one order, in a bin of its own, at a cabinet that loses every
// reply and cannot settle. Then it mends the cabinet.
func (r *run) leaveDoubt(ctx context.Context) error {
	player := r.newPlayer()
	player.Patience = r.deployment.Timing.Call.Duration + 3*time.Second
	order := load.Event{Hospital: "h001", OrderID: "doubt", Patient: "doubt", Cabinet: "doubt", Drug: "d0004", Quantity: 1}
	if _, err := player.Play(ctx, slices.Values([]load.Event{order})); err != nil {
		return err
	}
	if count := r.inDoubt(ctx); count != 1 {
		return fmt.Errorf("a lost reply left %d orders in doubt, not 1", count)
	}
	cabinet := r.nodes(func(n config.Node) bool { return n.Role == config.RoleStandin && n.System == "cabinet" })[0]
	mended := setting{system: "cabinet", key: "lost_reply_share", value: "0.0"}
	return errors.Join(edit(r.deployment.Dir, mended), r.restart(ctx, cabinet), sleep.OrCause(ctx, restartGap))
}

func judgeSoak(r *run, result *Result) error {
	result.add(
		atMost("replica MiB", r.peakMiB(config.RoleReplica), replicaLimitMiB),
		atMost("shim MiB", r.peakMiB(config.RoleShim), shimLimitMiB))
	for _, use := range r.usage.Nodes {
		if len(use.Points) >= len(Trend{}.MeansMiB) {
			result.Trends = append(result.Trends,
				trend(use, "memory", func(p usage.Point) float64 { return p.MemoryMiB }),
				trend(use, "disk", func(p usage.Point) float64 { return p.DiskMiB }))
		}
	}
	growing := len(slices.DeleteFunc(slices.Clone(result.Trends), func(t Trend) bool { return t.Flat }))
	// Sizes rightly grow until records begin to expire, and that must be well
	// within the first third.
	result.add(atMost("sizes not flat", growing, 0), atLeast("retentions long", r.Duration.Seconds()/soakRetention.Seconds(), 6))
	return nil
}

func trend(use usage.Use, of string, size func(usage.Point) float64) Trend {
	t := Trend{Node: use.Name, Of: of}
	means := t.MeansMiB[:]
	for i := range means {
		points := use.Points[i*len(use.Points)/len(means) : (i+1)*len(use.Points)/len(means)]
		for _, p := range points {
			means[i] += size(p) / float64(len(points))
		}
	}
	middle, last := (means[2]+means[3])/2, (means[4]+means[5])/2
	t.Flat = last <= middle*(1+flatShare)+flatMiB
	return t
}
