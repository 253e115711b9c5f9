package bench

import (
	"context"
	"math"
	"time"

	"larchfield.example/unidose/internal/lab/history"
	"larchfield.example/unidose/internal/lab/load"
	"larchfield.example/unidose/internal/lab/waits"
)

const (
	before         = "before"
	after          = "after"
	beforeDuration = 2 * time.Second
	afterDuration = 7 * time.Second
)

func overload(factor float64) func(*run, context.Context) error {
	return func(r *run, ctx context.Context) (err error) {
		r.player.OnRefusal = load.Drop
		r.measured, err = r.play(ctx,
			phase{name: warmUp, rate: r.Rate, duration: r.WarmUp},
			phase{name: before, rate: r.Rate, duration: beforeDuration},
			phase{name: measured, rate: factor * r.Rate, duration: r.Duration, metered: true},
			phase{name: after, rate: r.Rate, duration: afterDuration})
		return err
	}
}

func judgeOverload(r *run, result *Result) error {
	if err := r.addGroup(result, "before the overload", r.measured, inPhase(before)); err != nil {
		return err
	}
	whole, err := r.waits(r.measured, func(o history.Request) bool { return !inPhase(warmUp)(o) })
	if err != nil {
		return err
	}
	result.Series = whole.Series
	from, to := beforeDuration.Seconds(), (beforeDuration + r.Duration).Seconds()
	during := result.Waits
	neither := during.Orders - acknowledged(during) - during.Overloaded
	result.add(
		atLeast("served % of capacity", 100*servedRate(whole.Series, from, to)/r.Rate, 90),
		figure("served % of offered", 100*float64(acknowledged(during))/float64(during.Orders)),
		figure("429 % of offered", 100*float64(during.Overloaded)/float64(during.Orders)),
		atMost("neither served nor 429", max(neither, 0), 0),
		atMost("normal after s", normalAfter(whole.Series, to), 2))
	return nil
}

// servedRate is the acknowledgments a second, over the whole seconds between
// from and to. Those of a backlog that come later are not counted.
func servedRate(series []waits.Second, from, to float64) float64 {
	var served int
	for _, s := range series {
		if second := float64(s.Second); second >= from && second+1 <= to {
			served += s.Acknowledged
		}
	}
	return float64(served) / max(math.Floor(to)-math.Ceil(from), 1)
}

// normalAfter is how long after end the last second ends whose added p99 is over
// the limit for capacity. It is infinite if the traffic ended on such a second.
func normalAfter(series []waits.Second, end float64) float64 {
	seconds, normal := 0.0, false
	for _, s := range series {
		if s.Added == nil {
			continue
		}
		if normal = s.Added.P99 <= capacityP99MS; !normal {
			seconds = max(seconds, float64(s.Second+1)-end)
		}
	}
	if !normal {
		return math.Inf(1)
	}
	return seconds
}
