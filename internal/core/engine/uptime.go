package engine

import (
	"slices"

	"larchfield.example/unidose/internal/core/wire"
)

// Time passes only as far as three machines bear it out. Each tick has their uptimes, and the
// cell notes for each the uptime that it would have if it agreed with the cell exactly. What
// a machine has counted beyond that is its claim. While at most two machines are wrong, some trio
// of the five is right, and every tick hears one of that trio. So the cell moves on by no more than
// each trio allows. Unless a machine has just returned, that is the third longest claim.
//
// It can be too short, if a slow machine is among the only three. The cell then owes the time
// that the others have counted, and makes it up once three wall clocks bear it out. trio.go says
// what that means for a machine that was silent meanwhile.

const (
	// playMS is how far an uptime is remembered to be ahead of the cell. Without that, the
	// jitter of the readings would add up. With much more, machines that were wrong in different
	// weeks would make a majority.
	playMS = 200
	// arrearsMS is how far one is remembered to be behind, unless most are further. A jump of the leader's
	// clock that is too short to pass for a pause is in all five readings of one tick, and the next must take it back.
	arrearsMS = 500
	// minMakeUpMS is the least debt that is worth a correction. The slew sees to a smaller one.
	// It grows with each, or a machine that stays slow would fill the state with corrections.
	minMakeUpMS = 1000
)

// measure returns how much time has passed since the last tick. If the uptimes can't say,
// it opens a gap.
func (e *Engine) measure(entry *wire.Entry) (elapsedMS int64) {
	k := e.state.Timekeeping
	for len(k.Uptimes) < cellSize {
		k.Uptimes = append(k.Uptimes, &wire.ExpectedUptime{})
	}
	passOverRevisions(k, entry)
	writeOffFalseDebts(k, entry)
	leastMS, mostMS, measured := askTrios(k, entry)
	if elapsedMS = max(0, slices.Min(mostMS[:])); !measured || e.jumped(elapsedMS, entry.ClocksMs) {
		elapsedMS = 0
		e.openGap()
	}
	var claims, steady []int64
	for i, expected := range k.Uptimes {
		if claimMS, ok := readClaim(expected, entry, i); ok {
			claims = append(claims, claimMS-mostOwedMS(expected))
			if wasHeard(k, i) {
				steady = append(steady, claimMS)
			}
		}
	}
	if k.Gap == wire.Timekeeping_NONE {
		for trio := range trios {
			oweTheSilent(k, entry, trio, leastMS[trio]-elapsedMS-playMS)
		}
		k.OwedMs += max(0, slices.Max(leastMS[:])-elapsedMS-playMS)
		slices.Sort(claims)
		if claims[(len(claims)-1)/2]-elapsedMS-playMS > e.state.Settings.GetDeadlineMs() {
			// By two of the only three, every deadline has passed. To fail early harms nobody.
			k.OverdueAdmission = e.state.LastAdmission
		}
	}
	expectUptimes(k, entry, elapsedMS, overcountedMS(steady))
	return elapsedMS
}

// passOverRevisions is for a reading that rises as its doubt falls, which it does when a slow link
// mends. The machine was further ahead than the leader knew, so that is no time that has passed.
// It keeps what the machines whose readings have stayed as sure have counted meanwhile.
//
// A former leader's reading falls as its doubt rises. It gets as much back, if three machines say how
// much that is, since one of those is right. Or the cell would lose time at each change of leader.
func passOverRevisions(k *wire.Timekeeping, entry *wire.Entry) {
	var asSure, lessSure []int64
	var fallsMS [cellSize]int64
	for i, expected := range k.Uptimes[:min(cellSize, len(entry.Uptimes))] {
		_, uptimeMS, heard := readUptime(entry, i)
		if !heard {
			continue
		}
		doubtMS := min(max(entry.Uptimes[i].GetDoubtMs(), 0), maxClockMS)
		if _, ok := readClaim(expected, entry, i); ok {
			switch fallsMS[i] = expected.DoubtMs - doubtMS; {
			case fallsMS[i] > 0 || !wasHeard(k, i):
			case fallsMS[i] < -playMS:
				lessSure = append(lessSure, uptimeMS-expected.HeardMs)
			default:
				asSure = append(asSure, uptimeMS-expected.HeardMs)
			}
		}
		expected.DoubtMs = doubtMS
	}
	counted := asSure
	if len(asSure) < majority {
		counted = append(counted, lessSure...)
	}
	var passedMS int64
	if len(counted) > 0 {
		passedMS = max(0, slices.Min(counted))
	}
	for i, expected := range k.Uptimes {
		claimMS, _ := readClaim(expected, entry, i)
		if fallsMS[i] > 0 {
			expected.Ms += min(fallsMS[i], max(0, claimMS-passedMS))
		} else if len(asSure) >= majority {
			expected.Ms -= min(-fallsMS[i], max(0, passedMS-claimMS))
		}
	}
}

// wasHeard reports whether the last tick had a machine's clocks.
func wasHeard(k *wire.Timekeeping, i int) bool { return i < len(k.Clocks) && k.Clocks[i].Heard }

// overcountedMS is given the claims of the machines that the last tick had too. If most are behind,
// the leader's clock had carried their readings too far, as it can while no heartbeat contradicts
// it. The cell must wait that out in full, or it would gain every time.
func overcountedMS(claims []int64) int64 {
	if len(claims) < majority {
		return 0
	}
	slices.Sort(claims)
	return max(0, -claims[len(claims)/2])
}

