package engine

import (
	"slices"

	"larchfield.example/unidose/internal/core/wire"
)

// The cell's time decides how long an entry of a history counts, a task waits and a
// record is kept. If it followed the wall clocks, one jump of theirs would expire all
// three, for good. So it moves with the monotonic clocks of the replicas' machines: see
// uptime.go. The wall clocks can do only these things:
//
//   - Give a new cell its first time, and measure an outage that fewer than three
//     machines lived through. That is in gap.go.
//   - Deny a jump of the monotonic clocks, and bear out time that a slow one held back.
//   - Slew it, by a thousandth of the time that passes, which makes up for drift. What it
//     makes up beyond drift lets nothing expire.
//   - Halt the cell, while three of them are over an hour away from it.
//   - Widen the range of dates that a request may have.

// HaltClock is the reason why a cell is halted while it can't tell the time.
const HaltClock = "clock"

const (
	// majority is how many of a cell's five clocks it takes to be believed.
	majority = 3
	cellSize = 5
	// maxOffsetMS is how far the clocks may move the cell's time, or be from it, without
	// an operator's word.
	maxOffsetMS = 3_600_000
	// toleranceMS is how far apart two clocks may be and still agree. It allows for a
	// reading that was delayed on its way to the leader.
	toleranceMS = 10_000
	// maxClockMS, in the year 2109, keeps a time within an int64 of nanoseconds.
	maxClockMS = 1 << 42
)

// keepTime applies a tick.
func (e *Engine) keepTime(entry *wire.Entry) {
	k := e.state.Timekeeping
	for len(k.Clocks) < len(entry.ClocksMs) {
		k.Clocks = append(k.Clocks, &wire.WallClock{})
	}
	elapsedMS := e.measure(entry)
	maxSlewMS := (k.MeasuredMs+elapsedMS)/1000 - k.MeasuredMs/1000
	k.MeasuredMs += elapsedMS
	nowMS := e.state.NowMs + elapsedMS
	readClocks(k, entry, nowMS)
	if k.Gap != wire.Timekeeping_NONE {
		nowMS += e.closeGap(nowMS)
	} else {
		offsetMS := majorityOffsetMS(k)
		if elapsedMS > toleranceMS {
			// After a long stop the slew could make up a whole lag at once, and that would age every task.
			offsetMS = min(offsetMS, max(0, offsetMS-k.OwedMs-smallLagMS(k)))
		}
		slewMS := min(max(offsetMS, -maxSlewMS), maxSlewMS)
		nowMS += slewMS
		noteSlew(k, e.state.NowMs, nowMS)
		moveAgainstClocks(k, slewMS)
		nowMS += makeUp(k, nowMS)
		noteLeads(k, elapsedMS)
	}
	k.MajorityOffsetMs = majorityOffsetMS(k)

	// A halt begins before the tick and ends after it. Either way no task runs until
	// the new time has shown whether it is past its deadline.
	halted := k.Gap != wire.Timekeeping_NONE || outvoted(k)
	if halted {
		e.setHalt(HaltClock, true)
	}
	e.tick(nowMS, entry.Lagging)
	e.setHalt(HaltClock, halted)
	e.dropOldCorrections()
}

// smallLagMS is how far most clocks may have led the cell before this tick, if that is too little for noteSlew.
// It is no drift of this tick's. Late readings leave such a lag, at the founding or after any stop.
func smallLagMS(k *wire.Timekeeping) int64 {
	var leads []int64
	for _, clock := range k.Clocks {
		leads = append(leads, clock.OffsetBeforeGapMs)
	}
	slices.Sort(leads)
	if len(leads) == 0 || leads[len(leads)/2] > toleranceMS {
		return 0
	}
	return max(0, leads[len(leads)/2])
}

