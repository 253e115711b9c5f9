package sim

import (
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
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
		if made.Slewed || slices.Contains(t.corrections, span) {
			continue
		}
		t.corrections = append(t.corrections, span)
		c.w.reached["time corrected"]++
		switch length := time.Duration(made.ToMs-made.FromMs) * ms; {
		case t.told:
		case len(t.wrong) == 0 || !c.hadGap() && !t.anySlowCounter && !t.excuseAsHidden(length):
			c.w.fail("cell %s lets %v age nothing, though it could tell that they had passed", c.name, length)
		case made.FromMs < lastMS || made.ToMs > e.NowMS():
			c.w.fail("cell %s lets %v age nothing, which is more than its time has stepped", c.name, length)
		}
	}
}

// noteHiddenTime adds up the time that no cell could have told from a debt, in the ticks up to an index.
//
// Say that two ticks share under three machines, and a fast one is not among those. They might be
// the wrong ones, which were slow while it gained, and have now jumped. All that the others have counted
// would then have passed earlier. That hides no more than it gained, nor than passed between the ticks.
func (c *cell) noteHiddenTime(through uint64) {
	t := &c.time
	for index := t.applied + 1; t.anyWrongCounter && index <= through; index++ {
		last, tick := t.lastTick, c.committed(index)
		if tick.TickMs == 0 {
			continue
		}
		if t.lastTick = tick; last == nil {
			continue
		}
		var counted []time.Duration
		var gained time.Duration
		for i, r := range c.replicas {
			if last.ClocksMs[i] > 0 && tick.ClocksMs[i] > 0 {
				counted = append(counted, time.Duration(tick.TickMs+tick.Uptimes[i].LeadMs-last.TickMs-last.Uptimes[i].LeadMs)*ms)
			} else {
				gained += r.machine.gained
			}
		}
		if len(counted) <= replica.Size/2 {
			t.hidden += max(0, min(gained, slices.Min(counted)))
		}
	}
}

// committed returns the entry that most disks have at an index.
func (c *cell) committed(index uint64) *wire.Entry {
	entry, most := &wire.Entry{}, 0
	for _, r := range c.replicas {
		term := r.disk.term(index)
		if holders := c.count(func(other *replicaNode) bool { return other.disk.term(index) == term }); term != 0 && holders > most {
			entry, most = &wire.Entry{}, holders
			if entry.UnmarshalVT(r.disk.entries[index-r.disk.head.GetBaseIndex()-1].Data) != nil {
				entry.Reset()
			}
		}
	}
	return entry
}

// excuseAsHidden spends the hidden time on a correction, which also makes up for readings that came late.
func (t *timeWatch) excuseAsHidden(length time.Duration) bool {
	excused := t.hidden > 0 && length <= t.hidden+500*ms
	t.hidden = max(0, t.hidden-length)
	return excused
}

// correctedBy is the sum of the corrections up to that time of the cell.
func (t *timeWatch) correctedBy(atMS int64) (sum time.Duration) {
	for _, span := range t.corrections {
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
