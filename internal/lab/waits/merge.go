package waits

import (
	"cmp"
	"maps"
	"math"
	"slices"
)

// Part is the report on part of a run, with what it takes to merge it with others.
type Part struct {
	Report
	// StartUS is when the first order was due.
	StartUS int64 `json:"start_us"`
	Counts  struct {
		Wait    counts `json:"wait_ms"`
		Added   counts `json:"added_ms"`
		Floor   counts `json:"floor_ms"`
		SendLag counts `json:"send_lag_ms"`
	} `json:"counts"`
}

// MeasurePart is Measure for any number of histories, and of logs for each system.
func MeasurePart(histories []string, logs map[string][]string) (*Part, error) {
	orders, latencies, err := readFiles(histories, logs, nil)
	if err != nil {
		return nil, err
	}
	report, s := sample(orders, latencies)
	part := &Part{Report: *report}
	if len(orders) > 0 {
		part.StartUS = orders[0].dueUS
	}
	c := &part.Counts
	c.Wait, c.Added, c.Floor, c.SendLag = countsOf(s.waits), countsOf(s.added), countsOf(s.floors), countsOf(s.lags)
	return part, nil
}

// samples are the waits behind a report's quantiles, each list in order.
type samples struct{ waits, added, floors, lags []Millis }

// counts says how many waits had each length, shortest first.
type counts []count

type count struct {
	UpTo  Millis `json:"ms"`
	Waits int    `json:"n"`
}

func countsOf(sorted []Millis) (c counts) {
	for _, wait := range sorted {
		c = c.add(count{roundUp(wait), 1})
	}
	return c
}

func (c counts) add(next count) counts {
	if last := len(c) - 1; last >= 0 && c[last].UpTo == next.UpTo {
		c[last].Waits += next.Waits
		return c
	}
	return append(c, next)
}

// roundUp keeps three digits, and none finer than 0.1 ms.
func roundUp(wait Millis) Millis {
	if wait == infinite {
		return wait
	}
	tenths, step := math.Ceil(float64(wait)*10), 1.0
	for tenths > 1000*step {
		step *= 10
	}
	return Millis(math.Ceil(tenths/step) * step / 10)
}

func (c counts) plus(other counts) (sum counts) {
	both := slices.Concat(c, other)
	slices.SortFunc(both, func(a, b count) int { return cmp.Compare(a.UpTo, b.UpTo) })
	for _, next := range both {
		sum = sum.add(next)
	}
	return sum
}

func (c counts) quantiles() *Quantiles {
	total := 0
	for _, count := range c {
		total += count.Waits
	}
	if total <= 0 {
		return nil
	}
	at := func(perMille int) Millis {
		i := 0
		for left := (total*perMille + 999) / 1000; left > c[i].Waits && i < len(c)-1; i++ {
			left -= c[i].Waits
		}
		return c[i].UpTo
	}
	return &Quantiles{P50: at(500), P99: at(990), P999: at(999), Max: at(1000)}
}

// Merge reports on parts that have no order in common. Its quantiles are high by at
// most 0.1 ms or 1%. Those of a second are the worst of any part's, which is high too.
func Merge(parts []*Part) *Part {
	whole := &Part{Report: Report{States: map[string]int{}, Reasons: map[string]int{}}}
	parts = slices.DeleteFunc(slices.Clone(parts), func(p *Part) bool { return p.Orders == 0 })
	slices.SortFunc(parts, func(a, b *Part) int { return cmp.Compare(a.StartUS, b.StartUS) })
	seconds := map[int64]Second{}
	for _, part := range parts {
		whole.StartUS = parts[0].StartUS
		lateSeconds := float64(part.StartUS-whole.StartUS) / 1e6
		whole.Seconds = max(whole.Seconds, lateSeconds+part.Seconds)
		whole.add(part)
		for _, s := range part.Series {
			s.Second += int64(math.Round(lateSeconds))
			sum := seconds[s.Second]
			seconds[s.Second] = Second{s.Second, sum.Acknowledged + s.Acknowledged, sum.Due + s.Due, worse(sum.Wait, s.Wait), worse(sum.Added, s.Added)}
		}
	}
	for _, number := range slices.Sorted(maps.Keys(seconds)) {
		whole.Series = append(whole.Series, seconds[number])
	}
	c := &whole.Counts
	if len(whole.MissingLogs) > 0 {
		c.Added, c.Floor = nil, nil // What some parts know would pass for the whole.
	}
	whole.Wait, whole.Added, whole.Floor, whole.SendLag = c.Wait.quantiles(), c.Added.quantiles(), c.Floor.quantiles(), c.SendLag.quantiles()
	return whole
}

func (p *Part) add(other *Part) {
	p.Orders, p.Unlogged = p.Orders+other.Orders, p.Unlogged+other.Unlogged
	p.Overloaded, p.Unavailable, p.Unanswered = p.Overloaded+other.Overloaded, p.Unavailable+other.Unavailable, p.Unanswered+other.Unanswered
	for state, orders := range other.States {
		p.States[state] += orders
	}
	for reason, orders := range other.Reasons {
		p.Reasons[reason] += orders
	}
	p.MissingLogs = slices.Compact(slices.Sorted(slices.Values(append(p.MissingLogs, other.MissingLogs...))))
	c, o := &p.Counts, other.Counts
	c.Wait, c.Added, c.Floor, c.SendLag = c.Wait.plus(o.Wait), c.Added.plus(o.Added), c.Floor.plus(o.Floor), c.SendLag.plus(o.SendLag)
}

func worse(a, b *Quantiles) *Quantiles {
	if a == nil || b == nil {
		return cmp.Or(a, b)
	}
	return &Quantiles{max(a.P50, b.P50), max(a.P99, b.P99), max(a.P999, b.P999), max(a.Max, b.Max)}
}
