package celltime

import (
	"slices"

	"larchfield.example/unidose/internal/core/wire"
)

// Each machine's uptime drives two more clocks. Its holdover clock is its wall clock, had that not been
// touched since it last agreed with the cell. It tells the time while the wall clocks can't.
// Its steady clock never follows a wall clock. It shows that those have stepped, however slowly,
// and in whatever order.

const (
	// maxDoubtMS is the longest wait of a reading that is allowed for.
	maxDoubtMS = 10_000
	// strayMS is how far a machine's clock may be from the others, beyond what late readings explain.
	strayMS = 1000
)

// A machine is one that a tick has heard.
type machine struct {
	*wire.MachineClocks
	boot                      uint64
	wallMS, uptimeMS, doubtMS int64
}

func isSet(clocks *wire.MachineClocks, boot uint64) bool { return clocks.Set && clocks.Boot == boot }

func (m machine) wall() (int64, bool) { return m.wallMS, true }

func (m machine) holdover() (int64, bool) { return m.HoldoverBaseMs + m.uptimeMS, m.Set }

func (m machine) steadyMS() int64 { return m.SteadyBaseMs + m.uptimeMS }

// fits reports whether one of the machine's readings agrees with a span.
func (m machine) fits(readingMS int64, span agreement) bool {
	return span.earliestMS-strayMS-m.doubtMS <= readingMS && readingMS <= span.latestMS+strayMS
}

// hear appends the machines that have readings, and forgets the bases of those that have rebooted.
func (c Clock) hear(heard []machine, readings []*wire.ClockReading) []machine {
	for len(c.Machines) < cellSize {
		c.Machines = append(c.Machines, &wire.MachineClocks{})
	}
	for i, r := range readings[:min(len(readings), cellSize)] {
		if r.GetWallMs() > 0 {
			m := machine{c.Machines[i], r.Boot, min(r.WallMs, maxClockMS), min(max(r.UptimeMs, 0), maxClockMS), min(max(r.DoubtMs, 0), maxDoubtMS)}
			m.Set = isSet(m.MachineClocks, m.boot)
			heard = append(heard, m)
		}
	}
	return heard
}

// A lead is how far the time has got ahead of the steady clocks that the cell hears and knows from before.
type lead struct {
	// unknown says that there is no such clock, as after a reboot of the whole cell.
	unknown bool
	// byMostMS is the lead over most of them.
	byMostMS int64
	// proven says that three are beyond the tolerance, which two wrong machines can't bring about.
	proven bool
	// setBackMS is how far the time is behind three of them, or zero if that is within the tolerance.
	setBackMS int64
}

// leadOver changes nothing. A machine's two bases are added to the same reading, so its wait cancels out.
func leadOver(heard []machine, span agreement, byWalls bool) lead {
	leads := make([]int64, 0, cellSize)
	for _, m := range heard {
		if m.Set {
			leads = append(leads, m.nextHoldoverBaseMS(span, byWalls)-m.SteadyBaseMs)
		}
	}
	if len(leads) == 0 {
		return lead{unknown: true}
	}
	slices.Sort(leads)
	found := lead{byMostMS: leads[(len(leads)-1)/2]}
	if len(leads) < majority {
		return found
	}
	found.proven = leads[len(leads)-majority] > toleranceMS
	if byThreeMS := -leads[majority-1]; byThreeMS > toleranceMS {
		found.setBackMS = byThreeMS
	}
	return found
}

// isStep needs no proof of a step back, since that is given no shelter.
func (l lead) isStep() bool { return l.proven || l.isDenied() || l.byMostMS < -toleranceMS }

// isDenied reports whether most of the counters, however few, have not measured what the wall clocks have gained.
// Either those have stepped, or the counters have stood still.
func (l lead) isDenied() bool { return l.byMostMS > WrongMS }

// setMachines follows a tick that has found the time. It returns the lead of that over the steady clocks as they were.
func (c Clock) setMachines(heard []machine, span agreement, byWalls bool) lead {
	lead := leadOver(heard, span, byWalls)
	for _, m := range heard {
		m.HoldoverBaseMs = m.nextHoldoverBaseMS(span, byWalls)
	}
	if !byWalls || !lead.isStep() {
		mendSteady(heard, lead.byMostMS)
		return lead
	}
	// The step may have been the uptimes' own, and so is not known to be true of the silent machines.
	for _, clocks := range c.Machines {
		clocks.Set = false
	}
	for _, m := range heard {
		m.setSteady(0)
	}
	return lead
}

// nextHoldoverBaseMS prefers the machine's own wall clock, which was read at the same moment as its uptime.
func (m machine) nextHoldoverBaseMS(span agreement, byWalls bool) int64 {
	holdoverMS, set := m.holdover()
	switch sound := set && m.fits(holdoverMS, span); {
	case m.fits(m.wallMS, span) && (byWalls || !sound):
		return m.wallMS - m.uptimeMS
	case !sound:
		return span.earliestMS - m.doubtMS - m.uptimeMS // It is never set ahead.
	}
	return m.HoldoverBaseMs
}

func (m machine) setSteady(leadMS int64) {
	m.Set, m.Boot, m.SteadyBaseMs = true, m.boot, m.HoldoverBaseMs-leadMS
}

// mendSteady sets the steady clocks that are new or have strayed from the rest. Most of three or fewer may be
// wrong, and must not make a witness of a right one. So those mend no stray, and pass on only part of a lead.
func mendSteady(heard []machine, leadMS int64) {
	lows, highs := make([]int64, 0, cellSize), make([]int64, 0, cellSize)
	for _, m := range heard {
		if m.Set {
			lows, highs = append(lows, m.steadyMS()), append(highs, m.steadyMS()+m.doubtMS)
		}
	}
	var steady agreement
	if len(lows) > majority {
		steady = agreement{true, median(lows), median(highs)}
	} else {
		leadMS = min(leadMS, toleranceMS/2)
	}
	for _, m := range heard {
		if !m.Set || steady.found && !m.fits(m.steadyMS(), steady) {
			m.setSteady(leadMS)
		}
	}
}
