package server

import (
	"io"
	"slices"

	"golang.org/x/net/http2"

	"larchfield.example/unidose/internal/node/gate"
)

// maxAheadBytes has room for a full window of bodies, and for thousands of requests.
const maxAheadBytes = 2 * maxUnreadBytes

// A lookahead reads a connection, and can let its window updates pass its other frames. The answers
// that a stranger has open may be waiting for those, behind the requests that are being held back.
type lookahead struct {
	from  io.Reader
	gated *gate.Conn
	// ahead has what has been read and not passed on, and err is what came after that.
	ahead []byte
	err   error
	// arriving is nil unless a read is under way.
	arriving chan arrival
}

type arrival struct {
	bytes []byte
	err   error
}

func (l *lookahead) Read(p []byte) (int, error) {
	if len(l.ahead) == 0 && l.arriving != nil {
		l.take(<-l.arriving)
	}
	if len(l.ahead) > 0 {
		n := copy(p, l.ahead)
		l.ahead = l.ahead[n:]
		l.gated.Enlarge(-n)
		return n, nil
	}
	if l.ahead = nil; l.err != nil {
		return 0, l.err
	}
	return l.from.Read(p)
}

func (l *lookahead) take(a arrival) {
	l.ahead, l.err, l.arriving = append(l.ahead, a.bytes...), a.err, nil
	l.gated.Enlarge(len(a.bytes))
}

// gather never waits. It reports whether more has arrived since it was last called.
func (l *lookahead) gather() (arrived bool) {
	select {
	case a := <-l.arriving:
		l.take(a)
		arrived = true
	default:
	}
	if l.arriving == nil && l.err == nil && len(l.ahead) < maxAheadBytes {
		arriving := make(chan arrival, 1)
		l.arriving = arriving
		go func() {
			room := make([]byte, maxFrameBytes)
			n, err := l.from.Read(room)
			arriving <- arrival{room[:n], err}
		}()
	}
	return arrived
}

// hoistUpdate must come between two frames. It reports whether it has found a window update, for the
// connection or for a stream up to that one, and has made that the next frame.
func (l *lookahead) hoistUpdate(lastStream uint32) bool {
	for start := 0; start+frameHeaderBytes <= len(l.ahead); {
		frame := frameHeaderIn(l.ahead[start:])
		end := start + frameHeaderBytes + int(frame.Length)
		if end > len(l.ahead) {
			break
		}
		if frame.Type == http2.FrameWindowUpdate && frame.StreamID <= lastStream {
			update := slices.Clone(l.ahead[start:end])
			copy(l.ahead[len(update):], l.ahead[:start])
			copy(l.ahead, update)
			return true
		}
		start = end
	}
	return false
}
