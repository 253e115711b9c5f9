// Package h2 is an HTTP/2 client connection for many small, slow exchanges.
//
// The framing and header compression are golang.org/x/net's. net/http's client
// gives each request a second goroutine, two system calls and some 10 KB of
// garbage, which made it the limit at 30,000 requests a second (journal/driver.md).
// Here a connection has three goroutines in all, and requests share writes.
package h2

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	// receiveWindow is above maxBodyBytes, so a stream's window needs no updates.
	receiveWindow  = 1 << 30
	maxBodyBytes   = 64 << 20
	maxUnsentBytes = 64 << 20
	maxStreams     = 1 << 16
	lastStreamID   = 1<<31 - 1
	// These two are the protocol's defaults, which every peer must accept.
	frameBytes    = 16 << 10
	initialWindow = 1<<16 - 1

	// Silence is counted in ticks, not read off a clock, so that a pause of this
	// process is not blamed on the server.
	ticksToPing    = 2
	ticksToSilence = 7
)

var (
	// ErrSilent ends the exchanges of a server that stopped answering even pings.
	ErrSilent = errors.New("the server fell silent")
	// ErrUnavailable means that a request was not sent.
	ErrUnavailable = errors.New("the connection is full or closing")
)

// Conn is safe for use by many goroutines.
type Conn struct {
	authority string
	socket    net.Conn // beneath TLS, since closing that never blocks
	heard     atomic.Bool
	wake      chan struct{} // tells the writer of unsent frames
	ready     chan struct{} // closed by the server's first settings
	retired   chan struct{} // closed once no new request will be taken
	closed    chan struct{}

	mu           sync.Mutex
	err          error // why it was closed
	unsent       *bytes.Buffer
	framer       *http2.Framer // appends to unsent
	headerBlock  bytes.Buffer
	encoder      *hpack.Encoder // appends to headerBlock
	streams      map[uint32]*stream
	blocked      []*stream // those with body left to send
	nextID       uint32
	streamLimit  int
	window       int // bytes that may be sent on the connection
	streamWindow int // and on a stream, before its own updates
}

// Dial connects over TLS. The connection closes itself once the server has sent
// nothing, not even the answer to a ping, for about the given silence.
func Dial(ctx context.Context, address string, config *tls.Config, silence time.Duration) (*Conn, error) {
	if config = config.Clone(); config == nil {
		config = &tls.Config{}
	}
	config.NextProtos = []string{http2.NextProtoTLS}
	dialed, err := (&tls.Dialer{Config: config}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	secure := dialed.(*tls.Conn)
	c := newConn(address, secure.NetConn())
	go c.write(secure)
	go func() { c.fail(c.read(secure)) }()
	select {
	case <-c.ready:
		go c.watch(silence)
		return c, nil
	case <-c.closed:
	case <-ctx.Done():
		c.fail(ctx.Err())
	}
	return nil, c.err
}

func newConn(authority string, socket net.Conn) *Conn {
	c := &Conn{
		authority: authority, socket: socket,
		wake: make(chan struct{}, 1), ready: make(chan struct{}), retired: make(chan struct{}), closed: make(chan struct{}),
		unsent: bytes.NewBufferString(http2.ClientPreface), streams: map[uint32]*stream{},
		nextID: 1, streamLimit: maxStreams, window: initialWindow, streamWindow: initialWindow,
	}
	// Frames go to a buffer, so the errors of writing them are not checked.
	c.framer, c.encoder = http2.NewFramer(c.unsent, nil), hpack.NewEncoder(&c.headerBlock)
	c.framer.WriteSettings(
		http2.Setting{ID: http2.SettingEnablePush, Val: 0},
		http2.Setting{ID: http2.SettingInitialWindowSize, Val: receiveWindow})
	c.framer.WriteWindowUpdate(0, receiveWindow)
	c.wake <- struct{}{}
	return c
}

// Available reports whether the connection can take another request.
func (c *Conn) Available() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.available()
}

func (c *Conn) available() bool { return !isClosed(c.retired) && len(c.streams) < c.streamLimit }

// Retired is closed once the connection takes no new requests. If the server
// asked for that politely, the earlier ones still finish.
func (c *Conn) Retired() <-chan struct{} { return c.retired }

// Closed is closed once the connection is.
func (c *Conn) Closed() <-chan struct{} { return c.closed }

// Close ends every exchange in progress.
func (c *Conn) Close() { c.fail(net.ErrClosed) }

func (c *Conn) fail(err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.close(err)
}

func (c *Conn) close(err error) {
	if c.err != nil {
		return
	}
	c.err = err
	closeOnce(c.retired)
	close(c.closed)
	c.socket.Close()
	for _, s := range c.streams {
		c.finish(s, err)
	}
}

// unlock releases c.mu and does what the changes under it call for.
func (c *Conn) unlock() {
	switch {
	case c.unsent.Len() > maxUnsentBytes:
		c.close(errors.New("the server does not read"))
	case len(c.streams) == 0 && isClosed(c.retired):
		c.close(net.ErrClosed)
	case c.unsent.Len() > 0:
		select {
		case c.wake <- struct{}{}:
		default:
		}
	}
	c.mu.Unlock()
}

func (c *Conn) write(to net.Conn) {
	var batch bytes.Buffer
	for {
		select {
		case <-c.wake:
		case <-c.closed:
			return
		}
		c.mu.Lock()
		batch, *c.unsent = *c.unsent, batch
		c.mu.Unlock()
		if _, err := batch.WriteTo(to); err != nil {
			c.fail(err)
		}
	}
}

func (c *Conn) watch(silence time.Duration) {
	ticker := time.NewTicker(max(silence/ticksToSilence, time.Millisecond))
	defer ticker.Stop()
	for quiet := 0; quiet < ticksToSilence; {
		select {
		case <-ticker.C:
		case <-c.closed:
			return
		}
		if quiet++; c.heard.Swap(false) {
			quiet = 1
		}
		if quiet == ticksToPing {
			c.mu.Lock()
			c.framer.WritePing(false, [8]byte{})
			c.unlock()
		}
	}
	c.fail(ErrSilent)
}

func isClosed(signal chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}

// closeOnce needs c.mu.
func closeOnce(signal chan struct{}) {
	if !isClosed(signal) {
		close(signal)
	}
}
