package server

import (
	"encoding/binary"
	"time"

	"golang.org/x/net/http2"

	"larchfield.example/unidose/internal/node/gate"
)

const (
	// A reset wastes a whole request, and an honest client sends few of those or of settings.
	controlCost = 4 * gate.RequestCost
	// pingCost is about what a ping takes, or its answer. Honest clients send ten a second on each connection.
	pingCost = 25 * time.Microsecond
	// smallCost is for the frames that honest clients send all the time.
	smallCost      = 2 * time.Microsecond
	smallDataBytes = 16
)

// A frameMeter follows the HTTP/2 frames that go one way, and prices those that carry no request
// or answer. The library deals with them by itself, so no handler could.
type frameMeter struct {
	// skip counts the bytes before the next header, of which filled bytes have been seen.
	skip, filled int
	header       [frameHeaderBytes]byte
	// lastStream is the latest that has been opened, and inHeaders says that more of its header is to come.
	lastStream uint32
	inHeaders  bool
}

// cost takes the next bytes, which may begin and end anywhere.
func (m *frameMeter) cost(p []byte) (total time.Duration) {
	for len(p) > m.skip {
		n := copy(m.header[m.filled:], p[m.skip:])
		p, m.skip, m.filled = p[m.skip+n:], 0, m.filled+n
		if m.filled < len(m.header) {
			break
		}
		frame := frameHeaderIn(m.header[:])
		m.skip, m.filled = int(frame.Length), 0
		if frame.Type == http2.FrameHeaders || frame.Type == http2.FrameContinuation {
			m.lastStream, m.inHeaders = max(m.lastStream, frame.StreamID), !frame.Flags.Has(http2.FlagHeadersEndHeaders)
		}
		switch kind := frame.Type; {
		case kind == http2.FrameHeaders, kind == http2.FrameData && m.skip >= smallDataBytes:
		case kind == http2.FrameData, kind == http2.FrameWindowUpdate:
			total += smallCost
		case kind == http2.FramePing:
			total += pingCost
		default:
			total += controlCost
		}
	}
	m.skip -= len(p)
	return total
}

// isBetweenFrames reports whether any kind of frame may come next.
func (m *frameMeter) isBetweenFrames() bool { return m.skip+m.filled == 0 && !m.inHeaders }

const frameHeaderBytes = 9

func frameHeaderIn(p []byte) http2.FrameHeader {
	return http2.FrameHeader{
		Length: binary.BigEndian.Uint32(p) >> 8, Type: http2.FrameType(p[3]), Flags: http2.Flags(p[4]), StreamID: binary.BigEndian.Uint32(p[5:]) &^ (1 << 31),
	}
}
