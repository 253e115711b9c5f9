// Package alarm wakes a goroutine punctually.
//
// An idle Go program sleeps in whole milliseconds on Linux, so its timers ring
// up to a millisecond late. A task meets four timers in the load driver and
// the stand-ins, and their lateness would be measured as the cell's added wait.
package alarm
