// Package transport carries messages between nodes, over mutual TLS.
package transport

import (
	"bufio"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"unidose/internal/keys"
	"unidose/internal/spool"
)

const (
	headerBytes   = 4
	maxFrameBytes = 32 << 20
	bufferBytes   = 32 << 10
	// maxKeptBytes is the largest frame whose buffer is used again.
	maxKeptBytes = 256 << 10
)

// Message is any message of package wire.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVT([]byte) error
}

// Conn is a connection whose other end has proven its name.
type Conn struct {
	// Name is the one in the other end's certificate.
	Name     string
	Protocol Protocol

	conn           *tls.Conn
	socket         *socket
	reader         *bufio.Reader
	frame, sending []byte
}

// A socket lies beneath TLS, so that the sender encrypts and writes by itself.
type socket struct {
	net.Conn
	// spool is nil while writes may wait: in a handshake, and for a snapshot.
	spool *spool.Spool
}

func (s *socket) Write(p []byte) (int, error) {
	if s.spool == nil {
		return s.Conn.Write(p)
	}
	s.spool.Add(func(buffer []byte) []byte { return append(buffer, p...) })
	return len(p), nil
}

func newConn(conn *tls.Conn) *Conn {
	state := conn.ConnectionState()
	c := &Conn{
		Name: keys.PeerName(state), Protocol: Protocol(state.NegotiatedProtocol),
		conn: conn, socket: conn.NetConn().(*socket), reader: bufio.NewReaderSize(conn, bufferBytes),
	}
	if c.Protocol == Messages {
		c.socket.spool = spool.New(c.socket.Conn)
	}
	return c
}

// Send never waits on a Messages connection. Only one goroutine may send at a
// time. If it fails, so will the next Receive.
func (c *Conn) Send(message Message) {
	frame := appendFrame(c.sending[:0], message)
	if len(frame) <= maxKeptBytes {
		c.sending = frame
	}
	if _, err := c.Write(frame); err != nil {
		c.Close()
	}
}

func appendFrame(buffer []byte, message Message) []byte {
	size := message.SizeVT()
	buffer = binary.BigEndian.AppendUint32(slices.Grow(buffer, headerBytes+size), uint32(size))
	start := len(buffer)
	buffer = buffer[:start+size]
	if _, err := message.MarshalToSizedBufferVT(buffer[start:]); err != nil {
		panic(err) // Only foreign message types can fail to encode.
	}
	return buffer
}

// Receive waits for the next message. Only one goroutine may read.
func (c *Conn) Receive(message Message) error {
	var header [headerBytes]byte
	if _, err := io.ReadFull(c, header[:]); err != nil {
		return err
	}
	size := int(binary.BigEndian.Uint32(header[:]))
	if size > maxFrameBytes {
		return fmt.Errorf("a frame of %d bytes is too large", size)
	}
	frame := slices.Grow(c.frame[:0], size)[:size]
	if size <= maxKeptBytes {
		c.frame = frame
	}
	if _, err := io.ReadFull(c, frame); err != nil {
		return err
	}
	return message.UnmarshalVT(frame)
}

// Read reads raw bytes, for bulk data.
func (c *Conn) Read(p []byte) (int, error) {
	if c.reader.Buffered() == 0 {
		_ = c.conn.SetReadDeadline(time.Now().Add(c.Protocol.idle())) // It fails only if the read will.
	}
	return c.reader.Read(p)
}

// Write writes raw bytes, for bulk data.
func (c *Conn) Write(p []byte) (int, error) {
	if c.socket.spool == nil {
		_ = c.conn.SetWriteDeadline(time.Now().Add(c.Protocol.idle())) // It fails only if the write will.
	}
	return c.conn.Write(p)
}

// hasMessage reports whether Receive would return without waiting.
func (c *Conn) hasMessage() bool {
	if c.reader.Buffered() < headerBytes {
		return false
	}
	header, _ := c.reader.Peek(headerBytes)
	return c.reader.Buffered()-headerBytes >= int(binary.BigEndian.Uint32(header))
}

// Close ends the connection, and may be called more than once.
func (c *Conn) Close() {
	if c.socket.spool != nil {
		c.socket.spool.Close()
	} else {
		c.socket.Close()
	}
}
