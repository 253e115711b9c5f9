package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"larchfield.example/unidose/internal/lab/history"
	"larchfield.example/unidose/internal/lab/load"
)

const (
	hotRate     = 400
	slowLatency = 2 * time.Second
	// overtakeUS is how much earlier than another an order may be due, and yet be
	// admitted behind it.
	overtakeUS = 20_000
)

// hotBin plays the usual traffic, and then as many orders with some of them on one bin.
func (r *run) hotBin(ctx context.Context) (err error) {
	if r.Rate <= hotRate {
		return fmt.Errorf("the rate must be above the hot bin's %d", hotRate)
	}
	r.measured, err = r.play(ctx,
		phase{name: warmUp, rate: r.Rate, duration: r.WarmUp},
		phase{name: before, rate: r.Rate, duration: beforeDuration},
		phase{name: measured, rate: r.Rate - hotRate, hotRate: hotRate, duration: r.Duration, metered: true})
	return err
}

func judgeHotBin(r *run, result *Result) error {
	calm, err := r.waits(r.measured, inPhase(before))
	if err != nil {
		return err
	}
	result.Groups = append(result.Groups, Group{"before the bin was hot", calm})
	result.add(slowdown(calm, "p99 of all orders ms", result.Waits)...)
	counted := inPhase(measured)
	return r.addGroup(result, "at the other bins", r.measured, func(o history.Request) bool { return counted(o) && o.Cabinet != load.HotCabinet })
}

func judgeSlowCalls(r *run, result *Result) error {
	slow, err := slowOrders(load.ActionLogs(r.deployment))
	if err != nil {
		return err
	}
	attempts, err := history.Read[history.Attempt](r.measured)
	if err != nil {
		return err
	}
	return r.judgeApart(result, sharesBin(attempts, slow))
}

// judgeApart holds the orders that are not affected to the peak's targets.
func (r *run) judgeApart(result *Result, affected func(history.Request) bool) (err error) {
	result.Groups = append(result.Groups, Group{"all orders", result.Waits})
	counted := inPhase(measured)
	err = r.addGroup(result, "in the affected lanes", r.measured, func(o history.Request) bool { return counted(o) && affected(o) })
	if err != nil {
		return err
	}
	err = r.headline(result, "in no affected lane", func(o history.Request) bool { return counted(o) && !affected(o) })
	if err != nil {
		return err
	}
	return judgePeak(r, result)
}

// slowOrders returns the ids of the orders that had a slow call. A run's ids are
// unique across hospitals.
func slowOrders(logs map[string][]string) (map[string]bool, error) {
	slow := map[string]bool{}
	for _, path := range slices.Concat(slices.Collect(maps.Values(logs))...) {
		actions, err := history.Read[history.Action](path)
		if err != nil {
			return nil, err
		}
		for _, action := range actions {
			if action.LatencyMS < float64(slowLatency.Milliseconds()) {
				continue
			}
			var order history.Request
			if err := json.Unmarshal(action.Request, &order); err != nil {
				return nil, err
			}
			slow[order.OrderID] = true
		}
	}
	return slow, nil
}

// sharesBin reports whether an order came to a bin while a slow order was there.
// That covers the patient's lane for the drug too, as a patient has one cabinet.
// Orders that wait for an interacting drug, or at one remove, are not excused.
func sharesBin(attempts []history.Attempt, slow map[string]bool) func(history.Request) bool {
	type span struct{ fromUS, toUS int64 }
	binOf := func(o history.Request) [3]string { return [3]string{o.Hospital, o.Cabinet, o.Drug} }
	held := map[[3]string][]span{}
	for _, a := range attempts {
		if a.Op == "order" && slow[a.Request.OrderID] {
			held[binOf(a.Request)] = append(held[binOf(a.Request)], span{a.DueUS - overtakeUS, a.EndUS})
		}
	}
	return func(o history.Request) bool {
		due, _ := time.Parse(time.RFC3339, o.OrderedAt) // the player dates an order when it is due
		return slices.ContainsFunc(held[binOf(o)], func(s span) bool { return s.fromUS <= due.UnixMicro() && due.UnixMicro() <= s.toUS })
	}
}
