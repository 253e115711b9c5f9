package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"time"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/node/gate"
	"larchfield.example/unidose/internal/setup/keys"
	"larchfield.example/unidose/internal/sys/reach"
	"larchfield.example/unidose/internal/sys/sleep"
)

// Protocol says what a connection is for, and in which version of the wire
// format. The two ends agree on it in the TLS handshake, or fail to connect.
type Protocol string

var (
	// Messages connections last, and both ends send heartbeats on them.
	Messages = Protocol(fmt.Sprintf("unidose/%d", wire.Version))
	// Snapshot connections carry one snapshot.
	Snapshot = Protocol(fmt.Sprintf("unidose-snapshot/%d", wire.Version))
	// Loan connections are between peers, and carry parts of a file that is being mended.
	Loan = Protocol(fmt.Sprintf("unidose-loan/%d", wire.Version))
	// Homes connections are between cells, and carry one question about where tenants are.
	Homes = Protocol(fmt.Sprintf("unidose-homes/%d", wire.Version))
	// Tokens connections are between cells, and carry one question about which tokens are revoked.
	Tokens = Protocol(fmt.Sprintf("unidose-tokens/%d", wire.Version))
	// Words connections last, and carry what a machine of a cell says of itself.
	Words = Protocol(fmt.Sprintf("unidose-words/%d", wire.Version))
	// Upgrade connections are between peers, and carry one wire.Upgraded.
	Upgrade = Protocol(fmt.Sprintf("unidose-upgrade/%d", wire.Version))
)

// ErrOtherFormat is why a node of another build refuses a connection.
var ErrOtherFormat = fmt.Errorf("it runs a build of another format than %d, and all nodes must go to a new format together", wire.Version)

// noSuchProtocol is how TLS tells of that. Package tls returns it in a type of its own.
const noSuchProtocol = tls.AlertError(120)

// idle is how long a read or write may get nowhere. TCP alone would take minutes
// to give up on a cut cable, or to notice that it is mended.
func (p Protocol) idle() time.Duration {
	if p == Snapshot || p == Loan {
		return time.Minute // Either end may be waiting for its disk.
	}
	return 3 * time.Second
}

const (
	// handshakeTimeout allows for two round trips of the longest that idle does.
	handshakeTimeout = 6 * time.Second
	// attemptGap is how long an attempt to connect goes on alone.
	attemptGap   = 2 * time.Second
	minRedialGap = 20 * time.Millisecond
	maxRedialGap = 200 * time.Millisecond
)

// limits cover only the handshake. After it a node has one link, and at most one snapshot.
var limits = gate.Limits{Strangers: 1024, StrangerBytes: 16 << 20, Grace: 250 * time.Millisecond, Patience: handshakeTimeout}

// Dial connects to the node with that name, at that address. An attempt that gets no answer may have a
// slow link, or may have been lost in a cut that is now mended. So it goes on, and another starts beside it.
func Dial(ctx context.Context, identity *keys.Identity, name, address string, protocol Protocol) (*Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	type result struct {
		conn *Conn
		err  error
	}
	first := make(chan result)
	for {
		go func() {
			conn, err := attempt(ctx, identity, name, address, protocol)
			select {
			case first <- result{conn, err}:
			case <-ctx.Done():
				if err == nil {
					conn.Close()
				}
			}
		}()
		select {
		case r := <-first:
			return r.conn, r.err
		case <-ctx.Done():
			return nil, fmt.Errorf("connecting to %s: %w", address, ctx.Err())
		case <-time.After(attemptGap):
		}
	}
}

func attempt(ctx context.Context, identity *keys.Identity, name, address string, protocol Protocol) (*Conn, error) {
	config := identity.Dialing(name)
	config.NextProtos, config.DynamicRecordSizingDisabled = []string{string(protocol)}, true
	raw, err := reach.Dial(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	conn, err := handshake(ctx, tls.Client(&socket{Conn: raw}, config), identity)
	if remote, ok := errors.AsType[*net.OpError](err); ok && remote.Err.Error() == noSuchProtocol.Error() {
		return nil, ErrOtherFormat
	}
	return conn, err
}

// Keep calls handle with one connection to a node after another, until ctx ends.
func Keep(ctx context.Context, identity *keys.Identity, name, address string, handle func(*Conn)) {
	var last error
	for gap := minRedialGap; ctx.Err() == nil; gap = min(2*gap, maxRedialGap) {
		conn, err := Dial(ctx, identity, name, address, Messages)
		hasLasted := gap < maxRedialGap && 2*gap >= maxRedialGap
		isNews := err == ErrOtherFormat && last != err
		if last = err; err == nil {
			conn.use(ctx, handle)
			gap = minRedialGap
		} else if hasLasted || isNews {
			slog.Warn("cannot connect, and will keep trying", "to", name, "error", err)
		}
		sleep.For(ctx, gap)
	}
}

// Serve calls handle with each connection from a node of this deployment, until
// ctx ends. Anyone else is turned away during the handshake.
func Serve(ctx context.Context, listener net.Listener, identity *keys.Identity, handle func(*Conn)) {
	context.AfterFunc(ctx, func() { listener.Close() })
	config := identity.Accepting()
	config.NextProtos, config.DynamicRecordSizingDisabled = []string{string(Messages), string(Snapshot), string(Loan), string(Homes), string(Tokens), string(Upgrade), string(Words)}, true
	port := gate.Guard(listener, limits)
	for {
		raw, err := port.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			time.Sleep(minRedialGap) // Out of file descriptors, most likely.
			continue
		}
		go func() {
			conn, err := handshake(ctx, tls.Server(&socket{Conn: raw}, config), identity)
			if err == nil {
				conn.socket.Conn = gate.Of(raw).Leave()
				conn.use(ctx, handle)
			}
		}()
	}
}

func handshake(ctx context.Context, conn *tls.Conn, identity *keys.Identity) (*Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	err := conn.HandshakeContext(ctx)
	if err == nil && conn.ConnectionState().NegotiatedProtocol == "" {
		err = errors.New("no protocol was named")
	}
	if err != nil {
		conn.NetConn().Close()
		return nil, err
	}
	return newConn(conn, identity), nil
}

func (c *Conn) use(ctx context.Context, handle func(*Conn)) {
	defer c.Close()
	defer context.AfterFunc(ctx, c.Close)()
	handle(c)
}
