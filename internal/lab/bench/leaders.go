package bench

import (
	"context"
	"maps"
	"slices"
	"time"

	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/sys/sleep"
)

const leadersInterval = 200 * time.Millisecond

var sharedMachines = &site{roundTrip: nearRoundTrip, home: homeZone, settings: "cells = 3", shimZones: replicaZones}

func firstZone(r *run, _ context.Context) ([]config.Node, error) {
	return r.inZone(replicaZones[0]), nil
}

// watchingLeaders plays the row's fault, and times how long any two cells led on one machine.
func (r *run) watchingLeaders(ctx context.Context) error {
	watching, stop := context.WithCancel(ctx)
	seen := make(chan []time.Time)
	go func() { seen <- r.timesCrowded(watching) }()
	err := settled((*run).suffer)(r, ctx)
	stop()
	crowded, s := <-seen, r.strike
	seconds := func(from, to time.Time) float64 {
		within := slices.DeleteFunc(slices.Clone(crowded), func(at time.Time) bool { return at.Before(from) || at.After(to) })
		return float64(len(within)) * leadersInterval.Seconds()
	}
	r.figures = append(r.figures,
		atMost("s that leaders shared a machine: before", seconds(s.began, s.struck), 0),
		atMost("with the zone down", seconds(s.struck, s.healed), settling.Seconds()),
		atMost("after its return", seconds(s.healed, s.ended), settling.Seconds()))
	return err
}

// timesCrowded returns, once ctx has ended, each look at which a machine had two leaders.
func (r *run) timesCrowded(ctx context.Context) (crowded []time.Time) {
	var last map[string]string
	for sleep.For(ctx, leadersInterval) {
		hostOf := map[string]string{}
		for _, replica := range r.nodes(isReplica) {
			if status, err := r.watcher.Status(ctx, replica.URL); err == nil && status.Role == "leader" {
				hostOf[replica.Cell] = replica.Host
			}
		}
		if !maps.Equal(hostOf, last) && ctx.Err() == nil {
			r.logf("the leaders are on %v", hostOf)
		}
		if last = hostOf; len(slices.Compact(slices.Sorted(maps.Values(hostOf)))) < len(hostOf) {
			crowded = append(crowded, time.Now())
		}
	}
	return crowded
}
