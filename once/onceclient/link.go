package onceclient

import (
	"context"
	"errors"
	"sync"
	"time"

	"larchfield.example/unidose/once/onceclient/h2"
)

const (
	dialTimeout  = 2 * time.Second
	minRedialGap = 50 * time.Millisecond
	maxRedialGap = 400 * time.Millisecond
)

// link is one connection to a replica, redialled whenever it breaks or the
// replica falls silent. A replica that waits for a slow outside call still
// answers pings, so slowness alone never causes a resend. No request ever waits
// for a dial, and a frozen replica cannot finish the handshake, so it gets no
// requests until it answers again.
type link struct {
	tried chan struct{} // closed once the first dial has ended

	mu   sync.Mutex
	conn *h2.Conn
	err  error // why conn is nil
}

func newLink() *link {
	return &link{tried: make(chan struct{}), err: errors.New("still connecting")}
}

// open returns the connection if it can take another request.
func (l *link) open() (*h2.Conn, error) {
	l.mu.Lock()
	conn, err := l.conn, l.err
	l.mu.Unlock()
	if err == nil && !conn.Available() {
		return nil, h2.ErrUnavailable
	}
	return conn, err
}

// keep returns when ctx has ended and all its connections are closed.
func (l *link) keep(ctx context.Context, address string, options Options) {
	var closers sync.WaitGroup
	defer closers.Wait()
	markTried := sync.OnceFunc(func() { close(l.tried) })
	for gap := minRedialGap; ; gap = min(2*gap, maxRedialGap) {
		dialing, cancel := context.WithTimeout(ctx, dialTimeout)
		conn, err := h2.Dial(dialing, address, options.TLS, options.Silence)
		cancel()
		l.mu.Lock()
		l.conn, l.err = conn, err
		l.mu.Unlock()
		markTried()
		if err == nil {
			closers.Go(func() { closeWith(ctx, conn) })
			<-conn.Retired()
			gap = minRedialGap
		}
		select {
		case <-time.After(gap):
		case <-ctx.Done():
			return
		}
	}
}

func closeWith(ctx context.Context, conn *h2.Conn) {
	select {
	case <-ctx.Done():
		conn.Close()
	case <-conn.Closed():
	}
}
