package sim

import (
	"fmt"
	"testing"
	"time"
)

// stallEngines has those replicas go on taking the log, and decide none of it until they restart.
func stallEngines(replicas []*replicaNode) {
	for _, r := range replicas {
		r.slowEngine = time.Hour
	}
}

func startEach(replicas ...*replicaNode) {
	for _, r := range replicas {
		r.slowEngine = 0
		r.start()
	}
}

// leaveTwoBehind returns two followers that are down and will need snapshots, and the other three with their leader first.
func (s scene) leaveTwoBehind() (away, rest []*replicaNode) {
	replicas := s.cell.leaderFirst()
	for _, r := range replicas[3:] {
		r.crash()
	}
	s.wait(3 * time.Second)
	return replicas[3:], replicas[:3]
}

// No peer ever contradicts it, so it can't know that it is wrong.
func TestOneWrongReplicaDoesNotBecomeThreeThoughNobodyHasOutvotedIt(t *testing.T) {
	t.Parallel()
	for _, stops := range []bool{false, true} {
		t.Run(fmt.Sprint("the cell is stopped: ", stops), func(t *testing.T) {
			play(t, shortLogSetup(), func(s scene) {
				bad, away, sound := s.spoilLeader()
				stallEngines(sound)
				s.wait(2500 * ms)
				if stops {
					s.stopAll()
					s.expect(bad.disk.checkpoint.Unconfirmed, "its last checkpoint passes for confirmed")
					bad.start()
				}
				for _, r := range sound {
					r.crash()
				}
				startEach(away...)
				s.wait(10 * time.Second)
				for _, r := range away {
					s.expect(r.engine().Settings().WindowMs == s.setup.settings().WindowMs, "%s has copied the wrong window", r)
				}
				s.expectNoService()
				startEach(sound...)
				s.expectOnlyItStops(bad)
			})
		})
	}
}

func TestOneReplicaFeedsTwoThatAreFarBehindWhileTheOtherTwoAreDown(t *testing.T) {
	play(t, shortLogSetup(), func(s scene) {
		away, rest := s.leaveTwoBehind()
		stallEngines(rest[1:])
		s.wait(2500 * ms) // The leader takes checkpoints that they never confirm.
		for _, r := range rest {
			r.crash()
		}
		startEach(rest[0], away[0], away[1])
		s.awaitDispensed(s.placed(plainDrug))
		s.expect(s.reached["snapshot installed"] >= 2, "they needed no snapshots, which shows nothing")
		startEach(rest[1:]...)
	})
}

func TestACellThatWasStoppedFeedsAThirdReplicaWhileTwoAreDown(t *testing.T) {
	t.Parallel()
	for _, confirmed := range []bool{true, false} {
		t.Run(fmt.Sprint("its last checkpoint is confirmed: ", confirmed), func(t *testing.T) {
			play(t, shortLogSetup(), func(s scene) {
				away, rest := s.leaveTwoBehind()
				if !confirmed {
					stallEngines(rest[2:])
				}
				s.stopAll()
				for _, r := range rest[:2] {
					s.expect(!r.disk.checkpoint.SpanOpen && r.disk.checkpoint.Unconfirmed != confirmed, "%s has stopped otherwise", r)
				}
				startEach(rest[0], rest[1], away[0])
				s.awaitDispensed(s.placed(plainDrug))
				startEach(rest[2], away[1])
			})
		})
	}
}
