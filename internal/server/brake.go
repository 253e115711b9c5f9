package server

import (
	"context"
	"crypto/tls"
	"net"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	// refusalsPerCore, each second, take about a fifth of it. Beyond a few cores it is
	// the replica's one loop that needs protecting, since it too looks at each.
	refusalsPerCore  = 1500
	maxRefusingCores = 6
	// A connection pays for this many at a time, so that one which owes little
	// does not wait behind all that another owes.
	instalment = 16
	// maxOwed is about what one read brings in. A stall can end with thousands of
	// refusals at once, and the pause for them all would pass for silence.
	maxOwed = 256
)

// A brakingListener bounds the requests that a replica turns away each second.
//
// A refusal costs almost as much HTTP as an order does, so clients that resend
// without limit could leave no time to serve their backlog. Past the bound, a
// connection that has been refused is not read for a while. Its backlog then waits
// at the client, for nothing, and other connections are read as usual.
type brakingListener struct {
	net.Listener
	refusals *rate.Limiter
}

// A small machine is given more threads than it has cores, so both are looked at.
func refusalsPerSecond() int {
	return refusalsPerCore * min(runtime.GOMAXPROCS(0), runtime.NumCPU(), maxRefusingCores)
}

func newBrakingListener(listener net.Listener) brakingListener {
	perSecond := refusalsPerSecond()
	return brakingListener{listener, rate.NewLimiter(rate.Limit(perSecond), perSecond)}
}

func (l brakingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &brakingConn{Conn: conn, refusals: l.refusals}, nil
}

type brakingConn struct {
	net.Conn
	refusals *rate.Limiter
	// owed counts the refusals that have not been paid for.
	owed atomic.Int64
}

// NetConn is for gate.Of.
func (c *brakingConn) NetConn() net.Conn { return c.Conn }

func (c *brakingConn) Read(p []byte) (int, error) {
	for owed := min(c.owed.Swap(0), maxOwed); owed > 0; owed -= instalment {
		time.Sleep(c.refusals.ReserveN(time.Now(), int(min(owed, instalment))).Delay())
	}
	return c.Conn.Read(p)
}

type brakeKey struct{}

// withBrake is the context of a connection's requests.
func withBrake(ctx context.Context, conn net.Conn) context.Context {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	return context.WithValue(ctx, brakeKey{}, conn)
}

// chargeRefusal bills the connection, if any, on which ctx's request came.
func chargeRefusal(ctx context.Context) {
	if conn, ok := ctx.Value(brakeKey{}).(*brakingConn); ok {
		conn.owed.Add(1)
	}
}
