package loop

import (
	"runtime"
	"time"
)

// yieldGap is just under the 10 ms for which Go lets a goroutine keep its place.
const yieldGap = 8 * time.Millisecond

// A yielder is for a goroutine that only ever sleeps in the kernel. Go's monitor takes such a one for a hog,
// and each time that it has dealt with a hog it wakes some sixty times in a row. See journal/beat.md.
type yielder struct{ yieldedAt time.Time }

func (y *yielder) yieldIfDue() {
	if now := time.Now(); now.Sub(y.yieldedAt) > yieldGap {
		y.yieldedAt = now
		runtime.Gosched()
	}
}
