package load

import "time"

// A historyClock counts on the monotonic clock from the start, so that a wall clock which is set back cannot
// reorder the history. But it adds what the wall clock has gained, since an audit holds the history
// against those of other processes, which go by that.
type historyClock struct {
	start   time.Time
	startUS int64
}

// unixMicro takes a reading of time.Now.
func (c historyClock) unixMicro(reading time.Time) int64 { return c.asOf(reading, reading) }

// asOf dates t by the wall clock as it was at a reading.
func (c historyClock) asOf(reading, t time.Time) int64 {
	gained := time.Duration(reading.UnixMicro()-c.startUS)*time.Microsecond - reading.Sub(c.start)
	// Less than a millisecond is only the noise of reading two clocks.
	return c.startUS + (t.Sub(c.start) + max(0, gained).Truncate(time.Millisecond)).Microseconds()
}
