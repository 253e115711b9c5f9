package server

import (
	"crypto/tls"
	"sync"
	"time"

	"golang.org/x/net/http2"
)

// maxHold is how long a header waits for a body that does not follow at once, as
// after "100 Continue".
const maxHold = 20 * time.Millisecond

// A joiningConn sends an HTTP/2 answer's header with its body. The server flushes
// between the two, which would cost both ends a second packet and wake-up.
type joiningConn struct {
	*tls.Conn
	overdue *time.Timer

	mu   sync.Mutex
	held []byte
}

func newJoiningConn(conn *tls.Conn) *joiningConn {
	c := &joiningConn{Conn: conn}
	c.overdue = time.AfterFunc(maxHold, func() { _, _ = c.Write(nil) }) // The next write fails too.
	return c
}

func (c *joiningConn) Write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.held) == 0 && onlyOpensAnswers(p) {
		c.held = append(c.held, p...)
		c.overdue.Reset(maxHold)
		return len(p), nil
	}
	if len(c.held) == 0 {
		return c.Conn.Write(p)
	}
	c.overdue.Stop()
	joined, before := append(c.held, p...), len(c.held)
	c.held = joined[:0]
	n, err := c.Conn.Write(joined)
	return max(n-before, 0), err
}

// onlyOpensAnswers reports whether p is whole frames, each a header that does not
// end its stream. If p starts within a frame it may be mistaken, at the price of maxHold.
func onlyOpensAnswers(p []byte) bool {
	const frameHeaderBytes = 9
	for len(p) >= frameHeaderBytes {
		size := frameHeaderBytes + (int(p[0])<<16 | int(p[1])<<8 | int(p[2]))
		if http2.FrameType(p[3]) != http2.FrameHeaders || http2.Flags(p[4]).Has(http2.FlagHeadersEndStream) || size > len(p) {
			return false
		}
		if p = p[size:]; len(p) == 0 {
			return true
		}
	}
	return false
}
