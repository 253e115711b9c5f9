package connector

import (
	"net"

	"larchfield.example/unidose/internal/node/loop"
)

// Pollable is a Connection that needs no goroutine.
type Pollable interface {
	Connection
	// Poll gives it to a loop before its first use, and it may then be used only in turns. The loop
	// calls read when there may be something to receive. Receive returns loop.ErrDrained in place of
	// waiting, and what it returns is overwritten by the next.
	Poll(group *loop.Group, read func()) (*loop.Socket, error)
}

// A socket lies beneath any TLS, so that a loop can take it over after the handshake.
type socket struct {
	*net.TCPConn
	adopted *loop.Socket
}

func (s *socket) Read(p []byte) (int, error) {
	if s.adopted != nil {
		return s.adopted.Read(p)
	}
	return s.TCPConn.Read(p)
}

func (s *socket) Write(p []byte) (int, error) {
	if s.adopted != nil {
		return s.adopted.Write(p)
	}
	return s.TCPConn.Write(p)
}

func (s *socket) Close() error {
	if s.adopted != nil {
		s.adopted.Close()
		return nil
	}
	return s.TCPConn.Close()
}
