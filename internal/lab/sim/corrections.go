package sim

import (
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/lab/correction"
	"larchfield.example/unidose/internal/lab/workload"
)

// checkCorrections keeps the cell's new corrections for the audit, which takes the cell's
// word for them. So each needs an excuse, and must lie within the step that the cell's time
// has made since it was lastMS. checkTime holds that step against the true time.
func (c *cell) checkCorrections(e *engine.Engine, lastMS int64) {
	t := &c.time
	if c.forgetful {
		return // The audit judges nothing of its new history.
	}
	for _, made := range e.Timekeeping().Corrections {
		span := correction.Span{FromUS: made.FromMs * 1000, ToUS: made.ToMs * 1000}
		if sinceMS := max(made.FromMs, lastMS); made.Slewed && made.ToMs-sinceMS > clocksAgree.Milliseconds() {
			// The slack of checkTime has room for the slew of a running cell, but not for that of a long stop.
			t.slews = append(t.slews, correction.Span{FromUS: span.ToUS - (made.ToMs - sinceMS), ToUS: span.ToUS})
		}
		if made.Slewed || slices.Contains(t.corrections, span) {
			continue
		}
		t.corrections = append(t.corrections, span)
		c.w.reached["time corrected"]++
		switch length := time.Duration(made.ToMs-made.FromMs) * ms; {
		case t.told:
		case len(t.wrong) == 0 || !c.hadGap() && !t.anySlowCounter && !t.hidden.excuse(length):
			c.w.fail("cell %s lets %v age nothing, though it could tell that they had passed", c.name, length)
		case made.FromMs < lastMS || made.ToMs > e.NowMS():
			c.w.fail("cell %s lets %v age nothing, which is more than its time has stepped", c.name, length)
		}
	}
}

// correctedBy is the sum of the corrections up to that time of the cell.
func (t *timeWatch) correctedBy(atMS int64) time.Duration { return sumThrough(t.corrections, atMS) }

// unagedBy is how much of the cell's time up to then ages nothing.
func (t *timeWatch) unagedBy(atMS int64) time.Duration {
	return t.correctedBy(atMS) + sumThrough(t.slews, atMS)
}

func sumThrough(spans correction.Spans, atMS int64) (sum time.Duration) {
	for _, span := range spans {
		if span.ToUS <= atMS*1000 {
			sum += time.Duration(span.ToUS-span.FromUS) * us
		}
	}
	return sum
}

// allowForCorrections has the audit lengthen the window by exactly the corrections in it.
// Where it can't know which of them an entry has lived through, it allows for any.
func (w *world) allowForCorrections(evidence *workload.Evidence) {
	if len(w.cells) == 1 && !w.cells[0].time.told {
		evidence.Corrections = w.cells[0].time.corrections
		return
	}
	for _, c := range w.cells {
		for _, span := range c.time.corrections {
			evidence.Longer += time.Duration(span.ToUS-span.FromUS) * us
		}
	}
}

// mayLag reports whether the cell's entries would age in the other by about all that a move allows.
func (c *cell) mayLag(other *cell) bool {
	return other.time.lead-c.time.lead+c.time.correctedBy(c.time.nowMS) > clocksAgree-time.Second
}

func (w *world) anyCellMayLag() bool {
	return slices.ContainsFunc(w.cells, func(c *cell) bool {
		return slices.ContainsFunc(w.cells, func(other *cell) bool { return other != c && c.mayLag(other) })
	})
}
