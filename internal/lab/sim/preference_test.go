package sim

import (
	"testing"
	"time"
)

func TestAPreferredLeaderThatIsSlowLosesTheLeadAndDoesNotTakeItBack(t *testing.T) {
	t.Parallel()
	setup := defaultSetup()
	setup.preferred = 3
	for name, slowing := range map[string]drag{"late packets": {late: 20 * ms}, "slow processor": {stall: 40 * ms}} {
		t.Run(name, func(t *testing.T) {
			play(t, setup, func(s scene) {
				preferred := s.cell.replicas[setup.preferred-1]
				s.wait(8 * time.Second)
				s.expect(s.cell.leader() == preferred, "%s leads", s.cell.leader())

				preferred.drag = slowing
				s.awaitSuccessor(preferred, 1500*ms)
				s.expectNoChangeOfLeader(10 * time.Second)
				preferred.drag = drag{}
				s.expectNoChangeOfLeader(10 * time.Second)
			})
		})
	}
}

func TestALeadThatLeavesASlowReplicaGoesStraightToThePreferredOne(t *testing.T) {
	setup := defaultSetup()
	setup.preferred = 3
	play(t, setup, func(s scene) {
		slow := s.cell.leader()
		slow.slowness = slowness{log: 100 * ms}
		s.awaitSuccessor(slow, 1500*ms)
		s.expectNoChangeOfLeader(10 * time.Second)
	})
}

func TestThePreferredReplicaSucceedsALeaderThatIsLostWithItsZone(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		s.wait(time.Second)
		lost := s.cell.leader()
		after := func(turns uint64) *replicaNode { return s.cell.replicas[(lost.id-1+turns)%5] }
		s.setup.preferred = after(3).id
		lost.pause()
		after(1).pause()
		s.await("another leads", func() bool { return after(2).status().Leader != lost.id && after(2).status().Leader != 0 })
		s.expect(after(2).status().Leader == after(3).id, "replica %d leads", after(2).status().Leader)
	})
}
