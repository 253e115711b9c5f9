package client

import (
	"context"
	"crypto/tls"
	"errors"
	"net/http"
	"sync"
	"time"
)

const (
	dialTimeout  = 2 * time.Second
	minRedialGap = 50 * time.Millisecond
	maxRedialGap = 400 * time.Millisecond
)

// newTransport makes connections that close themselves when the replica falls
// silent. A replica that waits for a slow outside call still answers pings, so
// slowness alone never causes a resend.
func newTransport(config *tls.Config, silence time.Duration) *http.Transport {
	var protocols http.Protocols
	protocols.SetHTTP2(true)
	beforePing := silence * 2 / 7
	return &http.Transport{
		TLSClientConfig:    config.Clone(),
		Protocols:          &protocols,
		DisableCompression: true,
		HTTP2:              &http.HTTP2Config{SendPingTimeout: beforePing, PingTimeout: silence - beforePing},
	}
}

// link is one connection to a replica, redialled whenever it breaks. No request
// ever waits for a dial, and a frozen replica cannot finish the TLS handshake,
// so it gets no requests until it answers again.
type link struct {
	tried chan struct{} // closed once the first dial has ended

	mu   sync.Mutex
	conn *http.ClientConn
	err  error // why conn is nil
}

func newLink() *link {
	return &link{tried: make(chan struct{}), err: errors.New("still connecting")}
}

// open returns the connection if it can take another request.
func (l *link) open() (*http.ClientConn, error) {
	l.mu.Lock()
	conn, err := l.conn, l.err
	l.mu.Unlock()
	if err == nil && (conn.Err() != nil || conn.Available() == 0) {
		return nil, errors.New("the connection is full or closing")
	}
	return conn, err
}

func (l *link) keep(ctx context.Context, transport *http.Transport, address string) {
	markTried := sync.OnceFunc(func() { close(l.tried) })
	for gap := minRedialGap; ; gap = min(2*gap, maxRedialGap) {
		dialing, cancel := context.WithTimeout(ctx, dialTimeout)
		conn, err := transport.NewClientConn(dialing, "https", address)
		cancel()
		l.mu.Lock()
		l.conn, l.err = conn, err
		l.mu.Unlock()
		markTried()
		if err == nil {
			hold(ctx, conn)
			gap = minRedialGap
		}
		select {
		case <-time.After(gap):
		case <-ctx.Done():
			return
		}
	}
}

// hold keeps a connection until it breaks or ctx ends.
func hold(ctx context.Context, conn *http.ClientConn) {
	defer conn.Close()
	check := time.NewTicker(minRedialGap)
	defer check.Stop()
	for conn.Err() == nil {
		select {
		case <-check.C:
		case <-ctx.Done():
			return
		}
	}
}