// noteSlew records a slew toward clocks that lead by more than drift can explain. Say the
// machines were frozen for 15 minutes. The cell's time then runs fast for ten days, and
// without a correction each day's entries would stop counting 86 seconds early.
func noteSlew(k *wire.Timekeeping, fromMS, toMS int64) {
	leadMS := majorityOffsetMS(k)
	if n := len(k.Corrections); n > 0 && k.Corrections[n-1].Slewed && k.Corrections[n-1].ToMs == fromMS && leadMS > 0 {
		k.Corrections[n-1].ToMs = toMS
	} else if leadMS > toleranceMS {
		k.Corrections = append(k.Corrections, &wire.Correction{FromMs: fromMS, ToMs: toMS, Slewed: true})
	}
}

func readClocks(k *wire.Timekeeping, entry *wire.Entry, nowMS int64) {
	for i, clock := range k.Clocks {
		if clock.Heard = i < len(entry.ClocksMs) && entry.ClocksMs[i] > 0; clock.Heard {
			clock.OffsetMs, clock.DoubtMs = min(entry.ClocksMs[i], maxClockMS)-nowMS, clockDoubtMS(entry, i)
			clock.Overruled = clock.Overruled && far(clock.OffsetMs)
		}
	}
}

// clockDoubtMS is the longest that a reading of a wall clock may have waited. The leader dates it by when
// it came, and not by the lead of the uptime, or a leader whose counter gains would put three clocks ahead.
func clockDoubtMS(entry *wire.Entry, i int) int64 {
	if i >= len(entry.Uptimes) {
		return 0
	}
	return min(max(entry.Uptimes[i].GetUnvouchedMs()+entry.Uptimes[i].GetDoubtMs(), 0), toleranceMS)
}

// moveAgainstClocks notes that the cell's time has moved and the clocks have not.
func moveAgainstClocks(k *wire.Timekeeping, byMS int64) {
	for _, clock := range k.Clocks {
		clock.OffsetMs -= byMS
		clock.OffsetBeforeGapMs -= byMS
	}
}

// majorityOffsetMS counts a silent replica's clock as it was last heard. Otherwise two
// wrong clocks would be the majority whenever two other replicas are down.
func majorityOffsetMS(k *wire.Timekeeping) int64 {
	var offsets []int64
	for _, clock := range k.Clocks {
		offsets = append(offsets, clock.OffsetMs)
	}
	slices.Sort(offsets)
	if len(offsets) == 0 || far(offsets[len(offsets)/2]) {
		return 0
	}
	return offsets[len(offsets)/2]
}

// outvoted reports whether three clocks are far from the cell's time.
func outvoted(k *wire.Timekeeping) bool {
	against := 0
	for _, clock := range k.Clocks {
		if clock.Heard && !clock.Overruled && far(clock.OffsetMs) {
			against++
		}
	}
	return against >= majority
}

func far(offsetMS int64) bool { return abs(offsetMS) > maxOffsetMS }

func abs(n int64) int64 { return max(n, -n) }

// timeRange holds both the cell's time and the majority's. Either may be the true one.
func (e *Engine) timeRange() (earliestMS, latestMS int64) {
	offsetMS := e.state.Timekeeping.MajorityOffsetMs
	return e.state.NowMs + min(0, offsetMS), e.state.NowMs + max(0, offsetMS, likelyDebtMS(e.state.Timekeeping))
}

// ClockOffset returns how far the wall clock of the replica with that id was ahead of
// the cell's time when it was last heard, and whether that is too far to agree with it.
func (e *Engine) ClockOffset(id uint64) (offsetMS int64, wrong bool) {
	if clocks := e.state.Timekeeping.Clocks; id <= uint64(len(clocks)) {
		offsetMS = clocks[id-1].OffsetMs
	}
	return offsetMS, abs(offsetMS) > toleranceMS
}

// Timekeeping is what the cell knows of its clocks. The caller must not change it.
func (e *Engine) Timekeeping() *wire.Timekeeping { return e.state.Timekeeping }
