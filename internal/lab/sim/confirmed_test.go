package sim

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
)

func TestNoOrderIsAcknowledgedWithWhatOnlyOneReplicaDecided(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		o := s.readClocks(1, 2, 3)
		s.wait(2 * time.Second)
		s.expect(!o.final, "the order was acknowledged, though no two replicas decided it alike")
		s.wait(5 * time.Second)
		s.keepOneDisk()
	})
}

// The checkpoints will find them out, but only in a second or so.
func TestAMinorityThatDecidesOtherwiseShowsAClientNothing(t *testing.T) {
	t.Parallel()
	for _, readings := range [][]int{{1, 1, 1, 1, 2}, {1, 1, 1, 2, 2}, {1, 1, 1, 2}} {
		t.Run(fmt.Sprint(readings), func(t *testing.T) {
			play(t, defaultSetup(), func(s scene) {
				o := s.readClocks(readings...)
				for i, reading := range readings {
					r := s.cell.replicas[i]
					for _, request := range []*replica.Request{
						{Read: func(*engine.Engine, uint64) bool { return true }},
						replica.TaskRequest(&wire.Admit{Tenant: o.Tenant, Id: o.ID, Request: o.Stored}),
					} {
						s.ask(r, request, 0, func(answer *replica.Answer) {
							told := answer != nil && !answer.Unavailable
							s.expect(reading == 1 || !told, "%s answered, though it has decided otherwise than three peers", r)
						})
					}
				}
				s.awaitDispensed(o)
				s.wait(5 * time.Second)
				s.keepOneDisk()
			})
		})
	}
}

func TestEachOfExactlyThreeReplicasAnswersWithoutWaitingForAHeartbeat(t *testing.T) {
	play(t, instantSetup(), func(s scene) {
		replicas := s.cell.leaderFirst()
		for _, r := range replicas[3:] {
			r.crash()
		}
		for _, r := range replicas[:3] {
			s.wait(time.Second)
			s.expectAddedWaitBelow(5*ms, r)
		}
	})
}

func TestAFollowerThatReachesOnlyItsLeaderAnswersWithoutWaitingForAHeartbeat(t *testing.T) {
	play(t, instantSetup(), func(s scene) {
		replicas := s.cell.leaderFirst()
		lonely := replicas[4]
		for _, r := range replicas[1:4] {
			for _, link := range []*link{s.network.link(lonely.process, r.process), s.network.link(r.process, lonely.process)} {
				link.cuts++
				defer func() { link.cuts-- }()
			}
		}
		s.wait(time.Second)
		s.expectAddedWaitBelow(5*ms, lonely)
		s.expectAnswer(s.order(plainDrug), lonely, http.StatusOK)
	})
}

// The log outlives its leader, and a replica of another build stops at a digest there that it does not reach.
func TestALeaderThatDecidesOtherwiseLeavesNoDigestInTheLog(t *testing.T) {
	t.Parallel()
	for odd := 1; odd < 5; odd++ {
		t.Run(fmt.Sprint(odd), func(t *testing.T) {
			play(t, defaultSetup(), func(s scene) {
				readings := []int{1, 1, 1, 1, 1}
				readings[odd] = 2
				o := s.readClocks(readings...)
				diverged, upgraded := s.cell.replicas[odd], s.cell.replicas[(odd+1)%5]
				upgraded.crash()
				s.await("it has stopped", func() bool { return !diverged.up })

				upgraded.build = &build{Rules: upgraded.build.Rules, id: s.newBuild(false).id}
				upgraded.start()
				s.await("the new build serves", func() bool { return !upgraded.up || upgraded.status().Serving })
				s.expect(upgraded.up, "%s stopped, though it decides as three peers do", upgraded)
				s.awaitDispensed(o)
				s.keepOneDisk()
			})
		})
	}
}
