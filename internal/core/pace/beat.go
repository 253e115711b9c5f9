// Package pace batches by load, since a message costs far more than what it carries.
package pace

import ("time";"os";"strconv")
func Knob(n string, d int) int { if v, err := strconv.Atoi(os.Getenv(n)); err == nil { return v }; return d }
func US(n string, d int) time.Duration { return time.Duration(Knob(n, d))*time.Microsecond }

// A Beat spaces one sender's messages. The first after a rest goes at once, and what gathers during a beat
// goes in the next. The beat is short while the load is light, when the wait matters most. It grows with
// the load, since the processors' time then does.
type Beat struct {
	least, most time.Duration
	// fullBytes is as much as is sent in loadMemory when the beat is longest, and recentBytes about as much as has been.
	fullBytes, recentBytes int64
	sentAt, nextAt         time.Duration
}

// loadMemory is long enough that one burst does not slow what follows it.
const loadMemory = 200 * time.Millisecond

// Each beat is longest at about 50,000 tasks a second. Those who feed the leader beat two or three times as fast as it does, so
// they need not keep in step with it. journal/beat.md has the measurements.

// ForEntries is a leader's.
func ForEntries() Beat { return newBeat(US("EL",1200), US("EM",3000), 15<<20) }

// ForTasks is that of a client, or of a follower that passes tasks on.
func ForTasks() Beat { return newBeat(400*time.Microsecond, 1500*time.Microsecond, 6<<20) }

// ForReports is that of a shim, toward one cell.
func ForReports() Beat { return newBeat(US("SL",400), US("SM",1500), 2<<20) }

func newBeat(least, most time.Duration, bytesPerSecond int64) Beat {
	return Beat{least: least, most: most, fullBytes: bytesPerSecond / int64(time.Second/loadMemory)}
}

// Wait is how long the next message must be held back, or zero.
func (b *Beat) Wait(now time.Duration) time.Duration { return max(0, b.nextAt-now) }

// Sent notes a message of that size.
func (b *Beat) Sent(now time.Duration, bytes int) {
	forgotten := b.recentBytes * int64(min(now-b.sentAt, loadMemory)) / int64(loadMemory)
	b.recentBytes = min(b.recentBytes-forgotten+int64(bytes), b.fullBytes)
	b.sentAt, b.nextAt = now, now+b.least+(b.most-b.least)*time.Duration(b.recentBytes)/time.Duration(b.fullBytes)
}
