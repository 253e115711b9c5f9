package engine

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"larchfield.example/unidose/internal/core/wire"
)

// A time with no zone is read as UTC, and so is hours early if its sender is to the west. That matters only
// when a date is held against the end of a lost time. So the cell notes how far behind each such clock reads.
//
// A message that has waited in a queue makes its clock look further behind, and would make an old request look
// new. So the least counts, until no reading has borne it out for a day, and none counts that may have waited out a lost time.

const (
	maxSenderClocks = 1024
	hourMS, dayMS   = int64(time.Hour / time.Millisecond), 24 * hourMS
	// maxHoursBehind is that of the last zone, and maxFastMS how fast a clock may be in its own.
	maxHoursBehind, maxFastMS = 12, 5 * minuteMS
)

func (e *Engine) findSenderClock(tenant string, plan *Plan) (index int, known bool) {
	return slices.BinarySearchFunc(e.state.SenderClocks, plan.ZonelessClock, func(clock *wire.SenderClock, name string) int {
		return cmp.Or(strings.Compare(clock.Tenant, tenant), strings.Compare(clock.Name, name))
	})
}

// readSenderClock is for a request that has just been admitted.
func (e *Engine) readSenderClock(tenant string, plan *Plan) {
	if plan.ZonelessClock == "" || !e.hasLibrary(2) {
		return
	}
	nowMS, sentMS := e.state.NowMs, plan.SentNS/nsPerMS
	hours := max(0, nowMS+maxFastMS-sentMS) / hourMS
	mayHaveWaited := sentMS < e.lostUntilMS(tenant)
	switch i, known := e.findSenderClock(tenant, plan); {
	case known && hours <= e.state.SenderClocks[i].HoursBehind:
		e.state.SenderClocks[i].HoursBehind, e.state.SenderClocks[i].SeenMs = hours, nowMS
	case mayHaveWaited, hours > maxHoursBehind:
	case !known, e.isOutdated(e.state.SenderClocks[i]):
		e.state.SenderClocks = slices.DeleteFunc(e.state.SenderClocks, e.isOutdated)
		if i, _ = e.findSenderClock(tenant, plan); len(e.state.SenderClocks) < maxSenderClocks {
			clock := &wire.SenderClock{Tenant: strings.Clone(tenant), Name: strings.Clone(plan.ZonelessClock), HoursBehind: hours, SeenMs: nowMS}
			e.state.SenderClocks = slices.Insert(e.state.SenderClocks, i, clock)
		}
	}
}

func (e *Engine) isOutdated(clock *wire.SenderClock) bool { return clock.SeenMs+dayMS < e.state.NowMs }

// writtenMS returns a request's date by the cell's time, as far as the cell knows its sender's clock.
func (e *Engine) writtenMS(tenant string, plan *Plan) int64 {
	datedMS, leadMS := plan.DatedNS/nsPerMS, plan.SentNS/nsPerMS-e.state.NowMs
	mostMS := e.aheadMS() // Any more is no clock's error, but a zone that was misread.
	if i, known := e.findSenderClock(tenant, plan); known {
		mostMS += hourMS // Summer time may have begun since.
		behindMS := e.state.SenderClocks[i].HoursBehind * hourMS
		datedMS, leadMS = datedMS+behindMS, leadMS+behindMS
	}
	if maxLagMS < leadMS && leadMS <= mostMS { // No message arrives before it is sent.
		return datedMS - leadMS
	}
	return datedMS
}
