package sim

import (
	"math/rand/v2"
	"time"
)

// A geography has the three zones of a run. Each cell has one replica in zone 0, and two in each of the others.
type geography struct {
	// crossings has the time that a message takes between two zones, at the index of the third.
	crossings [3]time.Duration
	// shimZones has the zone of each system's first shim, and that of its standby.
	shimZones [2]int
}

var nearZones = geography{crossings: [3]time.Duration{ms, ms, ms}}

// drawZones spreads half of the quick networks over zones. Only there are some peers near and others
// far, so that followers count each other's syncs.
func (s *setup) drawZones(seed uint64) {
	if s.hop < ms && rand.New(rand.NewPCG(seed, 0x20e5)).IntN(2) == 0 {
		s.zones = nearZones
	}
}

// drawDistances puts the zones of one in three of those runs far apart.
func (s *setup) drawDistances(seed uint64) {
	if random := rand.New(rand.NewPCG(seed, 0xd155)); s.zones == nearZones && random.IntN(3) == 0 {
		s.zones = distantZones(random)
	}
}

// distantZones have round trips of 30 to 60 ms.
func distantZones(random *rand.Rand) geography {
	g := geography{shimZones: [2]int(random.Perm(3))}
	for i := range g.crossings {
		g.crossings[i] = 15*ms + time.Duration(random.IntN(16))*ms
	}
	return g
}

// zoneOf knows the replicas and the shims.
func (w *world) zoneOf(g geography) map[*process]int {
	zones := map[*process]int{}
	for _, c := range w.cells {
		for i, r := range c.replicas {
			zones[r.process] = (1 + i/2) % 3
		}
	}
	for _, system := range w.systems {
		for i, shim := range system.shims {
			zones[shim.process] = g.shimZones[min(i, 1)]
		}
	}
	return zones
}

func (w *world) layOut(g geography) {
	zones := w.zoneOf(g)
	for from, here := range zones {
		for to, there := range zones {
			if here != there {
				w.network.link(from, to).distance = g.crossings[3-here-there]
			}
		}
	}
}
