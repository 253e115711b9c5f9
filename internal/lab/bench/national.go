package bench

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"time"

	"larchfield.example/unidose/internal/lab/history"
	"larchfield.example/unidose/internal/lab/load"
	"larchfield.example/unidose/internal/setup/config"
)

const (
	nationalRate, nationalFaultRate = 130_000, 100_000
	nationalCells                   = 3
	// nationalRetention is short enough for a warm-up to outlast it. As many records then expire as are made.
	nationalRetention = 20 * time.Second
	// burstRate is half of what a cell is meant to carry.
	burstRate = 27_000
)

func (r *run) defaultToNational() {
	r.Cells, r.Skew = cmp.Or(r.Cells, nationalCells), cmp.Or(r.Skew, 1)
	r.Hospitals, r.Retention = cmp.Or(r.Hospitals, load.NationalHospitals), cmp.Or(r.Retention, nationalRetention)
}

// expiringAfter also shortens the times that a retention must outlast.
func expiringAfter(retention time.Duration) []setting {
	if retention == 0 {
		return nil
	}
	percent := func(key string, share time.Duration) setting {
		return setting{key: key, value: fmt.Sprintf("%q", retention*share/100)}
	}
	return []setting{percent("retention", 100), percent("window", 35), percent("ahead", 20), percent("deadline", 45)}
}

func judgeNational(_ *run, result *Result) error {
	result.add(atMost("added p99 ms", result.Waits.Added.P99, 50), atMost("nodes' µs an order", result.Cost.NodesUS, 110))
	return nil
}

func (r *run) killForGood(ctx context.Context, targets []config.Node) error {
	err := r.cluster.Kill(targets[0].Name)
	<-ctx.Done()
	return err
}

// judgeFailover compares the longest waits before the fault and after it.
func judgeFailover(r *run, result *Result) error {
	s := r.strike
	from := s.struck.Add(-orderTime)
	calm, err := r.dueBetween(result, "before the fault", s.began, from, nil)
	if err != nil {
		return err
	}
	since, err := r.dueBetween(result, "from 1 s before the fault", from, s.ended, nil)
	if err == nil {
		result.add(
			figure("calm p99 ms", calm.Added.P99), atMost("max ms more", since.Added.Max-calm.Added.Max, 300),
			atMost("normal after s", normalAfter(since.Series, orderTime.Seconds()), graceTime.Seconds()))
	}
	return err
}

// judgeBursts counts the refusals of reads too.
func judgeBursts(r *run, result *Result) error {
	refusals := 0
	err := history.Each(r.measured, func(a *history.Attempt) {
		if a.HTTP == http.StatusTooManyRequests {
			refusals++
		}
	})
	result.add(atMost("429s", refusals, 0), figure("added p99 ms", result.Waits.Added.P99))
	return err
}
