package sim

import (
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/replica"
)

// An engine that takes slowPerByte serves about slowCapacity orders a second.
const slowPerByte, slowCapacity = 2400 * time.Nanosecond, 1400

// The leader's commits stay quick, since those need no engine.
func TestACellServesAllThatItsThirdEngineCanAndRefusesTheRest(t *testing.T) {
	t.Parallel()
	for name, strike := range map[string]func(followers []*replicaNode){
		"three followers are slow": func(followers []*replicaNode) {
			for _, r := range followers[:3] {
				r.enginePerByte = slowPerByte
			}
		},
		"a slow one is needed once a zone is lost": func(followers []*replicaNode) {
			followers[0].enginePerByte = slowPerByte
			followers[1].crash()
			followers[2].crash()
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMarket(t, 0)
			strike(m.cell.leaderFirst()[1:])
			m.offerLeader(2500, 3*time.Second)
			served := m.offerLeader(2500, 2*time.Second)
			t.Logf("it served %d/s, and the slowest took %v", served, m.slowest)
			m.expect(served >= slowCapacity*9/10 && m.refused > 0, "it served %d/s and refused %d", served, m.refused)
			m.offerLeader(500, 2*time.Second)
			m.offerLeader(500, time.Second)
			m.expect(m.refused == 0 && m.slowest < 800*ms, "2 s later it refused %d, and the slowest took %v", m.refused, m.slowest)
		})
	}
}

func TestAFollowerWhoseEngineTrailsIsAvoided(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		r := s.cell.leaderFirst()[1]
		r.slowEngine = 300 * ms
		s.wait(2 * time.Second)
		s.expect(r.status().Serving && r.status().Slow == replica.SlowAnswers, "its status is %+v", r.status())
		r.slowEngine = 0
		s.wait(10 * time.Second)
		s.expect(r.status().Slow == "", "it is still avoided")
	})
}

func TestALeaderWhoseEngineAloneIsSlowDoesNotHoldItsCellToThatPace(t *testing.T) {
	m := newMarket(t, 0)
	m.cell.leader().enginePerByte = slowPerByte
	m.offerLeader(3000, 3*time.Second)
	served := m.offerLeader(3000, time.Second)
	m.expect(served >= 2700 && m.refused == 0, "it served %d/s and refused %d", served, m.refused)
}
