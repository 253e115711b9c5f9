// Package flood is hostile traffic, for testing that a deployment withstands it. A flood
// is bounded in connections, lasts only as long as its context, and goes only to loopback.
package flood

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"time"

	"larchfield.example/unidose/internal/sys/sleep"
)

// redialGap is how long a connection that was cut off stays away.
const redialGap = 250 * time.Millisecond

// A Flood keeps some connections open to one port, and replaces any that is closed.
type Flood struct {
	Address     string
	Connections int
	// Behave is what each connection does, until it fails.
	Behave Behaviour
}

// A Behaviour returns once its connection has been closed.
type Behaviour func(net.Conn)

// Start returns when each connection has been dialled once. The flood goes on until
// ctx ends, and is over when wait returns.
func (f Flood) Start(ctx context.Context) (wait func(), err error) {
	if host, _, _ := net.SplitHostPort(f.Address); !net.ParseIP(host).IsLoopback() {
		return nil, fmt.Errorf("%s is not on loopback, so it will not be flooded", f.Address)
	}
	var dialled, ended sync.WaitGroup
	dialled.Add(f.Connections)
	for range f.Connections {
		ended.Go(func() { f.keep(ctx, sync.OnceFunc(dialled.Done)) })
	}
	dialled.Wait()
	return ended.Wait, nil
}

func (f Flood) keep(ctx context.Context, dialled func()) {
	dialer := net.Dialer{Timeout: 2 * time.Second, KeepAlive: -1}
	for again := true; again; again = sleep.For(ctx, redialGap) {
		conn, err := dialer.DialContext(ctx, "tcp", f.Address)
		if dialled(); err == nil {
			_ = conn.(*net.TCPConn).SetLinger(0) // or the machine would run out of ports
			stop := context.AfterFunc(ctx, func() { conn.Close() })
			f.Behave(conn)
			stop()
			conn.Close()
		}
	}
}

// Silent sends nothing.
func Silent(conn net.Conn) {
	var discarded [64]byte
	for err := error(nil); err == nil; {
		_, err = conn.Read(discarded[:])
	}
}

// HalfHello begins a TLS handshake with a long message, and never ends it.
func HalfHello(conn net.Conn) {
	_, _ = conn.Write([]byte("\x16\x03\x01\x40\x00\x01\x00\xff\xff")) // Silent finds any error.
	Silent(conn)
}

func secure(conn net.Conn, protocols ...string) *tls.Conn {
	// It does not care whom it attacks, and a cheap handshake leaves it time for more.
	return tls.Client(conn, &tls.Config{InsecureSkipVerify: true, NextProtos: protocols, CurvePreferences: []tls.CurveID{tls.X25519}})
}

// Unfinished sends that text over TLS, and then nothing.
func Unfinished(text string) Behaviour {
	return func(conn net.Conn) {
		secured := secure(conn)
		_, _ = io.WriteString(secured, text) // Silent finds any error.
		Silent(secured)
	}
}

// SwollenHeader is most of an HTTP/1.1 request, in the form that costs most to keep.
func SwollenHeader() Behaviour {
	var text strings.Builder
	text.WriteString("GET / HTTP/1.1\r\nHost: a\r\n")
	for i := 0; text.Len() < 30<<10; i++ {
		fmt.Fprintf(&text, "%x:\n", i)
	}
	return Unfinished(text.String())
}

// HalfMessage is most of the longest message that the HL7 door takes.
func HalfMessage() Behaviour { return Unfinished("\x0bMSH|" + strings.Repeat("x", 250<<10)) }
