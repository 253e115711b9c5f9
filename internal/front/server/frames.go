package server

import (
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
	header       [9]byte
}

// cost takes the next bytes, which may begin and end anywhere.
func (m *frameMeter) cost(p []byte) (total time.Duration) {
	for len(p) > m.skip {
		n := copy(m.header[m.filled:], p[m.skip:])
		p, m.skip, m.filled = p[m.skip+n:], 0, m.filled+n
		if m.filled < len(m.header) {
			break
		}
		m.skip, m.filled = int(m.header[0])<<16|int(m.header[1])<<8|int(m.header[2]), 0
		switch kind := http2.FrameType(m.header[3]); {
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
