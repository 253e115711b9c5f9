package sim

import (
	"testing"
	"time"
)

func TestAStandbyTakesOverFromAShimWhoseThirdReplicaIsCutOffFromItsPeers(t *testing.T) {
	setup := defaultSetup()
	setup.systems[1].shims = 2
	play(t, setup, func(s scene) {
		s.awaitDispensed(s.placed(plainDrug))
		holder, replicas := s.shim(s.cell.furthest().Epoch("cabinet").Shim), processesOf(shuffled(s.random, s.cell.replicas)...)
		defer s.part([]*process{holder.process}, replicas[:2])()
		defer s.part(replicas[4:], replicas[:4])()

		s.awaitDispensed(s.placed(plainDrug))
		taken := s.cell.furthest().Epoch("cabinet").Number
		s.wait(5 * time.Second)
		s.awaitDispensed(s.placed(plainDrug))
		s.expect(s.cell.furthest().Epoch("cabinet").Number == taken, "the epoch has changed hands again")
	})
}

func TestAShimKeepsItsEpochWhileNoReplicaGetsAnywhere(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		s.awaitDispensed(s.placed(plainDrug))
		held, replicas := s.cell.furthest().Epoch("cabinet").Number, processesOf(s.cell.replicas...)
		mend := s.cut(replicas, replicas)
		s.wait(10 * time.Second)
		mend()
		s.awaitDispensed(s.placed(plainDrug))
		s.expect(s.cell.furthest().Epoch("cabinet").Number == held, "the stall has cost the shim its epoch")
	})
}
