package gate

import (
	"container/list"
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	// connBytes is a bare connection's goroutines and buffers, with TLS.
	connBytes = 40 << 10

	// What has been received and not yet Digested is charged at inflation bytes a byte,
	// which is what a header of very many short fields grows to when it is parsed. The
	// first freeBytes are part of connBytes, and no door keeps more than maxUndigested.
	freeBytes     = 2 << 10
	inflation     = 16
	maxUndigested = 512 << 10
)

// Conn is a connection that has come through a gate. It is safe for concurrent use.
// A nil *Conn stands for one that came through none: it may hold anything.
type Conn struct {
	net.Conn
	gate    *Listener
	arrived time.Time
	// stage is written under the gate's lock, and can be read without it.
	stage    atomic.Int32
	written  atomic.Bool
	received atomic.Int64
	// owed is what it has been charged and has not paid, as a time.Duration.
	owed atomic.Int64
	// deposited is the part of that for the message which is arriving, and refundable the part for the latest whole one.
	deposited, refundable atomic.Int64
	// closed is closed when a member is gone.
	closed chan struct{}

	// These are used only while it is a stranger. settled is closed when it is admitted or
	// gone.
	settled   chan struct{}
	overdue   *time.Timer
	allowance *rate.Limiter
	// bonus is what is left of firstBytes.
	bonus atomic.Int64

	// The rest is guarded by the gate's lock.
	place            *list.Element
	holder           *holder
	held, undigested int
	// own is the part of held that is the connection itself, and no work.
	own int
	// spare is its part of the gate's spareBytes.
	spare    int
	released sync.Cond
	// abandon, if set, ends the context of the work that is done for the connection.
	abandon context.CancelFunc
}

// Of returns the gate's connection beneath conn, or nil. It sees through TLS, and
// through any other wrapper that has TLS's NetConn method.
func Of(conn net.Conn) *Conn {
	for {
		switch c := conn.(type) {
		case *Conn:
			return c
		case interface{ NetConn() net.Conn }:
			conn = c.NetConn()
		default:
			return nil
		}
	}
}

type connKey struct{}

// WithConn returns the context for a connection's work, as http.Server's ConnContext
// does. It ends with the connection, because the memory of work that outlived it would
// count against no budget.
func WithConn(ctx context.Context, conn net.Conn) context.Context {
	c := Of(conn)
	c.update(func(*Listener) {
		if ctx, c.abandon = context.WithCancel(ctx); c.at() == gone {
			c.abandon()
		}
	})
	return context.WithValue(ctx, connKey{}, c)
}

// From returns the connection that WithConn put into ctx, or nil.
func From(ctx context.Context) *Conn {
	conn, _ := ctx.Value(connKey{}).(*Conn)
	return conn
}

func (l *Listener) enter(raw net.Conn) *Conn {
	c := &Conn{
		Conn: raw, gate: l, arrived: time.Now(), settled: make(chan struct{}), closed: make(chan struct{}),
		allowance: rate.NewLimiter(ownBytesPerSecond, ownBurstBytes),
	}
	c.released.L = &l.mu
	c.owed.Store(-int64(freeCost))
	c.bonus.Store(firstBytes)
	c.place = l.strangers[silent].PushBack(c)
	c.overdue = time.AfterFunc(l.limits.Patience, func() {
		if c.Stranger() {
			c.Close()
		}
	})
	return c
}

func (c *Conn) at() stage { return stage(c.stage.Load()) }

func (c *Conn) bytes() int { return c.held + c.undigested }

// idleBytes is what the connection holds while no work is done for it. Refusing work would free none of that.
func (c *Conn) idleBytes() int { return connBytes + c.own + c.undigested }

// chargeIdle is charge for a change of idleBytes.
func (l *Listener) chargeIdle(c *Conn, bytes int) {
	if l.charge(c, bytes); c.at() == member {
		c.holder.idleBytes += bytes
	}
}

// reviewSpare follows any change of what the connection holds, or of its stage.
func (l *Listener) reviewSpare(c *Conn) {
	spare := 0
	if c.at() == member && c.held == c.own {
		spare = c.idleBytes()
	}
	if change := spare - c.spare; change != 0 {
		c.spare, c.holder.spareBytes, l.spareBytes = spare, c.holder.spareBytes+change, l.spareBytes+change
	}
}

// Stranger reports whether the connection is open and has not been admitted.
func (c *Conn) Stranger() bool { return c != nil && c.at() < member }

// remove takes a connection off the books, if it is still on them.
func (l *Listener) remove(c *Conn) {
	switch at := c.at(); at {
	case gone:
	case member:
		close(c.closed)
		l.members--
		l.charge(c, -c.bytes()-connBytes)
		c.holder.idleBytes -= c.idleBytes()
		if c.holder.conns.Remove(c.place); c.holder.conns.Len() == 0 {
			delete(l.holders, c.holder.name)
		}
	default:
		l.settle(c)
	}
	if c.stage.Store(int32(gone)); c.abandon != nil {
		c.abandon()
	}
	l.reviewSpare(c)
}

