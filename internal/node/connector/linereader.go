package connector

import (
	"bytes"
	"io"
	"slices"
	"sync"
)

const bufferBytes = 64 << 10

// buffers are lent to the connections that are being read or written, so that thousands of idle ones need none.
var buffers = sync.Pool{New: func() any { return new([bufferBytes]byte) }}

// A lineReader keeps what it has read when a read fails, so that it can be tried again.
type lineReader struct {
	from io.Reader
	// lent is the buffer that it has from the pool, if any.
	lent *[bufferBytes]byte
	// unread has no line end in its first searched bytes.
	unread   []byte
	searched int
	// skipped, unless zero, is how much it has passed over of a line that is too long to keep.
	skipped int
}

// next returns a line, which the next call may overwrite. For a line that is too long it returns
// two bad replies: one as soon as that is known, since the end may never come, and one at the end.
// If the line named no call at its start, it may well do so there.
func (r *lineReader) next() ([]byte, error) {
	for {
		if end := bytes.IndexByte(r.unread[r.searched:], '\n'); end >= 0 {
			line := r.take(r.searched + end + 1)
			if r.skipped == 0 {
				return line, nil
			}
			r.skipped = 0
			return nil, endless(line)
		}
		r.searched = len(r.unread)
		switch {
		case r.skipped >= maxMessageBytes+maxSkippedBytes:
			return nil, errEndless
		case r.skipped > 0:
			r.skipped += len(r.take(max(0, len(r.unread)-maxCallBytes)))
		case len(r.unread) >= maxMessageBytes:
			r.skipped = len(r.unread)
			return nil, endless(r.take(len(r.unread)))
		}
		if err := r.fill(); err != nil {
			return nil, err
		}
	}
}

func endless(part []byte) *BadReply {
	return &BadReply{Calls: callsNamedIn(part), Endless: true, Why: errEndless}
}

func (r *lineReader) take(length int) (taken []byte) {
	taken, r.unread, r.searched = r.unread[:length], r.unread[length:], 0
	return taken
}

func (r *lineReader) fill() error {
	if len(r.unread) > bufferBytes/2 {
		r.unread = slices.Grow(r.unread, bufferBytes)
	} else {
		if r.lent == nil {
			r.lent = buffers.Get().(*[bufferBytes]byte)
		}
		r.unread = append(r.lent[:0], r.unread...)
	}
	have := len(r.unread)
	n, err := r.from.Read(r.unread[have:min(cap(r.unread), maxMessageBytes)])
	if r.unread = r.unread[:have+n]; n > 0 {
		return nil
	}
	if have == 0 {
		buffers.Put(r.lent)
		r.lent, r.unread = nil, nil
	}
	return err
}
