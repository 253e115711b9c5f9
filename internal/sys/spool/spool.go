// Package spool lets a goroutine that must never wait write to a socket.
package spool

import (
	"net"
	"sync"
	"syscall"
)

const (
	// maxBytes unsent mean that the other end has stopped reading.
	maxBytes = 64 << 20
	// maxIdleBytes is the largest buffer that is kept for reuse.
	maxIdleBytes = 1 << 20
)

// Spool writes at once what the socket will take, and the rest in the background,
// in order. After an error or an overflow it closes the connection, so what
// arrives is always a prefix of what was added.
type Spool struct {
	conn net.Conn
	// socket is nil unless conn is a bare socket.
	socket syscall.RawConn

	mu      sync.Mutex
	wake    sync.Cond
	pending []byte
	// behind says that the background has bytes to write, or is writing some.
	behind, closed bool
}

// New starts a spool, which runs until Close.
func New(conn net.Conn) *Spool {
	s := &Spool{conn: conn}
	if bare, ok := conn.(syscall.Conn); ok {
		s.socket, _ = bare.SyscallConn() // Without it, all goes through the background.
	}
	s.wake.L = &s.mu
	go s.run()
	return s
}

// Add queues the bytes that encode appends.
func (s *Spool) Add(encode func(buffer []byte) []byte) {
	s.mu.Lock()
	if !s.closed {
		s.pending = encode(s.pending)
		if !s.behind && s.socket != nil {
			s.writeNow()
		}
		if len(s.pending) > 0 {
			s.behind = true
			s.wake.Signal()
		}
	}
	overflow := len(s.pending) > maxBytes
	s.mu.Unlock()
	if overflow {
		s.Close()
	}
}

// writeNow leaves any error for the background to meet again.
func (s *Spool) writeNow() {
	_ = s.socket.Write(func(fd uintptr) (done bool) {
		if n, _ := syscall.Write(int(fd), s.pending); n > 0 {
			s.pending = s.pending[:copy(s.pending, s.pending[n:])]
		}
		return true
	})
}

// Close drops what is unsent and closes the connection, without waiting.
func (s *Spool) Close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.closed {
		s.closed, s.pending = true, nil
		s.wake.Signal()
		go s.conn.Close() // TLS says goodbye first, which can block.
	}
}

func (s *Spool) run() {
	defer s.Close()
	var writing []byte
	for {
		s.mu.Lock()
		for len(s.pending) == 0 && !s.closed {
			s.behind = false
			s.wake.Wait()
		}
		writing, s.pending = s.pending, writing[:0]
		s.mu.Unlock()
		if len(writing) == 0 {
			return
		}
		if _, err := s.conn.Write(writing); err != nil {
			return
		}
		if cap(writing) > maxIdleBytes {
			writing = nil
		}
	}
}
