package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

const steadyCallTime = 5 * ms

// instantSetup has nothing take time but the calls, and the distances that a scene adds.
func instantSetup() setup {
	setup := defaultSetup()
	setup.hop, setup.sync, setup.busy = 4*us, 4*us, 0
	for i := range setup.systems {
		setup.systems[i].minLatency, setup.systems[i].maxLatency = steadyCallTime, steadyCallTime
	}
	return setup
}

func (s scene) expectAddedWaitBelow(limit time.Duration, at *replicaNode) {
	o, began, added := s.order(plainDrug), s.now, time.Duration(0)
	s.put(o, at, time.Second, func() { added = s.now - began - 3*steadyCallTime })
	s.awaitDispensed(o)
	s.expect(added < limit, "the order waited %v for the cell", added)
}

// An order takes four commits. With the leader beside the shims each takes two crossings,
// where it would take four if the voters waited for the commit notice.
func TestFollowersInOtherZonesDoNotWaitForTheCommitNotice(t *testing.T) {
	play(t, instantSetup(), func(s scene) {
		besideShims := s.layOutZones()
		s.expect(s.until(time.Minute, func() bool { return s.cell.leader() == besideShims }), "the lead stayed away from the shims")
		s.wait(3 * time.Second)
		s.expectAddedWaitBelow(13*ms, s.cell.replicas[0])
	})
}

// An order makes 14 hops between nodes, and the digests that confirm its answer make one. The notices would add three.
func TestFollowersDoNotWaitForTheCommitNoticeWhereAllLinksAreSlow(t *testing.T) {
	const hop = 3 * ms
	play(t, instantSetup(), func(s scene) {
		for _, from := range s.processes {
			for _, to := range s.processes {
				s.network.link(from, to).distance = hop
			}
		}
		s.wait(5 * time.Second)
		s.expectAddedWaitBelow(16*hop, s.cell.leader())
	})
}

func TestTheLeadersDistantZoneIsCutOffWithItsShims(t *testing.T) {
	t.Parallel()
	for zone, nearest := range []int{2, 2, 1} {
		setup := defaultSetup()
		setup.zones = geography{crossings: [3]time.Duration{15 * ms, 22 * ms, 30 * ms}, shimZones: [2]int{zone, nearest}}
		for i := range setup.systems {
			setup.systems[i].shims = 2
		}
		t.Run(fmt.Sprint(zone), func(t *testing.T) {
			play(t, setup, func(s scene) {
				s.wait(6 * time.Second)
				zoneOf := s.zoneOf(setup.zones)
				lost := slices.DeleteFunc(slices.Clone(s.processes), func(p *process) bool { in, known := zoneOf[p]; return !known || in != zone })
				s.expect(slices.Contains(lost, s.cell.leader().process), "%s leads, away from the first shims", s.cell.leader())
				s.expectAvoided(nil, "")

				first, term := len(s.jobs), s.term()
				for i := range 40 {
					if s.wait(25 * ms); i == 20 {
						defer s.isolate(lost...)()
					}
					o := s.order(controlledDrug)
					o.avoids = slices.DeleteFunc(slices.Clone(s.cell.replicas), func(r *replicaNode) bool { return zoneOf[r.process] != zone })
					s.place(o)
				}
				began := s.now
				for _, o := range s.jobs[first:] {
					s.awaitDispensed(o)
				}
				s.expect(s.now-began < 4500*ms && s.term() == term+1, "it took %v, and %d elections", s.now-began, s.term()-term)
			})
		})
	}
}
