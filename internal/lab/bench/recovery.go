package bench

import (
	"errors"
	"time"

	"larchfield.example/unidose/internal/lab/history"
	"larchfield.example/unidose/internal/lab/waits"
	"larchfield.example/unidose/internal/setup/config"
)

const (
	// A cell has graceTime to get a fault off the path of orders, and may then be slowLimit times as slow.
	graceTime = 2 * time.Second
	slowLimit = 1.5
	// orderTime outlasts a calm order. Those due within it of a change may meet that change.
	orderTime = time.Second
)

type judge func(*run, *Result) error

func all(judges ...judge) judge {
	return func(r *run, result *Result) (err error) {
		for _, judge := range judges {
			err = errors.Join(err, judge(r, result))
		}
		return err
	}
}

// dueBetween adds the measured orders that were due in that time as a group, less any that are excused.
func (r *run) dueBetween(result *Result, name string, from, to time.Time, excused map[string]bool) (*waits.Report, error) {
	return r.dueBetweenBut(result, name, from, to, func(o history.Request) bool { return excused[o.OrderID] })
}

func (r *run) dueBetweenBut(result *Result, name string, from, to time.Time, excused func(history.Request) bool) (*waits.Report, error) {
	counted := inPhase(measured)
	err := r.addGroup(result, name, r.measured, func(o history.Request) bool {
		due, _ := time.Parse(time.RFC3339, o.OrderedAt) // the player dates an order when it is due
		return counted(o) && !excused(o) && !due.Before(from) && due.Before(to)
	})
	if err != nil {
		return nil, err
	}
	report := result.Groups[len(result.Groups)-1].Waits
	if report.Added == nil {
		return nil, errors.New("no order was due " + name + ": the duration is too short")
	}
	return report, nil
}

// behindAnother returns the ids of the measured orders that the serial rules may have made wait.
func (r *run) behindAnother() (map[string]bool, error) {
	attempts, err := history.Read[history.Attempt](r.measured)
	return overlapping(attempts), err
}

// judgeSlowdown compares the time after the grace with the calm before the fault.
func judgeSlowdown(r *run, result *Result) error { return r.compareWithCalm(result, nil) }

// showSlowdown is for a row whose target is another figure.
func showSlowdown(r *run, result *Result) error {
	err := judgeSlowdown(r, result)
	if err == nil {
		ratio := &result.Figures[len(result.Figures)-1]
		ratio.Target, ratio.Missed = "", false
	}
	return err
}

// judgeSlowdownAlone is for a low rate, at which a p99 is one or two orders, and so is often
// an order that waited in a lane.
func judgeSlowdownAlone(r *run, result *Result) error {
	behind, err := r.behindAnother()
	if err != nil {
		return err
	}
	return r.compareWithCalm(result, behind)
}

func (r *run) compareWithCalm(result *Result, excused map[string]bool) error {
	s := r.strike
	calm, err := r.dueBetween(result, "before the fault", s.began, s.struck.Add(-orderTime), excused)
	if err != nil {
		return err
	}
	faulty, err := r.dueBetween(result, "from 2 s after the fault", s.struck.Add(graceTime), s.ended.Add(-orderTime), excused)
	if err == nil {
		result.add(slowdown(calm, "p99 from 2 s ms", faulty)...)
	}
	return err
}

func slowdown(calm *waits.Report, name string, other *waits.Report) []Figure {
	return []Figure{
		figure("calm p99 ms", calm.Added.P99), figure(name, other.Added.P99),
		atMost("times calm", other.Added.P99/calm.Added.P99, slowLimit),
	}
}

// judgeLongest holds the orders that were behind no other to a limit.
func judgeLongest(limitMS float64) judge {
	return func(r *run, result *Result) error {
		behind, err := r.behindAnother()
		if err != nil {
			return err
		}
		alone, err := r.dueBetween(result, "behind no other order in a lane", r.strike.began, r.strike.ended, behind)
		if err != nil {
			return err
		}
		result.add(atMost("max ms if behind no other", alone.Added.Max, limitMS))
		return showSlowdown(r, result)
	}
}

func judgeWorstSecond(r *run, result *Result) error {
	var worst waits.Millis
	for _, second := range result.Series {
		if second.Added != nil {
			worst = max(worst, second.Added.P99)
		}
	}
	result.add(atMost("p99 of the worst second ms", worst, 400))
	return showSlowdown(r, result)
}

func judgeFailures(_ *run, result *Result) error {
	result.add(atMost("failed", result.Audit.Counts.Failed, 0))
	return nil
}

// judgeProgress asks whether acknowledgments went on during the fault.
func judgeProgress(r *run, result *Result) error {
	s := r.strike
	// The first and last seconds are partly calm.
	from, to := int64(s.struck.Sub(s.began).Seconds())+1, int64(s.healed.Sub(s.began).Seconds())-1
	result.add(
		figure("acknowledged a second", servedRate(result.Series, float64(from), float64(to))),
		figure("longest s with no acknowledgment", longestSilence(result.Series, from, to)),
		figure("added p50 ms", result.Waits.Added.P50))
	return nil
}

// longestSilence is the most seconds in a row, from one up to another, that had no acknowledgment.
func longestSilence(series []waits.Second, from, to int64) int {
	var longest int64
	for _, s := range series {
		if s.Acknowledged > 0 && s.Second >= from && s.Second < to {
			longest, from = max(longest, s.Second-from), s.Second+1
		}
	}
	return int(max(longest, to-from))
}

// judgeReturn is how soon after the healing new orders were quick again.
func judgeReturn(r *run, result *Result) error {
	behind, err := r.behindAnother()
	if err != nil {
		return err
	}
	since, err := r.dueBetween(result, "after the healing, behind no other order", r.strike.healed, r.strike.ended, behind)
	if err == nil {
		result.add(atMost("normal after s", normalAfter(since.Series, 0), graceTime.Seconds()))
	}
	return err
}

// judgeWaiting is for a system with no settle, whose calls in doubt wait for a person.
func judgeWaiting(_ *run, result *Result) error {
	counts := result.Audit.Counts
	result.add(figure("in doubt", counts.InDoubt), atMost("waiting though not in doubt", counts.Unfinished()-counts.InDoubt, 0))
	return nil
}

func judgeDoubts(_ *run, result *Result) error {
	result.add(figure("orders", result.Audit.Counts.Orders), atMost("need a pharmacist", result.Audit.Counts.InDoubt, 0))
	return nil
}

func judgeMemory(r *run, result *Result) error {
	result.add(atMost("replica MiB", r.peakMiB(config.RoleReplica), replicaLimitMiB))
	return nil
}
