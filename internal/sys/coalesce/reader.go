package coalesce

import (
	"io"
	"sync/atomic"
	"time"
)

const (
	// A Reader is busy while it is told of more than busyMessages in a window, which is 2,000 a second.
	busyMessages = 200
	readBeat     = time.Millisecond
)

// A Reader reads a busy connection once a beat, so that its messages share the threads that they wake. It
// belongs beneath TLS, delays nothing on a calm connection, and is for one goroutine at a time.
type Reader struct {
	from io.Reader
	// told counts the messages since the last read.
	told     atomic.Int32
	messages meter
	// drainedAt is when a read last took all that had arrived. It is zero if the latest did not.
	drainedAt time.Time
}

// NewReader returns one that is calm until it is told of messages.
func NewReader(from io.Reader) *Reader { return &Reader{from: from} }

// Count tells of a message that has been read. It may be called on any goroutine.
func (r *Reader) Count() { r.told.Add(1) }

// Read implements io.Reader.
func (r *Reader) Read(p []byte) (int, error) {
	if r.messages.add(int(r.told.Swap(0)), busyMessages) {
		time.Sleep(readBeat - time.Since(r.drainedAt))
	}
	n, err := r.from.Read(p)
	if r.drainedAt = (time.Time{}); n < len(p) {
		r.drainedAt = time.Now()
	}
	return n, err
}
