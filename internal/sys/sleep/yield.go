package sleep

import (
	"runtime"
	"time"
)

// yieldGap is just under the 10 ms for which Go lets a goroutine keep its place.
const yieldGap = 8 * time.Millisecond

// A Yielder is for a goroutine that only ever sleeps in the kernel. Go's monitor takes such a one for a hog,
// and each time that it has dealt with a hog it wakes some sixty times in a row. See journal/beat.md.
type Yielder struct{ yieldedAt time.Time }

// YieldIfDue comes before each sleep.
func (y *Yielder) YieldIfDue() {
	if now := time.Now(); now.Sub(y.yieldedAt) > yieldGap {
		y.yieldedAt = now
		runtime.Gosched()
	}
}
