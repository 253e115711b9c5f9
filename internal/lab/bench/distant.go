package bench

import (
	"context"
	"fmt"
	"time"

	"larchfield.example/unidose/internal/lab/zones"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/sys/sleep"
)

const (
	// flowAgainMS is how soon orders must flow after the loss of a distant zone.
	flowAgainMS = 5000
	// settling is how long the lead of a new cell may take to reach the replica that is best placed.
	settling = 5 * time.Second
)

var distantRoundTrips = map[[2]string]time.Duration{
	{"z1", "z2"}: 30 * time.Millisecond, {"z2", "z3"}: 45 * time.Millisecond, {"z1", "z3"}: 60 * time.Millisecond,
}

var nearestZone = map[string]string{"z1": "z2", "z2": "z1", "z3": "z2"}

// distantZones puts the hospitals and the first shims in one zone, and the standbys in its nearest.
func distantZones(zone string) *site {
	return &site{
		roundTrip: func(from, to string) time.Duration { return distantRoundTrips[[2]string{min(from, to), max(from, to)}] },
		home:      zone, settings: fmt.Sprintf("cells = 1\nshim_zone = %q", zone), shimZones: []string{zone, nearestZone[zone]},
	}
}

func distantCalm(zone string) row {
	return row{
		name: "distant-" + zone, about: "the peak, on zones that are 30, 45 and 60 ms apart, with the hospitals and shims in " + zone,
		duration: 10 * time.Second, zones: distantZones(zone), script: settled((*run).steady), judge: all(judgeFailures, judgeZones),
	}
}

func distantCut(zone string) row {
	return row{
		name: "distant-cut-" + zone, about: "the same; then " + zone + ", which leads, is cut off for good with its shims",
		duration: 12 * time.Second, zones: distantZones(zone), script: settled((*run).suffer),
		fault: fault{aim: leadersZone, inflict: (*run).cutForGood}, judge: all(judgeFailures, judgeCut),
	}
}

func settled(script func(*run, context.Context) error) func(*run, context.Context) error {
	return func(r *run, ctx context.Context) error {
		if err := sleep.OrCause(ctx, settling); err != nil {
			return err
		}
		return script(r, ctx)
	}
}

func leadersZone(r *run, ctx context.Context) ([]config.Node, error) {
	leader, err := r.leader(ctx)
	if err == nil && leader.Zone != r.zones.home {
		err = fmt.Errorf("%s leads in %s, away from the first shims", leader.Name, leader.Zone)
	}
	return r.inZone(leader.Zone), err
}

// cutForGood leaves the targets running, and closes no connection.
func (r *run) cutForGood(ctx context.Context, targets []config.Node) error {
	for _, n := range targets {
		r.network.Set(machineOf(n), zones.Conditions{LossOut: 1, LossIn: 1})
	}
	<-ctx.Done()
	return nil
}

// judgeCut allows no order to have waited for longer than orders may cease to flow.
func judgeCut(r *run, result *Result) error {
	s := r.strike
	after, err := r.dueBetween(result, "from 5 s after the cut", s.struck.Add(flowAgainMS*time.Millisecond), s.ended, nil)
	if err == nil {
		result.add(atMost("added max ms", result.Waits.Added.Max, flowAgainMS), figure("p50 afterwards ms", after.Added.P50), figure("p99 afterwards ms", after.Added.P99))
	}
	return err
}
