package standin

import (
	"math/rand/v2"
	"testing"
	"time"
)

type stepFunc func()

func (f stepFunc) run() { f() }

func TestTimersRingInOrderAndNeverEarlyOrLate(t *testing.T) {
	const lap = wheelSlots * tickLength
	random := rand.New(rand.NewPCG(1, 2))
	upTo := func() time.Duration {
		return time.Duration(random.Int64N(int64([]time.Duration{tickLength, time.Millisecond, lap, 5 * lap}[random.IntN(4)])))
	}
	w, waiting := new(wheel), map[*timer]time.Duration{}
	var now, lastRing time.Duration
	var set func()
	set = func() {
		timer, due := new(timer), now+upTo()
		rings := w.set(timer, due)
		if waiting[timer] = rings; rings < due || rings > due+tickLength {
			t.Fatalf("a timer for %v rings at %v", due, rings)
		}
		timer.step = stepFunc(func() {
			if _, once := waiting[timer]; !once || now < rings || rings < lastRing {
				t.Fatalf("at %v, the timer of %v rang after that of %v", now, rings, lastRing)
			}
			delete(waiting, timer)
			if lastRing = rings; random.IntN(3) == 0 {
				set()
			}
		})
	}
	for range 5000 {
		for range random.IntN(20) {
			set()
		}
		now += upTo()
		w.advance(now)
		for _, rings := range waiting {
			if rings <= now || rings < w.nextLook() {
				t.Fatalf("at %v, the timer of %v waits, and the next look is at %v", now, rings, w.nextLook())
			}
		}
	}
}
