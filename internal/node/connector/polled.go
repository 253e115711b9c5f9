package connector

import (
	"net"
	"slices"
	"unsafe"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/node/loop"
)

// Pollable is a Connection that needs no goroutine.
type Pollable interface {
	Connection
	// Poll gives it to a loop before its first use, and it may then be used only in turns. The loop
	// calls read when there may be something to receive. Receive returns loop.ErrDrained in place of waiting.
	Poll(group *loop.Group, read func()) (*loop.Socket, error)
	// ReceiveInto is Receive, but may put the reply in that room.
	ReceiveInto(room *Replies) (*wire.Reply, error)
}

// Replies is room for replies, which last until Reset. The zero value is empty.
type Replies struct {
	replies []wire.Reply
	// text has their ids and bodies.
	text []byte
}

func (r *Replies) add(call, body []byte) *wire.Reply {
	start := len(r.text)
	r.text = append(append(r.text, call...), body...)
	kept := slices.Clip(r.text[start:])
	r.replies = append(r.replies, wire.Reply{Call: unsafe.String(&kept[0], len(call)), Body: kept[len(call):]})
	return &r.replies[len(r.replies)-1]
}

// Reset empties it, and gives back what a burst has left.
func (r *Replies) Reset() {
	const maxSpareBytes = 1 << 20
	if r.replies, r.text = r.replies[:0], r.text[:0]; cap(r.text) > maxSpareBytes {
		*r = Replies{}
	}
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
