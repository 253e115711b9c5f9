package load

import (
	"io"
	"iter"
	"sync/atomic"
)

// UntilEOF cuts the events short once input has ended. Unlike an interrupt, that
// lets the orders already sent run to their ends.
func UntilEOF(input io.Reader, events iter.Seq[Event]) iter.Seq[Event] {
	var ended atomic.Bool
	go func() {
		_, _ = io.Copy(io.Discard, input)
		ended.Store(true)
	}()
	return func(yield func(Event) bool) {
		events(func(event Event) bool { return !ended.Load() && yield(event) })
	}
}
