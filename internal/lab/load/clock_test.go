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

// The wall clock is read a moment before the monotonic one, so its gain seems to waver.
func TestTheHistoryKeepsItsOrderWhileTheGainWaversAboutAWholeMillisecond(t *testing.T) {
	start := time.Unix(1_800_000_000, 0)
	gainedBy := func(gain time.Duration) historyClock { return historyClock{start, start.Add(-gain).UnixMicro()} }
	first, second := gainedBy(5*time.Millisecond), gainedBy(5*time.Millisecond-time.Microsecond)
	firstUS := first.unixMicro(start.Add(time.Second)) - first.startUS
	secondUS := second.unixMicro(start.Add(time.Second+100*time.Microsecond)) - second.startUS
	if secondUS < firstUS {
		t.Errorf("a later reading is %d µs earlier", firstUS-secondUS)
	}
}
