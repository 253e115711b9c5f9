// Package transport carries messages between nodes, over mutual TLS.
package transport

import (
	"bufio"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"time"

	"unidose/internal/keys"
	"unidose/internal/spool"
)

const (
	headerBytes   = 4
	maxFrameBytes = 32 << 20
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

	conn   *tls.Conn
	reader *bufio.Reader
	frame  []byte
	spool  *spool.Spool
	// idle is how long a read or write may get nowhere. TCP alone would take
	// minutes to give up on a cut cable, or to notice that it is mended.
	idle time.Duration
}

func newConn(conn *tls.Conn, idle time.Duration) *Conn {
	state := conn.ConnectionState()
	return &Conn{
		Name: keys.PeerName(state), Protocol: Protocol(state.NegotiatedProtocol),
		conn: conn, reader: bufio.NewReaderSize(conn, 32<<10), spool: spool.New(conn), idle: idle,
	}
}

// Send queues a message and never waits.
func (c *Conn) Send(message Message) {
	c.spool.Add(func(buffer []byte) []byte { return appendFrame(buffer, message) })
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
	if size <= c.reader.Size() {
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
		_ = c.conn.SetReadDeadline(time.Now().Add(c.idle)) // It fails only if the read will.
	}
	return c.reader.Read(p)
}

// Write writes raw bytes and waits, for bulk data. It must not be mixed with Send.
func (c *Conn) Write(p []byte) (int, error) {
	_ = c.conn.SetWriteDeadline(time.Now().Add(c.idle)) // It fails only if the write will.
	return c.conn.Write(p)
}

// WriteMessage is Send for a connection that uses Write.
func (c *Conn) WriteMessage(message Message) error {
	_, err := c.Write(appendFrame(nil, message))
	return err
}

// Close ends the connection, and may be called more than once.
func (c *Conn) Close() { c.spool.Close() }
