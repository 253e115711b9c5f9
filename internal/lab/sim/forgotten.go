package sim

import (
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/celltime"
)

// A cancellation that overtakes its task has only the cell's date. Once it has expired, the cell must refuse every
// date that the task could have. If most clocks were ahead for a whole retention, those may be still to come.

// noteCancellingAt is given each time that the cell has had, and keeps those that may have dated a cancellation.
func (c *cell) noteCancellingAt(nowMS int64) {
	if !c.mostWereWrong() {
		return
	}
	t := &c.time
	isUnderWay := func(each *canceller) bool { return each.sending > 0 && each.job.cell == c }
	if slices.ContainsFunc(c.w.cancellers, isUnderWay) && !slices.Contains(t.cancellingMS, nowMS) {
		t.cancellingMS = append(t.cancellingMS, nowMS)
	}
	t.latestMS = max(t.latestMS, nowMS)
}

// mayHaveForgotten returns the latest date of a task whose cancellation may have expired.
func (c *cell) mayHaveForgotten() time.Time {
	var expiredMS int64
	for _, datedMS := range c.time.cancellingMS {
		if datedMS+c.w.setup.retention.Milliseconds() <= c.time.latestMS {
			expiredMS = max(expiredMS, datedMS)
		}
	}
	return time.UnixMilli(expiredMS).Add(c.w.setup.ahead)
}

// outliveForgotten lets the cell run until that date has passed. After a longer step than a
// cell takes by itself, the operator's word on the time ends the refusals.
func (c *cell) outliveForgotten() {
	if wait := c.mayHaveForgotten().Sub(c.w.clock()); 0 <= wait && wait <= celltime.MaxStepMS*ms {
		c.w.reached["forgotten cancellation outlived"]++
		c.w.run(wait + ms)
	}
}
