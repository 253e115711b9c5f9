package load

import (
	"testing"
	"time"
)

func TestTheHistoryFollowsAWallClockThatGainsAndNotOneThatIsSetBack(t *testing.T) {
	start := time.Unix(1_800_000_000, 0)
	now := start.Add(10 * time.Second)
	for step, want := range map[time.Duration]time.Duration{0: 0, time.Second: time.Second, -time.Second: 0} {
		c := historyClock{start, start.Add(-step).UnixMicro()}
		if got := time.Duration(c.unixMicro(now)-c.startUS)*time.Microsecond - now.Sub(start); got != want {
			t.Errorf("after a step of %v the history moved by %v", step, got)
		}
		if late := c.unixMicro(now) - c.asOf(now, now.Add(-time.Millisecond)); late != 1000 {
			t.Errorf("after a step of %v a send seems %d µs late", step, late)
		}
	}
}
