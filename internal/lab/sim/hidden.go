package sim

import (
	"maps"
	"math/bits"
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
)

// hiddenTime is the time that no cell could have told from a debt, in a world whose counters are right or fast.
//
// Any three machines might be the right ones. While only fast ones of them are heard, the silent ones
// would then have gained as much. When those return, that much of what they have counted may be no new time.
type hiddenTime struct {
	// unspent is what no correction has made up yet.
	unspent time.Duration
	// expected is each machine's uptime at the last tick, had it gained nothing since it was heard in that boot.
	expected [replica.Size]time.Duration
	boots    [replica.Size]uint64
	// unseen has what each silent machine would have gained, for each set of three, as a mask.
	unseen [1 << replica.Size][replica.Size]time.Duration
}

// noteHiddenTime reads the ticks up to an index.
func (c *cell) noteHiddenTime(through uint64) {
	for index := c.time.applied + 1; index <= through; index++ {
		if tick := c.committed(index); tick.TickMs != 0 {
			c.time.hidden.note(tick, func(i int) time.Duration { return max(0, c.replicas[i].machine.gained) })
		}
	}
}

// note is given a tick, and all that each machine has gained in truth.
func (h *hiddenTime) note(tick *wire.Entry, gained func(int) time.Duration) {
	counted := map[int]time.Duration{}
	for i, uptime := range tick.Uptimes {
		if tick.ClocksMs[i] > 0 && uptime.Boot == h.boots[i] {
			counted[i] = time.Duration(tick.TickMs+uptime.LeadMs)*ms - h.expected[i]
		}
	}
	var passed, hidden time.Duration
	if len(counted) > 0 {
		passed = slices.Min(slices.Collect(maps.Values(counted)))
	}
	for trio := range h.unseen {
		if bits.OnesCount(uint(trio)) != 3 {
			continue
		}
		// By each of the three, this much more has passed than truly has.
		var beyond []time.Duration
		for i, length := range counted {
			if trio>>i&1 == 1 {
				beyond = append(beyond, min(length-passed, gained(i))-h.unseen[trio][i])
			}
		}
		if len(beyond) == 0 {
			continue
		}
		if passed+slices.Min(beyond) < -clocksAgree-time.Second-h.expectedDrift() {
			h.unseen[trio] = [replica.Size]time.Duration{} // Time would have gone back, so they are not the right ones.
			continue
		}
		hidden = max(hidden, min(passed, -slices.Max(beyond)))
		for i := range h.unseen[trio] {
			h.unseen[trio][i] += max(0, slices.Min(beyond))
		}
	}
	h.unspent += hidden
	for i, uptime := range tick.Uptimes {
		if h.expected[i] += passed; tick.ClocksMs[i] > 0 {
			h.expected[i], h.boots[i] = time.Duration(tick.TickMs+uptime.LeadMs)*ms, uptime.Boot
			for trio := range h.unseen {
				h.unseen[trio][i] = 0
			}
		}
	}
}

// expectedDrift is the most that a right machine could have drifted since any boot.
func (h *hiddenTime) expectedDrift() time.Duration { return slices.Max(h.expected[:]) / 1000 }

// excuse spends the hidden time on a correction, which also makes up for readings that came late.
func (h *hiddenTime) excuse(length time.Duration) bool {
	excused := h.unspent > 0 && length <= h.unspent+500*ms
	h.unspent = max(0, h.unspent-length)
	return excused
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
