package sim

import (
	"fmt"
	"testing"
	"time"
)

// The replica beside the shims is the best placed, though its disk is a little slower than the rest.
// So in a busy cell its acknowledgments come after the commit.
func TestASlowLeaderHandsOverStraightToTheBestPlacedReplica(t *testing.T) {
	t.Parallel()
	for name, turnSlow := range map[string]func(*replicaNode){
		"late packets":   func(r *replicaNode) { r.drag.late = 30 * ms },
		"slow processor": func(r *replicaNode) { r.drag.stall = 66 * ms },
		"slow disk":      func(r *replicaNode) { r.slowness.log = 130 * ms },
	} {
		t.Run(name, func(t *testing.T) {
			setup := defaultSetup()
			setup.hop, setup.sync = 200*us, 200*us
			play(t, setup, func(s scene) {
				if best := s.cell.replicas[4]; s.cell.leader() == best {
					mend := s.isolate(best.process)
					s.awaitSuccessor(best, time.Second)
					mend()
					s.wait(time.Minute) // That change of leader is forgotten.
				}
				best, slow := s.layOutZones(), s.cell.leader()
				best.slowness.log = ms
				s.wait(1200 * ms) // The costs show the zones by now, but the lead has yet to move for them.
				s.expect(s.cell.leader() == slow, "%s lost the lead too soon to show anything", slow)

				for n := range 750 {
					s.after(time.Duration(n)*2*ms, func() { s.place(s.newOrder(0, fmt.Sprint("p", n), fmt.Sprint("c", n), freeDrug)) })
				}
				turnSlow(slow)
				s.awaitSuccessor(slow, 1500*ms)
				s.expect(s.cell.leader() == best, "%s took the lead, though %s is better placed", s.cell.leader(), best)
				s.expectNoChangeOfLeader(6 * time.Second)
			})
		})
	}
}
