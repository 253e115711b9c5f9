// Package spool lets a goroutine that must never wait write to a socket.
package spool

import (
	"net"
	"sync"
)

const (
	// maxBytes unsent mean that the other end has stopped reading.
	maxBytes = 64 << 20
	// maxIdleBytes is the largest buffer that is kept for reuse.
	maxIdleBytes = 1 << 20
)

// Spool writes in the background, in order. After an error or an overflow it
// closes the connection, so what arrives is always a prefix of what was added.
type Spool struct {
	conn net.Conn

	mu      sync.Mutex
	wake    sync.Cond
	pending []byte
	closed  bool
}

// New starts a spool, which runs until Close.
func New(conn net.Conn) *Spool {
	s := &Spool{conn: conn}
	s.wake.L = &s.mu
	go s.run()
	return s
}

// Add queues the bytes that encode appends.
func (s *Spool) Add(encode func(buffer []byte) []byte) {
	s.mu.Lock()
	if !s.closed {
		s.pending = encode(s.pending)
	}
	overflow := len(s.pending) > maxBytes
	s.mu.Unlock()
	s.wake.Signal()
	if overflow {
		s.Close()
	}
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
