// Copy to: internal/core/celltime

package celltime_test

import "testing"

func TestACellWithFiveRightClocksServesThoughOneMachineWasFrozenAsTheOthersRebooted(t *testing.T) {
	const outage = 20 * minute
	w := newWorld()
	if w.play(move{after: outage, counters: [5]int64{-outage}, rebooted: []int{1, 2, 3, 4}}); w.Halted() {
		t.Errorf("it is %v", w.State)
	}
}
