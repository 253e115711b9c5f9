package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"unidose/internal/config"
)

const (
	wiped = "wiped"
	// preloadBatch is how many orders are sent before all are waited for, so that
	// a cell slower than the preload's rate still gets every one.
	preloadBatch = 150_000
	// returnLimit is three times the target for a wiped replica.
	returnLimit     = 15 * time.Minute
	replicaLimitMiB = 1024
)

func (r *run) stored(ctx context.Context) error {
	if r.PreloadRate <= 0 {
		return errors.New("the preload's rate must be above 0")
	}
	for sent := 0; sent < r.Orders; sent += preloadBatch {
		seconds := float64(min(preloadBatch, r.Orders-sent)) / r.PreloadRate
		batch := phase{name: fmt.Sprint("pre", sent/preloadBatch), rate: r.PreloadRate, duration: time.Duration(seconds * float64(time.Second))}
		if _, err := r.play(ctx, batch); err != nil {
			return err
		}
		r.logf("preloaded about %d orders", min(sent+preloadBatch, r.Orders))
	}
	if err := r.steady(ctx); err != nil {
		return err
	}
	atPeak := r.usage
	_, err := r.play(ctx, phase{name: wiped, rate: r.Rate, metered: true, during: r.wipeFollower})
	r.figures = append(r.figures, atMost("replica MiB around the wipe", r.peakMiB(config.RoleReplica), replicaLimitMiB))
	r.usage = atPeak
	return err
}

func (r *run) wipeFollower(ctx context.Context) error {
	follower, err := r.follower(ctx)
	if err := errors.Join(err, sleep(ctx, time.Second)); err != nil {
		return err
	}
	r.logf("wiping %s", follower.Name)
	if err := errors.Join(r.cluster.Kill(follower.Name), os.RemoveAll(follower.Data), os.Mkdir(follower.Data, 0o700)); err != nil {
		return err
	}
	start := time.Now()
	if err := r.cluster.Start(follower.Name); err != nil {
		return err
	}
	if err := r.waitBack(ctx, follower, returnLimit); err != nil {
		return err
	}
	r.figures = append(r.figures, atMost("wiped replica back s", time.Since(start).Seconds(), 300))
	return sleep(ctx, time.Second)
}

func judgeStored(r *run, result *Result) error {
	result.add(
		figure("orders stored", result.Audit.Counts.Dispensed+result.Audit.Counts.Rejected),
		atMost("replica MiB", r.peakMiB(config.RoleReplica), replicaLimitMiB))
	return errors.Join(judgePeak(r, result),
		r.addGroup(result, "while the wiped replica returned", r.histories[len(r.histories)-1], inPhase(wiped)))
}

// peakMiB is the most memory that any node of the role had.
func (r *run) peakMiB(role config.Role) (most float64) {
	for _, use := range r.usage.Nodes {
		if len(r.nodes(func(n config.Node) bool { return n.Name == use.Name && n.Role == role })) > 0 {
			most = max(most, use.PeakMiB)
		}
	}
	return most
}
