// Package gatetest lets a door's tests see what the gate makes of its clients.
package gatetest

import (
	"context"
	"net"
	"testing"
	"time"

	"larchfield.example/unidose/internal/node/gate"
)

// Member returns the context of a connection that has shown a token, and has its gate to itself.
func Member(t *testing.T) context.Context { return MemberWithRoom(t, 1<<30) }

// MemberWithRoom is Member, at a gate that closes the connection once it holds that many bytes.
func MemberWithRoom(t *testing.T, bytes int) context.Context {
	conn, _ := net.Pipe()
	limits := gate.Limits{Strangers: 1, StrangerBytes: 1 << 20, Grace: time.Second, Patience: time.Minute, MemberBytes: bytes}
	gated, err := gate.Guard(listener{conn: conn}, limits).Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { gated.Close() })
	gate.Of(gated).Admit("somebody")
	return gate.WithConn(t.Context(), gated)
}

type listener struct {
	net.Listener
	conn net.Conn
}

func (l listener) Accept() (net.Conn, error) { return l.conn, nil }

func (l listener) Addr() net.Addr { return l.conn.LocalAddr() }
