package transport_test

import (
	"net"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/node/transport"
)

// A lateListener holds back the first answer on each connection, for as long as delay says.
type lateListener struct {
	net.Listener
	delay    func(accepted int) time.Duration
	accepted int
}

func (l *lateListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	l.accepted++
	return lateConn{conn, time.Now().Add(l.delay(l.accepted))}, nil
}

type lateConn struct {
	net.Conn
	answerAt time.Time
}

func (c lateConn) Write(p []byte) (int, error) {
	time.Sleep(time.Until(c.answerAt))
	return c.Conn.Write(p)
}

func TestAConnectionIsMadeOverASlowLinkAndAfterAnAttemptThatWasLost(t *testing.T) {
	for name, delay := range map[string]func(int) time.Duration{
		"each round trip takes 2.4 s": func(int) time.Duration { return 2400 * time.Millisecond },
		"the first is never answered": func(accepted int) time.Duration { return time.Hour * time.Duration(max(0, 2-accepted)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			late := func(listener net.Listener) net.Listener { return &lateListener{Listener: listener, delay: delay} }
			p := serveThrough(t, late, func(conn *transport.Conn) { conn.Send(&wire.Reply{}) })
			must(t, p.dial(t).Receive(&wire.Reply{}))
		})
	}
}
