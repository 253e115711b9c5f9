package onceclient

import (
	"context"
	"errors"
	"sync"
	"time"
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
	conn *conn
	err  error // why conn is nil
}

func newLink() *link {
	return &link{tried: make(chan struct{}), err: errors.New("still connecting")}
}

// current returns nil, and why, if there is no connection.
func (l *link) current() (*conn, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.err != nil {
		return nil, l.err
	}
	return l.conn, nil
}

// open returns the connection if it can take another request.
func (l *link) open() (*conn, error) {
	conn, err := l.current()
	if err == nil && !conn.available() {
		return nil, errUnavailable
	}
	return conn, err
}

// keep returns when ctx has ended and its connection is closed.
func (l *link) keep(ctx context.Context, to *replica, options Options) {
	markTried := sync.OnceFunc(func() { close(l.tried) })
	for gap := minRedialGap; ; gap = min(2*gap, maxRedialGap) {
		conn, err := dial(ctx, to.at(), options)
		l.mu.Lock()
		l.conn, l.err = conn, err
		l.mu.Unlock()
		markTried()
		if err == nil {
			conn.watch(ctx, options.Silence, to.cell.patience)
			gap = minRedialGap
		}
		select {
		case <-time.After(gap):
		case <-ctx.Done():
			return
		}
	}
}
