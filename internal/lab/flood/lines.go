package flood

import (
	"fmt"
	"io"
	"net"
	"strings"
)

const (
	// StreamPath is where one request carries many tasks, a line for each.
	StreamPath = "/v1/stream"
	linesType  = "application/x-ndjson"
)

// Lines sends one line to StreamPath over HTTP/1.1, again and again, as fast as it is taken.
type Lines struct {
	Line, Token string
	// Stalled reads no answers.
	Stalled bool
}

// Behave is a Behaviour.
func (l Lines) Behave(conn net.Conn) {
	secured := secure(conn)
	_, err := fmt.Fprintf(secured, "POST %s HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\nContent-Type: %s\r\nTransfer-Encoding: chunked\r\n\r\n",
		StreamPath, l.Token, linesType)
	if !l.Stalled {
		go func() { _, _ = io.Copy(io.Discard, secured) }() // The writer meets any error too.
	}
	lines := strings.Repeat(l.Line+"\n", min(256, 1+(64<<10)/(len(l.Line)+1)))
	chunk := fmt.Appendf(nil, "%x\r\n%s\r\n", len(lines), lines)
	for err == nil {
		_, err = secured.Write(chunk)
	}
}
