package celltime

import "larchfield.example/unidose/internal/core/wire"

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

// setMachines follows a tick that has found the time. It returns by how much that has stepped against
// the steady clocks, or zero if they still agree with it.
func (c Clock) setMachines(heard []machine, span agreement, byWalls bool) (leadMS int64) {
	for _, m := range heard {
		m.setHoldover(span, byWalls)
	}
	leadMS = setSteady(heard)
	if !byWalls || abs(leadMS) <= toleranceMS {
		return 0
	}
	// The step may have been the uptimes' own, and so is not known to be true of the silent machines.
	for _, clocks := range c.Machines {
		clocks.Set = false
	}
	for _, m := range heard {
		m.Set, m.SteadyBaseMs = true, m.SteadyBaseMs+leadMS
	}
	return leadMS
}

// setHoldover prefers the machine's own wall clock, which was read at the same moment as its uptime.
func (m machine) setHoldover(span agreement, byWalls bool) {
	holdoverMS, set := m.holdover()
	sound := set && m.fits(holdoverMS, span)
	if m.fits(m.wallMS, span) && (byWalls || !sound) {
		m.HoldoverBaseMs = m.wallMS - m.uptimeMS
	} else if !sound {
		m.HoldoverBaseMs = span.earliestMS - m.doubtMS - m.uptimeMS // It is never set ahead.
	}
}

// setSteady sets the steady clocks that are new or have strayed from the rest, and returns how far the
// holdover clocks lead them all. Both kinds are read with the same waits, so those cancel out.
func setSteady(heard []machine) (leadMS int64) {
	holdovers, lows, highs := make([]int64, 0, cellSize), make([]int64, 0, cellSize), make([]int64, 0, cellSize)
	for _, m := range heard {
		if holdoverMS, set := m.holdover(); set {
			holdovers, lows, highs = append(holdovers, holdoverMS), append(lows, m.steadyMS()), append(highs, m.steadyMS()+m.doubtMS)
		}
	}
	var steady agreement
	if len(lows) > 0 {
		steady = agreement{true, median(lows), median(highs)}
		leadMS = median(holdovers) - steady.earliestMS
	}
	for _, m := range heard {
		if !m.Set || !m.fits(m.steadyMS(), steady) {
			m.Set, m.Boot, m.SteadyBaseMs = true, m.boot, m.HoldoverBaseMs-leadMS
		}
	}
	return leadMS
}
