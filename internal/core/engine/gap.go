package engine

import (
	"slices"

	"larchfield.example/unidose/internal/core/wire"
)

// A gap is time that the uptimes did not measure, because fewer than three of the machines
// that the leader hears were running both before and after it. This is the only case in
// which the wall clocks alone make the cell's time step.
//
// The step comes before anything more is admitted, and there is no second one. Say the
// cell made up only part of a gap, served, and made up the rest later. The tasks that it
// had admitted in between would then age by time that passed before they began.

func (e *Engine) openGap() {
	k := e.state.Timekeeping
	if k.Gap != wire.Timekeeping_NONE {
		return
	}
	if e.AllTicks() == 0 {
		k.Gap = wire.Timekeeping_FOUNDING
	} else {
		k.Gap, k.Outages = wire.Timekeeping_OUTAGE, k.Outages+1
	}
	noteUnseenLag(k)
}

// noteUnseenLag is for the clocks that were silent before the gap. The cell may have fallen behind
// meanwhile, and they would take that for part of the outage, though they are right. Of any three
// that were heard one is right, so it lagged by no more than the third shortest of their leads.
func noteUnseenLag(k *wire.Timekeeping) {
	var leads []int64
	for _, clock := range k.Clocks {
		if clock.Heard {
			leads = append(leads, clock.OffsetBeforeGapMs)
		}
	}
	slices.Sort(leads)
	for _, clock := range k.Clocks {
		clock.UnseenLagMs = 0
		if !clock.Heard && len(leads) >= majority && leads[majority-1] > toleranceMS {
			clock.UnseenLagMs = leads[majority-1]
		}
	}
}

// noteLeads keeps each clock's lead over the cell, by which the next gap will be measured.
// A reading that was delayed on its way is too low, and would make that gap seem longer
// than it was. So a lead is the most that the reading allows, and falls only slowly,
// unless the clock has plainly been set back.
func noteLeads(k *wire.Timekeeping, elapsedMS int64) {
	for _, clock := range k.Clocks {
		clock.Guessed = clock.Guessed && !clock.Heard
		switch fallMS := clock.OffsetBeforeGapMs - clock.OffsetMs - clock.DoubtMs; {
		case !clock.Heard:
		case fallMS > toleranceMS:
			clock.OffsetBeforeGapMs -= fallMS
		default:
			clock.OffsetBeforeGapMs -= min(fallMS, elapsedMS/4)
		}
	}
}

// closeGap returns the step that makes up for the gap, from nowMS. If the clocks can't be
// believed on that, it leaves the gap open and returns zero.
func (e *Engine) closeGap(nowMS int64) (stepMS int64) {
	k := e.state.Timekeeping
	if k.Gap == wire.Timekeeping_FOUNDING {
		stepMS, agreed := agreedOffsetMS(k)
		if agreed {
			endGap(k, stepMS)
		}
		return stepMS
	}
	stepMS, provenMS, known := outageMS(k)
	// If it is not known, three clocks are behind the cell. If they are near it, it goes on.
	if far(stepMS) || !known && outvoted(k) {
		return 0
	}
	endGap(k, stepMS)
	if provenMS < stepMS {
		// Fewer than three clocks say that this much passed. That is enough to date new
		// tasks by and to give up on old ones, but not to let anything expire.
		k.Corrections = append(k.Corrections, &wire.Correction{FromMs: nowMS + provenMS, ToMs: nowMS + stepMS})
	}
	return stepMS
}

func endGap(k *wire.Timekeeping, stepMS int64) {
	k.Gap = wire.Timekeeping_NONE
	for _, clock := range k.Clocks {
		if clock.OffsetMs -= stepMS; !clock.Heard {
			clock.OffsetMs, clock.Guessed = clock.OffsetBeforeGapMs, true // It ran on through the gap, like the rest.
		}
	}
	noteLeads(k, 0)
	dropClaims(k)
}

// outageMS returns how long the gap lasted, and how much of that three clocks bear out.
// While at most two clocks are wrong, neither is ever too long.
//
// Of any three clocks one is right, so the third longest of their answers is safe. But it
// is useless if only three are heard and a wrong one says that time went backwards. Such
// a clock has shown itself to be one of the two, so the rest are asked without it.
func outageMS(k *wire.Timekeeping) (lengthMS, provenMS int64, known bool) {
	var lengths, likely []int64
	backwards := 0
	for _, clock := range k.Clocks {
		switch length := outageByClockMS(clock); {
		case !clock.Heard:
		case length < -toleranceMS:
			backwards++
		default:
			lengths = append(lengths, max(0, min(length, clock.OffsetMs-clock.UnseenLagMs)))
			if wasFast(k, clock) {
				length = clock.OffsetMs // It may have been mended meanwhile, and so have gained too little.
			}
			likely = append(likely, max(0, length))
		}
	}
	slices.Sort(lengths)
	slices.Sort(likely)
	switch {
	case backwards >= majority || backwards+len(lengths) < majority:
		return 0, 0, false
	case len(lengths) < majority:
		return likely[0], 0, true
	}
	return likely[len(likely)-majority], lengths[len(lengths)-majority], true
}

// wasFast reports whether the clock led the cell before the gap, while three others agreed with the cell.
func wasFast(k *wire.Timekeeping, clock *wire.WallClock) bool {
	agreeing := 0
	for _, other := range k.Clocks {
		if !other.Guessed && abs(other.OffsetBeforeGapMs) <= toleranceMS {
			agreeing++
		}
	}
	return clock.OffsetBeforeGapMs > toleranceMS && agreeing >= majority
}

// outageByClockMS leaves out the lead that a clock had before the gap, unless the clock
// has since been set back. The cell was running when that lead arose, so it is no outage.
func outageByClockMS(clock *wire.WallClock) int64 {
	if gainedMS := clock.OffsetMs - clock.OffsetBeforeGapMs; gainedMS >= -toleranceMS {
		return min(gainedMS, clock.OffsetMs)
	}
	return clock.OffsetMs
}

// agreedOffsetMS returns the middle one of the three clocks that are closest together,
// if those agree.
func agreedOffsetMS(k *wire.Timekeeping) (offsetMS int64, agreed bool) {
	offsets := heardOffsetsMS(k)
	closestMS := int64(toleranceMS)
	for i := 0; i+majority <= len(offsets); i++ {
		if spreadMS := offsets[i+majority-1] - offsets[i]; spreadMS <= closestMS {
			offsetMS, agreed, closestMS = offsets[i+majority/2], true, spreadMS
		}
	}
	return offsetMS, agreed
}

// heardOffsetsMS has those of the clocks in the last tick, from the slowest to the fastest.
func heardOffsetsMS(k *wire.Timekeeping) (offsets []int64) {
	for _, clock := range k.Clocks {
		if clock.Heard {
			offsets = append(offsets, clock.OffsetMs)
		}
	}
	slices.Sort(offsets)
	return offsets
}