// settle takes a stranger off the strangers' books, and wakes whatever waits for it.
func (l *Listener) settle(c *Conn) {
	l.charge(c, -c.bytes())
	l.strangers[c.at()].Remove(c.place)
	c.overdue.Stop()
	close(c.settled)
	c.released.Broadcast()
}

func (l *Listener) charge(c *Conn, bytes int) {
	switch c.at() {
	case gone:
	case member:
		c.holder.bytes += bytes
		l.memberBytes += bytes
	default:
		l.strangerBytes += bytes
	}
}

// update changes the books, and then evicts whoever no longer fits, which may be c.
func (c *Conn) update(change func(*Listener)) {
	if c == nil {
		return
	}
	c.gate.mu.Lock()
	change(c.gate)
	c.gate.reviewSpare(c)
	evicted := c.gate.shed()
	c.gate.mu.Unlock()
	c.gate.hangUp(evicted)
}

// Admit makes a stranger a member, whose memory counts against that name. A connection
// keeps the first name that it was admitted under.
func (c *Conn) Admit(name string) {
	if !c.Stranger() {
		return
	}
	c.update(func(l *Listener) {
		if !c.Stranger() {
			return
		}
		l.settle(c)
		if l.holders[name] == nil {
			l.holders[name] = &holder{name: name, chores: l.choresOf(name), paying: make(chan struct{}, 1)}
		}
		c.holder = l.holders[name]
		l.members++
		c.place = c.holder.conns.PushBack(c)
		c.owed.Store(max(c.owed.Load(), 0))
		c.stage.Store(int32(member))
		l.charge(c, c.bytes()+connBytes)
		c.holder.idleBytes += c.idleBytes()
	})
}

// Leave takes the place of Admit for a door that bounds its members by itself. The gate
// forgets the connection, and returns the one beneath it.
func (c *Conn) Leave() net.Conn {
	c.update(func(l *Listener) { l.remove(c) })
	return c.Conn
}

// Close implements net.Conn.
func (c *Conn) Close() error { return c.Leave().Close() }

// Enlarge counts memory that a protocol adds to the connection itself, until that closes.
func (c *Conn) Enlarge(bytes int) {
	c.update(func(l *Listener) {
		c.held, c.own = c.held+bytes, c.own+bytes
		l.chargeIdle(c, bytes)
	})
}

// Hold counts memory that is kept on the connection's behalf, until Release.
func (c *Conn) Hold(bytes int) {
	c.update(func(l *Listener) {
		c.held += bytes
		if l.charge(c, bytes); c.at() == member {
			c.holder.conns.MoveToBack(c.place)
		}
	})
}

// Release undoes a Hold.
func (c *Conn) Release(bytes int) {
	c.update(func(l *Listener) {
		c.held -= bytes
		if l.charge(c, -bytes); c.Stranger() {
			c.released.Broadcast()
		}
	})
}

// Crowded reports whether the connection's holder should be refused more work, which
// is kinder than the eviction that would follow. That is so once its requests hold
// more than is still free, as with fair.Share. But others can fill the budget without
// asking, so a holder is always allowed a small part of it, at their expense.
func (c *Conn) Crowded() bool {
	if c == nil || c.at() != member {
		return false
	}
	l := c.gate
	l.mu.Lock()
	defer l.mu.Unlock()
	// The others' spare connections count as free, since they can be closed at no cost to any request.
	h := c.holder
	busy, free := h.bytes-h.idleBytes, l.memberRoom()+l.spareBytes-h.spareBytes
	return busy > max(free, l.limits.MemberBytes/16)
}

// Read implements net.Conn.
func (c *Conn) Read(p []byte) (int, error) {
	c.Pay()
	n, err := c.Conn.Read(p)
	if n == 0 {
		return n, err
	}
	if c.received.Add(int64(n)) > freeBytes {
		c.update(c.weighReceived)
	}
	if c.Stranger() {
		greeting := c.at() == silent
		if c.advance(); greeting {
			c.gate.greetings.pass(1, c.settled)
		}
		if c.bonus.Add(-int64(n)) < 0 {
			c.pace(n)
		}
	}
	return n, err
}

// Digested says that what was received so far is no longer in a parser's buffers: it
// has been dropped, or is counted by a Hold.
func (c *Conn) Digested() {
	if c != nil && c.received.Swap(0) > freeBytes {
		c.update(c.weighReceived)
	}
}

func (c *Conn) weighReceived(l *Listener) {
	weight := int(min(max(c.received.Load()-freeBytes, 0)*inflation, maxUndigested))
	l.chargeIdle(c, weight-c.undigested)
	c.undigested = weight
}

// Write implements net.Conn.
func (c *Conn) Write(p []byte) (int, error) {
	c.written.Store(true)
	return c.Conn.Write(p)
}

// advance moves a stranger that has sent something to the stage which that earns it.
func (c *Conn) advance() {
	earned := heard
	if c.written.Load() {
		earned = conversing
	}
	if c.at() >= earned {
		return
	}
	c.update(func(l *Listener) {
		if at := c.at(); at < earned {
			l.strangers[at].Remove(c.place)
			c.place = l.strangers[earned].PushBack(c)
			c.stage.Store(int32(earned))
		}
	})
}
