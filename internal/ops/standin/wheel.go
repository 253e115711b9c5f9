package standin

import (
	"math/bits"
	"time"
)

const (
	// A timer rings at the end of its tick, so at most this late, and never early.
	tickLength = 16 * time.Microsecond
	// wheelSlots makes a lap of 262 ms. A timer that is further off is passed over once a lap.
	wheelSlots = 1 << 14
)

// A timer is one place on a wheel. It lives in what it wakes, so setting it allocates nothing.
type timer struct {
	step step
	tick int64
	next *timer
}

// A step is work that waits for its time.
type step interface{ run() }

// wheel is a hashed timing wheel: setting and ringing a timer take constant time, however many
// wait. It reads no clock, and its times are counted from any one origin.
type wheel struct {
	slots    [wheelSlots]*timer      // each slot's newest, so that to add one touches no other
	occupied [wheelSlots / 64]uint64 // a bit for each slot
	reached  int64                   // the last tick whose timers have rung
	waiting  int
}

// set takes a timer that is not on the wheel, and returns when it will ring.
func (w *wheel) set(t *timer, due time.Duration) time.Duration {
	t.tick = max(int64((due+tickLength-1)/tickLength), w.reached+1)
	w.link(t)
	w.waiting++
	return time.Duration(t.tick) * tickLength
}

func (w *wheel) link(t *timer) {
	number := t.tick % wheelSlots
	t.next, w.slots[number] = w.slots[number], t
	w.occupied[number/64] |= 1 << (number % 64)
}

// advance runs the steps that are due, by their ticks and then in the order set. A step may set timers.
func (w *wheel) advance(now time.Duration) {
	last := int64(now / tickLength)
	for w.waiting > 0 {
		tick := w.nextOccupied()
		if tick > last {
			break
		}
		w.ring(tick)
	}
	w.reached = max(w.reached, last)
}

func (w *wheel) ring(tick int64) {
	w.reached = tick
	number := tick % wheelSlots
	next := reversed(w.slots[number])
	w.slots[number] = nil
	w.occupied[number/64] &^= 1 << (number % 64)
	for next != nil {
		t := next
		next, t.next = t.next, nil
		if t.tick > tick {
			w.link(t)
			continue
		}
		w.waiting--
		t.step.run()
	}
}

func reversed(list *timer) (first *timer) {
	for list != nil {
		t := list
		list, t.next, first = t.next, first, t
	}
	return first
}

// nextLook is when advance may next find work. Some timer must be waiting.
func (w *wheel) nextLook() time.Duration { return time.Duration(w.nextOccupied()) * tickLength }

func (w *wheel) nextOccupied() int64 {
	for tick := w.reached + 1; ; tick += 64 - tick%64 {
		if ahead := w.occupied[tick%wheelSlots/64] >> (tick % 64); ahead != 0 {
			return tick + int64(bits.TrailingZeros64(ahead))
		}
	}
}
