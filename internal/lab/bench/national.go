package bench

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"larchfield.example/unidose/internal/lab/history"
	"larchfield.example/unidose/internal/lab/load"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/sys/durable"
	"larchfield.example/unidose/pharmacy"
)

const (
	nationalRate, nationalFaultRate = 130_000, 100_000
	nationalCells                   = 3
	// nationalRetention is short enough for a warm-up to outlast it. As many records then expire as are made.
	nationalRetention = 20 * time.Second
	// burstRate is half of what a cell is meant to carry.
	burstRate = 27_000
	// One cabinet in downEvery goes down.
	downEvery = 100
)

// ownCabinets lets the stand-ins' addresses be changed behind the shims' backs.
var ownCabinets = &front{}

func (r *run) defaultToNational() {
	r.Cells, r.Skew = cmp.Or(r.Cells, nationalCells), cmp.Or(r.Skew, 1)
	r.Hospitals, r.Retention = cmp.Or(r.Hospitals, load.NationalHospitals), cmp.Or(r.Retention, nationalRetention)
	if r.front == ownCabinets {
		r.Cabinets = cmp.Or(r.Cabinets, r.Hospitals)
	}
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
	result.add(atMost("added p99 ms", result.Waits.Added.P99, 50), atMost("nodes' µs an order", result.Cost.NodesUS, 130))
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
			figure("calm p99 ms", calm.Added.P99), atMost("max ms more", since.Added.Max-calm.Added.Max, 500),
			atMost("normal after s", normalAfter(since.Series, orderTime.Seconds()), graceTime.Seconds()))
	}
	return err
}

func (r *run) cabinetsToTakeDown() (down []config.System) {
	cabinets := slices.DeleteFunc(slices.Clone(r.deployment.Systems), func(s config.System) bool { return s.Name != "cabinet" })
	for i := downEvery / 2; i < len(cabinets); i += downEvery {
		down = append(down, cabinets[i])
	}
	return down
}

// takeCabinetsDown moves their stand-ins to addresses that the shim does not know.
func (r *run) takeCabinetsDown(ctx context.Context, _ []config.Node) error {
	var moves []string
	for _, cabinet := range r.cabinetsToTakeDown() {
		address := strconv.Quote(cabinet.Address)
		moves = append(moves, address, strings.Replace(address, "127.0.0.1", "127.0.0.2", 1))
	}
	file := config.File(pharmacy.Definition, behindFront(r.deployment.Dir))
	text, err := os.ReadFile(file)
	if err != nil {
		return err
	}
	err = durable.Replace(file, strings.NewReader(strings.NewReplacer(moves...).Replace(string(text))))
	<-ctx.Done()
	return errors.Join(err, durable.Replace(file, bytes.NewReader(text)))
}

// judgeOtherCabinets also counts the failures, which show that those cabinets did go down.
func judgeOtherCabinets(r *run, result *Result) error {
	struck, excused := map[string]bool{}, map[string]bool{}
	for _, cabinet := range r.cabinetsToTakeDown() {
		for _, hospital := range cabinet.Tenants {
			struck[hospital] = true
		}
	}
	err := history.Each(r.measured, func(a *history.Attempt) {
		if struck[a.Request.Hospital] {
			excused[a.Request.OrderID] = true
		}
	})
	result.add(atLeast("failed", result.Audit.Counts.Failed, 1))
	return cmp.Or(err, r.compareWithCalm(result, excused))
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
