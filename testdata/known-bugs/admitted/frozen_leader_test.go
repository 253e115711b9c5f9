// Copy to: internal/lab/sim

package sim

import (
	"testing"
	"time"
)

// The simulator's own check of ages gives the verdict.
func TestALeaderThatWasFrozenDatesNoOrderEarly(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		const frozen = 10 * time.Second
		replicas := s.cell.leaderFirst()
		leader := replicas[0]
		replicas[3].crash()
		replicas[4].crash()
		s.wait(time.Second)
		leader.pause()
		mend := s.cut(processesOf(replicas[1:]...), processesOf(leader))
		s.wait(frozen)
		o := s.order(plainDrug)
		s.put(o, leader, time.Second, func() { s.place(o) })
		s.wait(10 * ms)
		leader.jumpCounter(-frozen)
		leader.resume()
		s.wait(200 * ms)
		leader.setClock(0)
		mend()
		replicas[3].start()
		replicas[4].start()
		s.awaitDispensed(o)
	})
}
