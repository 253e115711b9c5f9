package bench

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"
)

const (
	peakRate     = 3000
	capacityRate = 30_000
	// capacityP99MS is the added p99 within which a rate counts as carried.
	capacityP99MS = 100
)

// row is one benchmark.
type row struct {
	name, about string
	// rate and duration default to the peak for 30 seconds.
	rate, hotRate float64
	duration      time.Duration

	standby  bool
	settings []setting
	// rival, if set, takes the orders, and no replica or shim is started.
	rival StartRival

	// script plays the traffic and the faults, on a cell that serves.
	script func(*run, context.Context) error
	// judge, if set, adds the row's figures to the result of an audited run.
	judge func(*run, *Result) error
}

var rows = []row{
	{
		name: "peak", about: "3,000 orders/s",
		script: (*run).steady,
		judge:  func(r *run, result *Result) error { return errors.Join(judgePeak(r, result), judgeAlone(r, result)) },
	}, {
		name: "light", about: "1,000 orders/s", rate: 1000,
		script: (*run).steady,
	}, {
		name: "kill-leader", about: "the leader is killed at the peak", duration: 15 * time.Second,
		script: (*run).killLeader, judge: judgeFault(300),
	}, {
		name: "kill-zone", about: "both replicas of the leader's zone are killed at the peak", duration: 15 * time.Second,
		script: (*run).killZone, judge: judgeFault(300),
	}, {
		name: "freeze-leader", about: "the leader is frozen at the peak, and woken later", duration: 15 * time.Second,
		script: (*run).freezeLeader, judge: judgeFault(1000),
	}, {
		name: "restart", about: "each replica and shim is stopped and started in turn, at the peak",
		// Without settle, a doubt lasts long enough to be seen.
		standby: true, settings: []setting{{key: "settle", value: "false"}},
		script: (*run).restartEach, judge: judgeFault(100),
	}, {
		name: "capacity", about: "30,000 orders/s, or --rate", rate: capacityRate,
		script: (*run).steady, judge: judgeCapacity,
	}, {
		name: "overload", about: "--rate, twice that, then --rate again; a 429 is not resent", rate: capacityRate, duration: 15 * time.Second,
		script: (*run).overload, judge: judgeOverload,
	}, {
		name: "storm", about: "twice --rate, then a quarter; every 429 is resent at once", rate: capacityRate, duration: 10 * time.Second,
		script: storm(0), judge: judgeStorm,
	}, {
		name: "slow-storm", about: "the same, but resent after a second", rate: capacityRate, duration: 10 * time.Second,
		script: storm(time.Second), judge: judgeStorm,
	}, {
		name: "hot-bin", about: "the peak, and 400 orders/s more on one bin", hotRate: 400,
		script: (*run).steady, judge: judgeHotBin,
	}, {
		name: "slow-calls", about: "the peak, with one call in 1,000 taking 2 s",
		settings: []setting{{key: "slow_share", value: "0.001"}, {key: "slow_latency", value: fmt.Sprintf("%q", slowLatency)}},
		script:   (*run).steady, judge: judgeSlowCalls,
	}, {
		name: "stored", about: "--orders are preloaded; then the peak; then a replica is wiped", duration: time.Minute,
		script: (*run).stored, judge: judgeStored,
	}, {
		name: "soak", about: "30 minutes of the peak with short retention, a replica down and a call in doubt", duration: 30 * time.Minute,
		settings: soakSettings, script: (*run).soak, judge: judgeSoak,
	}, {
		name: "floor", about: "the peak's trace straight at the stand-ins, with no replication",
		rival: startFloor,
	},
}

// RowNames lists the rows that Run knows.
func RowNames() (names []string) {
	for _, r := range rows {
		names = append(names, r.name)
	}
	return names
}

// DescribeRows has a line for each row.
func DescribeRows() string {
	var lines []string
	for _, r := range rows {
		lines = append(lines, fmt.Sprintf("  %-14s %s", r.name, r.about))
	}
	return strings.Join(lines, "\n")
}

func (r *run) steady(ctx context.Context) error { return r.measure(ctx, nil) }

func judgePeak(_ *run, result *Result) error {
	added := result.Waits.Added
	result.add(atMost("added p50 ms", added.P50, 6), atMost("added p99 ms", added.P99, 12))
	return nil
}

// judgeFault needs no figure for failed orders: their added wait is infinite.
func judgeFault(limitMS float64) func(*run, *Result) error {
	return func(r *run, result *Result) error {
		result.add(atMost("added max ms", result.Waits.Added.Max, limitMS))
		return judgeAlone(r, result)
	}
}

func judgeCapacity(_ *run, result *Result) error {
	result.add(
		atMost("added p99 ms", result.Waits.Added.P99, capacityP99MS),
		atMost("CPU-s/1000", result.Usage.Service.CPUPerThousand, 0.35))
	return nil
}
