// Package mllp frames HL7 v2 messages on a stream: a start byte, the message,
// an end byte and a carriage return.
package mllp

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"slices"
)

const (
	start = 0x0b
	end   = 0x1c
)

// ErrTooLong comes with the first bytes of a message that was over the limit.
// The rest has been skipped, so the stream can still be read.
var ErrTooLong = errors.New("the message is too long")

// Append adds a framed message to buffer.
func Append(buffer, message []byte) []byte {
	return append(append(append(slices.Grow(buffer, len(message)+3), start), message...), end, '\r')
}

// HeadBytes is how much of a message [Reader.Long] is shown. It has room for a header with a long token.
const HeadBytes = 24 << 10

// Reader reads the messages of a stream.
type Reader struct {
	// Unframed, if set, is called at the first text that is outside any frame. Its sender may be waiting for an answer.
	Unframed func()
	// Long, if set, is shown the first HeadBytes of the first message that has more, before the rest is read.
	Long func(head []byte)

	stream   *bufio.Reader
	maxBytes int
}

// NewReader returns a reader that never holds more than maxBytes of a message.
func NewReader(stream io.Reader, maxBytes int) *Reader {
	return &Reader{stream: bufio.NewReader(stream), maxBytes: maxBytes}
}

// Next returns the next whole message, which is the caller's to keep. It skips
// bytes between frames, and a frame that its sender abandoned for another: a
// quantity of 12 that was cut short would read as 1. With an error comes
// the start of the message that it interrupted.
func (r *Reader) Next() ([]byte, error) {
	var message []byte
	var inside, ending, tooLong bool
	keep := func(text ...byte) {
		fitting := text[:min(len(text), r.maxBytes-len(message))]
		message, tooLong = append(message, fitting...), len(fitting) < len(text)
		if hasMore := len(message) > HeadBytes || tooLong && len(message) == HeadBytes; hasMore && r.Long != nil {
			r.Long(message[:HeadBytes])
			r.Long = nil
		}
	}
	for {
		b, err := r.stream.ReadByte()
		switch {
		case err != nil:
			return message, err
		case b == start:
			message, inside, ending, tooLong = message[:0], true, false, false
		case ending && (b == '\r' || b == '\n'):
			if tooLong {
				return message, ErrTooLong
			}
			return message, nil
		case inside:
			if ending {
				keep(end)
			}
			if ending = b == end; !ending {
				_ = r.stream.UnreadByte() // It has just been read.
				keep(r.text()...)
			}
		case b > ' ' && r.Unframed != nil:
			r.Unframed()
			r.Unframed = nil
		}
	}
}

// text takes all that has arrived before the next byte of a frame's own. It lasts until the next read.
func (r *Reader) text() []byte {
	text, _ := r.stream.Peek(r.stream.Buffered())
	for _, mark := range []byte{end, start} {
		if i := bytes.IndexByte(text, mark); i >= 0 {
			text = text[:i]
		}
	}
	_, _ = r.stream.Discard(len(text)) // That much is there.
	return text
}