// takenBackMS is how far a machine may stay behind because its reading has fallen. No counter runs back, so the leader had
// carried it too far. The other readings may fall only some ticks later, so this is forgotten at a tenth of the pace of time.
func takenBackMS(k *wire.Timekeeping, i int, uptimeMS, elapsedMS int64) int64 {
	expected := k.Uptimes[i]
	switch {
	case !wasHeard(k, i):
		return expected.TakenBackMs + max(0, expected.HeardMs-uptimeMS) // It may have been frozen meanwhile, so only falls count.
	case uptimeMS < expected.HeardMs:
		return expected.Ms + elapsedMS - uptimeMS
	}
	return expected.Ms - expected.HeardMs - (elapsedMS+9)/10
}

func readUptime(entry *wire.Entry, i int) (boot uint64, uptimeMS int64, heard bool) {
	var uptime *wire.Uptime
	if i < len(entry.Uptimes) {
		uptime = entry.Uptimes[i]
	}
	heard = i >= len(entry.ClocksMs) || entry.ClocksMs[i] > 0
	return uptime.GetBoot(), min(max(entry.TickMs+uptime.GetLeadMs(), 0), maxClockMS), heard
}

func readClaim(expected *wire.ExpectedUptime, entry *wire.Entry, i int) (claimMS int64, ok bool) {
	boot, uptimeMS, heard := readUptime(entry, i)
	return uptimeMS - expected.Ms, heard && goesOn(expected, boot, uptimeMS)
}

// goesOn reports whether a reading can be compared with the machine's last. One that has
// fallen far back can't: the machine was frozen while the cell ran, or was put back to a snapshot.
func goesOn(expected *wire.ExpectedUptime, boot uint64, uptimeMS int64) bool {
	return !expected.Unknown && expected.Boot == boot && uptimeMS >= expected.Ms-toleranceMS
}

func expectUptimes(k *wire.Timekeeping, entry *wire.Entry, elapsedMS, overcountedMS int64) {
	for i, expected := range k.Uptimes {
		boot, uptimeMS, heard := readUptime(entry, i)
		switch {
		case !heard:
			if behindMS := expected.Ms - expected.HeardMs; wasHeard(k, i) && behindMS > arrearsMS {
				expected.TakenBackMs = behindMS
			}
			expected.TakenBackMs = max(0, expected.TakenBackMs-(elapsedMS+9)/10)
			// When it returns, it must not claim what the cell has counted.
			expected.Ms += elapsedMS
			continue
		case !goesOn(expected, boot, uptimeMS):
			expected.Boot, expected.Ms, expected.Unknown, expected.OwedMs = boot, uptimeMS, false, nil
		case k.Gap != wire.Timekeeping_NONE:
			// It keeps its claim to the gap, for a third may yet come and bear that out.
			expected.Ms = min(expected.Ms+elapsedMS, uptimeMS+arrearsMS)
		default:
			// What it was owed is in the cell's debt. If it kept that as play, the time would regain it with no correction.
			expected.Ms += min(mostOwedMS(expected), max(0, uptimeMS-expected.Ms-elapsedMS))
			expected.Ms = min(max(expected.Ms+elapsedMS, uptimeMS-playMS), uptimeMS+max(arrearsMS, overcountedMS, takenBackMS(k, i, uptimeMS, elapsedMS)))
			expected.OwedMs = nil
		}
		expected.HeardMs, expected.TakenBackMs = uptimeMS, 0
	}
}

// dropClaims follows a gap that the wall clocks have measured, so that no machine claims it
// again. The claim of one that is silent is not known, so that one must start afresh.
func dropClaims(k *wire.Timekeeping) {
	for i, clock := range k.Clocks[:min(len(k.Clocks), len(k.Uptimes))] {
		expected := k.Uptimes[i]
		expected.Ms, expected.Unknown, expected.OwedMs = expected.HeardMs, !clock.Heard, nil
	}
}

// jumped reports whether the uptimes claim a long while, and three wall clocks deny it.
// Replicas that share a machine share its uptime, so one jump of that can be three.
func (e *Engine) jumped(elapsedMS int64, clocksMS []int64) bool {
	denials := 0
	for i, clockMS := range clocksMS {
		lastMS := e.state.NowMs + min(0, e.state.Timekeeping.Clocks[i].OffsetMs)
		if clockMS > 0 && clockMS-lastMS < elapsedMS-toleranceMS {
			denials++
		}
	}
	return elapsedMS > toleranceMS && denials >= majority
}

// makeUp returns the step, from nowMS, that pays as much of the cell's debt as three wall clocks
// bear out. It is a correction, because the tasks that were admitted meanwhile were dated too early.
func makeUp(k *wire.Timekeeping, nowMS int64) (stepMS int64) {
	if k.OwedMs == 0 {
		return 0
	}
	offsets := heardOffsetsMS(k)
	if len(offsets) < majority {
		return 0
	}
	k.OwedMs = min(k.OwedMs, max(0, offsets[majority-1])) // Three deny any more.
	stepMS = min(k.OwedMs, offsets[len(offsets)-majority])
	if stepMS < minMakeUpMS*int64(1+len(k.Corrections)) {
		return 0
	}
	k.OwedMs -= stepMS
	k.Corrections = append(k.Corrections, &wire.Correction{FromMs: nowMS, ToMs: nowMS + stepMS})
	moveAgainstClocks(k, stepMS)
	return stepMS
}

// likelyDebtMS is how much of the debt most of the clocks that are heard bear out. While one
// slow machine holds the cell back, requests with the true date must still be taken.
func likelyDebtMS(k *wire.Timekeeping) int64 {
	if k.OwedMs == 0 {
		return 0
	}
	offsets := heardOffsetsMS(k)
	if len(offsets) == 0 {
		return 0
	}
	return min(k.OwedMs, offsets[(len(offsets)-1)/2])
}
