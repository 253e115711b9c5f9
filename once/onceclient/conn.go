package onceclient

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"larchfield.example/unidose/internal/sys/coalesce"
	"larchfield.example/unidose/internal/sys/reach"
)

const (
	maxBodyBytes = 64 << 20
	// Silence is counted in ticks, not read off a clock, so that a pause of this
	// process is not blamed on the replica.
	ticksToPing    = 2
	ticksToSilence = 7
)

var (
	errSilent = errors.New("the replica fell silent")
	// errUnavailable means that a request was not sent.
	errUnavailable = errors.New("the connection is full or closing")
)

// A conn is an HTTP/2 connection to a replica. It is safe for use by many goroutines.
type conn struct {
	address string
	web     *http.ClientConn
	socket  *socket
	// ended is set before it is closed. net/http calls a closed connection available until a request has failed on it.
	ended atomic.Bool

	// mu is held to replace the stream.
	mu     sync.Mutex
	stream atomic.Pointer[stream]
}

// A socket is what lies beneath TLS. Closing it never blocks.
type socket struct {
	net.Conn
	dozer
	writer        *coalesce.Writer
	heard, silent atomic.Bool
}

func (s *socket) Write(p []byte) (int, error) { return s.writer.Write(p) }

func (s *socket) Read(p []byte) (int, error) {
	s.doze()
	n, err := s.Conn.Read(p)
	s.heard.Store(true)
	return n, err
}

func dial(ctx context.Context, address string, options Options) (c *conn, err error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	c = &conn{address: address, socket: &socket{dozer: dozer{woken: make(chan struct{}, 1)}}}
	transport := &http.Transport{
		TLSClientConfig: options.TLS.Clone(), Protocols: &http.Protocols{}, DisableCompression: true,
		// The library's pings only give watch something to hear.
		HTTP2: &http.HTTP2Config{SendPingTimeout: options.Silence / ticksToSilence * ticksToPing, PingTimeout: time.Hour},
		DialContext: func(ctx context.Context, network, address string) (_ net.Conn, err error) {
			c.socket.Conn, err = reach.Dial(ctx, network, address)
			c.socket.writer = coalesce.NewWriter(c.socket.Conn)
			return c.socket, err
		},
	}
	transport.Protocols.SetHTTP2(true)
	c.web, err = transport.NewClientConn(ctx, "https", address)
	return c, err
}

// watch closes the connection, and returns, once it is of no more use or the replica has sent
// nothing for as many ticks as patience says, or ctx ends.
func (c *conn) watch(ctx context.Context, silence time.Duration, patience func() int) {
	defer c.web.Close()
	defer c.socket.wake()
	defer c.socket.Close()
	defer c.ended.Store(true)
	changed := make(chan struct{}, 1)
	c.web.SetStateHook(func(web *http.ClientConn) {
		if web.Err() != nil && len(changed) == 0 {
			changed <- struct{}{}
		}
	})
	ticker := time.NewTicker(max(silence/ticksToSilence, time.Millisecond))
	defer ticker.Stop()
	for quiet := 0; quiet < patience(); {
		select {
		case <-ticker.C:
		case <-changed:
			return
		case <-ctx.Done():
			return
		}
		if c.web.Available()+c.web.InFlight() == 0 { // It has used up HTTP/2's stream numbers.
			return
		}
		c.socket.tick(c.web.InFlight())
		if quiet++; c.socket.heard.Swap(false) || c.socket.dozing.Load() {
			quiet = 1
		}
	}
	c.socket.silent.Store(true)
}

// available reports whether the connection can take another request.
func (c *conn) available() bool {
	return !c.ended.Load() && c.web.Available() > 0 && !c.stream.Load().full()
}

// exchange makes one attempt, and waits for it.
func (c *conn) exchange(ctx context.Context, m message) Attempt {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	start := time.Now()
	attempt := c.roundTrip(ctx, m)
	attempt.Replica, attempt.Start = c.address, start
	return attempt
}

func (c *conn) roundTrip(ctx context.Context, m message) Attempt {
	response, err := c.send(ctx, m, "application/json", bytes.NewReader(m.Body))
	if err != nil {
		return Attempt{Err: c.explain(err)}
	}
	defer response.Body.Close()
	body, err := io.ReadAll(http.MaxBytesReader(nil, response.Body, maxBodyBytes))
	if err != nil {
		return Attempt{Err: c.explain(err)}
	}
	header := response.Header
	incidents, _ := strconv.Atoi(header.Get("Unidose-Incidents")) // It is left out if there are none.
	return Attempt{
		HTTP: response.StatusCode, Body: body, Incidents: incidents, OverriddenBy: header.Get("Unidose-Overridden-By"),
		location: header.Get("Location"), retryAfterSeconds: header.Get("Retry-After"), role: header.Get("Unidose-Role"),
		cell: header.Get("Unidose-Cell"), cells: header.Get("Unidose-Cells"),
	}
}

func (c *conn) send(ctx context.Context, m message, contentType string, body io.Reader) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, m.Method, "https://"+c.address+m.Path, body)
	if err := cmp.Or(err, ctx.Err()); err != nil {
		return nil, err
	}
	if m.Authorization != "" {
		request.Header.Set("Authorization", m.Authorization)
	}
	if m.atOnce {
		request.Header.Set("Prefer", fmt.Sprint("wait=", int(m.grace.Seconds())))
	}
	if request.Body != http.NoBody {
		request.Header.Set("Content-Type", contentType)
	}
	if c.web.Reserve() != nil {
		return nil, errUnavailable
	}
	c.socket.wake()
	return c.web.RoundTrip(request)
}

func (c *conn) explain(err error) error {
	if c.socket.silent.Load() && err != errUnavailable {
		return errSilent
	}
	return err
}
