package fair

import "time"

const (
	// A throttle lets at least leastRate tasks a second pass, and by itself rises to calmRate or twice what is used.
	leastRate, calmRate = 1000, 8000
	// burst is how many may pass at once.
	burst = 2048
	// allowedDelay is how much a commit may be delayed on the mean.
	allowedDelay = 20 * time.Millisecond
)

// A Throttle is a bucket of tokens whose rate falls while commits are delayed. A window would not do: most of
// a task's cost comes later, with its replies, and by then a window has let in many times what a cell can take.
// The zero value is ready to use.
type Throttle struct {
	// belowCalm is calmRate less its rate.
	belowCalm int
	// freeAt is when the bucket will be full again.
	freeAt time.Duration
	// These are counted since adjustedAt. Each delay is weighed by its length, since a long one leaves time for few.
	taken           int
	weighed, weight float64
	adjustedAt      time.Duration
}

func (t *Throttle) rate() int { return calmRate - t.belowCalm }

// Take reports whether one more task may pass.
func (t *Throttle) Take(now time.Duration) bool {
	gap := time.Second / time.Duration(t.rate())
	if t.freeAt-now >= burst*gap {
		return false
	}
	t.freeAt = max(t.freeAt, now) + gap
	t.taken++
	return true
}

// NoteDelay is told how much longer a commit took than it would in an idle cell.
func (t *Throttle) NoteDelay(delay time.Duration) {
	d := float64(max(delay, time.Millisecond))
	t.weighed, t.weight = t.weighed+d*d, t.weight+d
}

// Adjust should be called ten times a second.
func (t *Throttle) Adjust(now time.Duration) {
	rate, delay := t.rate(), time.Duration(t.weighed/max(t.weight, 1))
	used := int(time.Duration(t.taken) * time.Second / max(now-t.adjustedAt, 1))
	switch {
	case delay > allowedDelay:
		rate = max(rate-rate/6, leastRate)
	case delay > allowedDelay/2:
		rate += rate / 32
	default:
		rate += rate / 8
	}
	rate = min(rate, max(calmRate, 2*used))
	// The tokens that are missing stay as many.
	freeAt := now + max(t.freeAt-now, 0)*time.Duration(t.rate())/time.Duration(rate)
	*t = Throttle{belowCalm: calmRate - rate, freeAt: freeAt, adjustedAt: now}
}
