package sim

import (
	"fmt"
	"testing"
	"time"
)

// The answers to the first questions about those calls are lost too.
func TestOrdersWaitLittleLongerThanTheirSystemIsMute(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		system, drug string
		mute         time.Duration
	}{{"cabinet", plainDrug, time.Second}, {"cabinet", plainDrug, 2500 * ms}, {"register", controlledDrug, time.Second}} {
		t.Run(fmt.Sprint(test.system, " ", test.mute), func(t *testing.T) {
			play(t, defaultSetup(), func(s scene) {
				flow := func(duration time.Duration) {
					for range duration / (20 * ms) {
						s.placedApart(0, test.drug)
						s.wait(20 * ms)
					}
				}
				flow(6 * time.Second) // The cell learns how long a reply takes.
				s.system(test.system).mute = true
				flow(test.mute)
				s.system(test.system).mute = false
				back := s.now
				s.await("the orders are over", func() bool { return s.cell.furthest().InFlight() == 0 })
				s.t.Logf("they took %v more", s.now-back)
				s.expect(s.now-back < 2*time.Second, "the last order ended %v after its system was back", s.now-back)
			})
		})
	}
}
