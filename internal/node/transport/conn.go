// Package transport carries messages between nodes, over mutual TLS.
package transport

import (
	"bufio"
	"cmp"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"net"
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/node/loop"
	"larchfield.example/unidose/internal/setup/keys"
)

const (
	headerBytes   = 4
	maxFrameBytes = 32 << 20
	// recordBytes is the most that one read of TLS gives.
	recordBytes = 16 << 10
	// gatheredBytes is the most that one system call reads or writes.
	gatheredBytes = 96 << 10
	// maxKeptBytes is the largest buffer that is used again.
	maxKeptBytes = 512 << 10
)

// Message is any message of package wire.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVT([]byte) error
}

// Conn is a connection whose other end has proven its name. Its reads and writes
// wait, until Attend gives it to a loop.
type Conn struct {
	// Name is the one in the other end's certificate.
	Name     string
	Protocol Protocol

	conn   *tls.Conn
	socket *socket
	keys   keyState
	// received has been read from TLS, and taken up to that many bytes.
	received, sending []byte
	taken             int
}

// A socket lies beneath TLS, so that a loop can take it over after the handshake.
type socket struct {
	net.Conn
	// idle is zero during the handshake, which has its own limit.
	idle    time.Duration
	adopted *loop.Socket
	// TLS reads and writes a record at a time. These let all of a turn's take one system call.
	reader *bufio.Reader
	writer *bufio.Writer
}

func (s *socket) giveTo(on *loop.Loop, read func()) (err error) {
	s.adopted, err = on.Adopt(s.Conn.(*net.TCPConn), s.idle, read)
	s.reader, s.writer = bufio.NewReaderSize(s.adopted, gatheredBytes), bufio.NewWriterSize(s.adopted, gatheredBytes)
	return err
}

func (s *socket) Read(p []byte) (int, error) {
	if s.adopted != nil {
		return s.reader.Read(p)
	}
	if s.idle > 0 {
		_ = s.SetReadDeadline(time.Now().Add(s.idle)) // It fails only if the read will.
	}
	return s.Conn.Read(p)
}

func (s *socket) Write(p []byte) (int, error) {
	if s.adopted != nil {
		return s.writer.Write(p)
	}
	if s.idle > 0 {
		_ = s.SetWriteDeadline(time.Now().Add(s.idle)) // It fails only if the write will.
	}
	return s.Conn.Write(p)
}

func newConn(conn *tls.Conn, identity *keys.Identity) *Conn {
	state := conn.ConnectionState()
	c := &Conn{Name: keys.PeerName(state), Protocol: Protocol(state.NegotiatedProtocol), conn: conn, socket: conn.NetConn().(*socket)}
	c.socket.idle, c.keys.identity = c.Protocol.idle(), identity
	return c
}

// SetPatience replaces the protocol's limit on how long a read or write may get nowhere.
func (c *Conn) SetPatience(idle time.Duration) { c.socket.idle = idle }

// Send writes one message. Only one goroutine may send at a time. If it fails, so will
// the next Receive.
func (c *Conn) Send(message Message) {
	c.sendFrames(appendFrame(c.appendKeyNews(c.sending[:0]), message, 0))
}

func (c *Conn) sendFrames(frames []byte) {
	if len(frames) <= maxKeptBytes {
		c.sending = frames
	}
	_, err := c.Write(frames)
	if s := c.socket; s.adopted == nil && err != nil {
		c.Close()
	} else if s.adopted != nil {
		s.adopted.Fail(cmp.Or(err, s.writer.Flush()))
	}
}

func appendFrame(buffer []byte, message Message, flags uint32) []byte {
	size := message.SizeVT()
	return wire.Append(binary.BigEndian.AppendUint32(buffer, uint32(size)|flags), message, size)
}

// Receive takes the next message. Only one goroutine may read.
func (c *Conn) Receive(message Message) error {
	frame, err := c.nextFrame()
	if err != nil {
		return err
	}
	return message.UnmarshalVT(frame)
}

// nextFrame returns the next message's bytes, having dealt with any news of keys
// before it. It keeps what it has read when it fails, so that it can be tried again.
func (c *Conn) nextFrame() ([]byte, error) {
	for {
		if err := c.fill(headerBytes); err != nil {
			return nil, err
		}
		header := binary.BigEndian.Uint32(c.received[c.taken:])
		size := int(header &^ keyNewsFlag)
		if size > maxFrameBytes {
			return nil, fmt.Errorf("a frame of %d bytes is too large", size)
		}
		if err := c.fill(headerBytes + size); err != nil {
			return nil, err
		}
		c.taken += headerBytes + size
		frame := c.received[c.taken-size : c.taken]
		if header&keyNewsFlag == 0 {
			return frame, nil
		}
		if err := c.takeKeyNews(frame); err != nil {
			return nil, err
		}
	}
}

// fill reads until that many bytes wait to be taken, unless their sender has been revoked.
func (c *Conn) fill(bytes int) error {
	for {
		if err := c.checkKey(); err != nil || len(c.received)-c.taken >= bytes {
			return err
		}
		if c.taken > 0 {
			buffer := c.received[:0]
			if cap(buffer) > maxKeptBytes {
				buffer = nil
			}
			c.received, c.taken = append(buffer, c.received[c.taken:]...), 0
		}
		have := len(c.received)
		c.received = slices.Grow(c.received, max(recordBytes, bytes-have))
		n, err := c.conn.Read(c.received[have:cap(c.received)])
		if c.received = c.received[:have+n]; n == 0 && err != nil {
			return err
		}
	}
}

// Read reads raw bytes, for bulk data.
func (c *Conn) Read(p []byte) (int, error) {
	if err := c.fill(1); err != nil {
		return 0, err
	}
	n := copy(p, c.received[c.taken:])
	c.taken += n
	return n, nil
}

// Write writes raw bytes, for bulk data.
func (c *Conn) Write(p []byte) (int, error) {
	if err := c.checkKey(); err != nil {
		return 0, err
	}
	return c.conn.Write(p)
}

// Close ends a connection that no loop has, and may be called more than once.
func (c *Conn) Close() { c.socket.Close() }
