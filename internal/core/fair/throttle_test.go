package fair

import (
	"fmt"
	"testing"
	"time"
)

func TestAThrottleFollowsTheDelayOfCommits(t *testing.T) {
	var throttle Throttle
	var now time.Duration
	for _, step := range []struct {
		delay       time.Duration
		least, most int
	}{{0, 50_000, 50_000}, {50 * time.Millisecond, leastRate - 1, leastRate + 1}, {0, 50_000, 50_000}} {
		passed := 0
		for ms := range 5000 {
			if now += time.Millisecond; ms%100 == 0 {
				throttle.NoteDelay(step.delay)
				throttle.Adjust(now)
			}
			for range 50 {
				if throttle.Take(now) && ms >= 4000 {
					passed++
				}
			}
		}
		if passed < step.least || passed > step.most {
			t.Errorf("in the fifth second of %+v, %d passed", step, passed)
		}
	}
}

func TestOnlyATenantWithOverHalfHasTheMajority(t *testing.T) {
	var m Majority
	for _, tenths := range []int{4, 6, 4, 10, 1} {
		var found bool
		for i := range 30_000 {
			if i%10 < tenths {
				found = m.Count("big")
			} else if m.Count(fmt.Sprint(i % 7)) {
				t.Fatal("a small tenant has it")
			}
		}
		if found != (tenths > 5) {
			t.Errorf("with %d tenths, found is %v", tenths, found)
		}
	}
}
