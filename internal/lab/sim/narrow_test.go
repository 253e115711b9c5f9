package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// loseCalls has the cabinet drop the calls of so many orders, and for that long the questions about them.
func (s scene) loseCalls(orders int, mute time.Duration) {
	cabinet := s.system("cabinet")
	settleTime := cabinet.settleTime
	cabinet.drops, cabinet.mute, cabinet.settleTime = []byte{}, true, 0
	for range orders {
		s.placedApart(0, plainDrug)
	}
	s.wait(mute)
	cabinet.drops, cabinet.mute, cabinet.settleTime = nil, false, settleTime
}

func (s scene) expectAllOverWithin(limit time.Duration) {
	s.t.Helper()
	s.expect(s.until(limit, func() bool { return s.cell.furthest().InFlight() == 0 }), "%d orders are not over", s.cell.furthest().InFlight())
}

func TestDoubtsClearAtASystemThatAnswersQuestionsSlowlyAndInTurn(t *testing.T) {
	t.Parallel()
	for _, sockets := range []int{0, 64} {
		for _, mute := range []time.Duration{time.Second, 5 * time.Second, 12 * time.Second} {
			t.Run(fmt.Sprint(sockets, " sockets, mute for ", mute), func(t *testing.T) {
				setup := defaultSetup()
				cabinet := &setup.systems[slices.IndexFunc(setup.systems, func(system systemSetup) bool { return system.name == "cabinet" })]
				cabinet.sockets, cabinet.ordered = sockets, sockets == 0
				play(t, setup, func(s scene) {
					s.awaitDispensed(s.placedApart(0, plainDrug))
					s.system("cabinet").settleTime = time.Second
					s.loseCalls(12, mute)
					s.expectAllOverWithin(time.Minute)
					s.system("cabinet").settleTime = 0
				})
			})
		}
	}
}

func TestDoubtsClearAtASystemThatServesOneConnectionAndKeepsIt(t *testing.T) {
	t.Parallel()
	for _, firstCalls := range []bool{false, true} {
		for _, mute := range []time.Duration{time.Second, 8 * time.Second} {
			t.Run(fmt.Sprint("first calls ", firstCalls, ", mute for ", mute), func(t *testing.T) {
				setup := defaultSetup()
				for i := range setup.systems {
					setup.systems[i].shims = 1
				}
				play(t, setup, func(s scene) {
					if !firstCalls {
						s.awaitDispensed(s.placedApart(0, plainDrug))
					}
					s.system("cabinet").single = true
					s.loseCalls(4, mute)
					s.expectAllOverWithin(20 * time.Second)
					s.awaitDispensed(s.placedApart(0, plainDrug))
					s.system("cabinet").single = false
				})
			})
		}
	}
}
