package load

import "time"

// A historyClock is the later of the wall clock and the monotonic count from the start. An audit holds the
// history against those of other processes, which go by the wall clock. So it follows one that gains, and follows
// it back if that gain is taken away. A clock that is set back any further cannot reorder the history.
type historyClock struct {
	start   time.Time
	startUS int64
}

// unixMicro takes a reading of time.Now.
func (c historyClock) unixMicro(reading time.Time) int64 { return c.asOf(reading, reading) }

// asOf dates t by the wall clock as it was at a reading.
func (c historyClock) asOf(reading, t time.Time) int64 {
	gained := time.Duration(reading.UnixMicro()-c.startUS)*time.Microsecond - reading.Sub(c.start)
	return c.startUS + (t.Sub(c.start) + max(0, gained)).Microseconds()
}
