package sim

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/wire"
)

func TestEnginesThatAreAllSlowCostNoElectionAndFailNoOrder(t *testing.T) {
	setup := defaultSetup()
	setup.call, setup.patientClients = 500*ms, true
	play(t, setup, func(s scene) {
		term := s.cell.leader().status().Term
		for _, r := range s.cell.replicas {
			r.slowEngine = 2 * setup.election
		}
		orders := []*order{s.placed(plainDrug), s.placed(controlledDrug)}
		for range 200 {
			s.wait(50 * ms)
			s.expect(s.cell.replicas[0].engine().InDoubt() == 0, "a call is in doubt")
		}
		for _, o := range orders {
			s.awaitDispensed(o)
		}
		s.expect(s.cell.leader().status().Term == term, "the lead has moved")
	})
}

func TestALeaderWhoseEngineAloneIsStuckHoldsNoOrderUpAndGivesWay(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		replicas := s.cell.leaderFirst()
		replicas[0].slowEngine = 5 * time.Second
		s.expectAnswer(s.order(plainDrug), replicas[1], http.StatusOK)
		s.wait(2 * time.Second)
		s.expect(s.cell.leader() != replicas[0], "it still leads")
	})
}

func TestAJobThatComesBackToAReplicaThatHasTurnedSuspectCastsNoVote(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		r := s.cell.leaderFirst()[1]
		r.slowEngine = 200 * ms
		s.placed(plainDrug)
		s.wait(300 * ms)
		s.expect(r.job != nil && r.status().Trusted, "no job is out, which shows nothing")
		r.hearOfLaterLife()
		s.await("it turns suspect", func() bool { return !r.status().Trusted })
		s.awaitRejoined(r)
	})
}

// hearOfLaterLife has a peer say that the replica's name has been given to another machine.
func (r *replicaNode) hearOfLaterLife() {
	peer, lives := r.cell.leader(), slices.Clone(r.disk.head.Lives)
	lives[r.id-1]++
	r.do(func() {
		r.core.FromPeer(peer.id, &wire.PeerMessage{Incarnation: peer.core.Incarnation, ForIncarnation: r.core.Incarnation, Lives: lives})
	})
}

// The loops go on meanwhile, so the log grows far beyond the entry that the rules are stuck in.
func TestANewBuildTakesOverFromEnginesThatNeverReturn(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		o := s.placed(controlledDrug)
		s.await("its dose is released", func() bool { return s.performed("cabinet", o) == 1 })
		for _, r := range s.cell.replicas {
			r.slowEngine = day
		}
		s.wait(5 * time.Second)
		s.expectNoService()
		mended := s.newBuild(false)
		for _, r := range shuffled(s.random, s.cell.replicas) {
			r.crash()
			r.build, r.slowEngine = mended, 0
			r.start()
			s.wait(s.between(0, 2*time.Second))
		}
		s.awaitDispensed(o)
	})
}
