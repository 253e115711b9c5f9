// Package gate bounds what the connections of one listening port may hold, so that
// nobody can keep an honest client out or use up a node's memory.
//
// A connection is a stranger until its door calls Admit, and then a member. The two
// kinds have separate budgets, so no number of strangers can take from the members'.
// When a budget is spent, the gate closes a connection that is already here. To refuse
// the newcomer would give the port to whoever filled it first.
//
// Source addresses play no part, since a load balancer gives everybody the same one.
package gate

import (
	"container/list"
	"context"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/time/rate"

	"larchfield.example/unidose/internal/sys/sleep"
)

// Limits are one port's budgets. Bytes are estimates of memory, made by this package
// and by whoever calls Hold.
type Limits struct {
	// Strangers is how many there may be, and StrangerBytes what they may hold between
	// them on top of a bare connection each.
	Strangers, StrangerBytes int
	// Grace is how long a stranger is safe from being closed for a newcomer. Newcomers
	// wait for it in the kernel's queue, so a flood can't push each out before it has
	// had time to authenticate.
	Grace time.Duration
	// Patience is how long a stranger may stay without finishing a request.
	Patience time.Duration
	// MemberBytes is what members may hold between them, their connections included.
	// They also have the use of any place that no stranger is in.
	MemberBytes int
}

// A stage is how far a stranger has come. A flood is cheapest at one stage, and it is
// the fullest stage that loses a connection, so strangers at the others are left alone.
type stage int32

const (
	silent stage = iota
	// heard has sent something, such as the start of a TLS handshake.
	heard
	// conversing has replied to something that we sent.
	conversing
	member
	gone
)

// Listener is a net.Listener whose connections are each a *Conn.
type Listener struct {
	net.Listener
	limits Limits
	// commons is the reading that strangers share once their own allowance is spent.
	commons turnstile
	// greetings is passed before a stranger's first bytes are looked at, which begins a handshake.
	greetings turnstile
	// waste is the rate at which connections can pay what they were charged.
	waste           *rate.Limiter
	strangersPaying chan struct{}
	// A flood must not be able to fill the log.
	strangerWarnings, memberWarnings rate.Sometimes
	// writes counts the HTTP requests under way that are not reads.
	writes atomic.Int32
	// waiters counts the tasks that members wait for, and those up to maxWaiters each enlarge their budget.
	waiters atomic.Int32

	mu sync.Mutex
	// strangers has a list of *Conn for each stage, in order of reaching it.
	strangers     [member]list.List
	strangerBytes int
	holders       map[string]*holder
	memberBytes   int
	// members counts their connections. The waiters' room never takes that past maxMembers.
	members, maxMembers, maxWaiters int
	// spareBytes is the part of that which is held by connections that have no work at all.
	spareBytes int
	// chores has each name's turnstile. It outlives the holders, so that a client can't get a
	// fresh one by reconnecting.
	chores *simplelru.LRU[string, turnstile]
}

// A holder is the members that were admitted under one name.
type holder struct {
	name string
	// conns has each *Conn, the least recently used first.
	conns list.List
	// idleBytes is the part of bytes that is not for work, and spareBytes its part of the gate's.
	bytes, idleBytes, spareBytes int
	chores                       turnstile
	// paying is filled by the one of its connections whose turn it is to Pay.
	paying chan struct{}
}

// Guard puts a gate in front of a listener.
func Guard(listener net.Listener, limits Limits) *Listener {
	chores, _ := simplelru.NewLRU[string, turnstile](rememberedHolders, nil) // It fails only for a size of 0.
	greetings := newTurnstile(rate.Inf, 1)
	greetings.urgent = true
	return &Listener{
		Listener: listener, limits: limits, holders: map[string]*holder{},
		chores: chores, waste: rate.NewLimiter(rate.Limit(WastePerSecond()), int(WastePerSecond())),
		strangersPaying: make(chan struct{}, 1), greetings: greetings, commons: newTurnstile(commonBytesPerSecond, commonBytesPerSecond),
		strangerWarnings: rate.Sometimes{Interval: time.Minute}, memberWarnings: rate.Sometimes{Interval: time.Minute},
	}
}

// Accept returns the next connection, once there is room for another stranger.
func (l *Listener) Accept() (net.Conn, error) {
	raw, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	for {
		l.mu.Lock()
		evicted, wait := l.makeRoom()
		if wait <= 0 {
			conn := l.enter(raw)
			l.mu.Unlock()
			l.hangUp(evicted)
			return conn, nil
		}
		l.mu.Unlock()
		// Room may come sooner, when a stranger is admitted or leaves.
		time.Sleep(min(wait, l.limits.Grace/32))
	}
}

// makeRoom evicts the oldest stranger of the fullest stage, if the port is full, or
// says how long that one is still safe.
func (l *Listener) makeRoom() (evicted []*Conn, wait time.Duration) {
	if l.strangerCount() < l.limits.Strangers {
		return nil, 0
	}
	floodSigns.Add(1)
	fullest := &l.strangers[silent]
	for i := range l.strangers {
		if l.strangers[i].Len() > fullest.Len() {
			fullest = &l.strangers[i]
		}
	}
	oldest := fullest.Front().Value.(*Conn)
	if wait := l.limits.Grace - time.Since(oldest.arrived); wait > 0 {
		return nil, wait
	}
	l.remove(oldest)
	return []*Conn{oldest}, 0
}

func (l *Listener) strangerCount() (count int) {
	for i := range l.strangers {
		count += l.strangers[i].Len()
	}
	return count
}

// memberRoom is what members may still take. An HTTP/1.1 client opens thousands of
// connections during one election, and should not be turned away to keep empty places
// for a flood. If one comes, the port as a whole holds no more than it would have.
func (l *Listener) memberRoom() int {
	own := l.limits.MemberBytes + (l.limits.Strangers-l.strangerCount())*connBytes - l.memberBytes
	return max(own, min(own+l.lent(), (l.maxMembers-l.members)*placeBytes))
}

// shed evicts until both budgets of bytes are kept.
func (l *Listener) shed() (evicted []*Conn) {
	for l.strangerBytes > l.limits.StrangerBytes {
		evicted = append(evicted, l.costliestStranger())
		l.remove(evicted[len(evicted)-1])
	}
	for l.memberRoom() < 0 {
		evicted = append(evicted, l.memberToEvict())
		l.remove(evicted[len(evicted)-1])
	}
	return evicted
}

// costliestStranger weighs bytes by age. By bytes alone, a flood of many light
// connections would have every honest newcomer evicted, and by age alone a flood of a
// few heavy ones would.
func (l *Listener) costliestStranger() (costliest *Conn) {
	now, most := time.Now(), int64(0)
	for i := range l.strangers {
		for place := l.strangers[i].Front(); place != nil; place = place.Next() {
			conn := place.Value.(*Conn)
			if cost := int64(conn.bytes()) * (1 + now.Sub(conn.arrived).Milliseconds()); cost > most {
				costliest, most = conn, cost
			}
		}
	}
	return costliest
}

// memberToEvict takes from the holder with most to spare, unless one has far more than the half at which it is Crowded.
func (l *Listener) memberToEvict() *Conn {
	var heaviest, idlest *holder
	for _, h := range l.holders {
		if heaviest == nil || h.bytes > heaviest.bytes {
			heaviest = h
		}
		if idlest == nil || h.spareBytes > idlest.spareBytes {
			idlest = h
		}
	}
	loser := idlest
	if idlest.spareBytes == 0 || heaviest.bytes > (l.limits.MemberBytes+l.lent())*3/4 {
		loser = heaviest
	}
	place := loser.conns.Front()
	for loser.spareBytes > 0 && place.Value.(*Conn).spare == 0 {
		place = place.Next()
	}
	return place.Value.(*Conn)
}

const expelInterval = 250 * time.Millisecond

// Expel closes the members whose names have ended, until ctx does. Whoever comes back is
// a stranger. Each is closed a round after it was found, so that an admin who revokes
// their own token hears the answer.
func (l *Listener) Expel(ctx context.Context, ended func(name string) bool) {
	var names []string
	for sleep.For(ctx, expelInterval) {
		var expelled []*Conn
		l.mu.Lock()
		for _, name := range names {
			for l.holders[name] != nil {
				expelled = append(expelled, l.holders[name].conns.Front().Value.(*Conn))
				l.remove(expelled[len(expelled)-1])
			}
		}
		names = slices.Collect(maps.Keys(l.holders))
		l.mu.Unlock()
		for _, conn := range expelled {
			conn.Conn.Close()
		}
		names = slices.DeleteFunc(names, func(name string) bool { return !ended(name) })
	}
}

var evictedStrangers, evictedMembers, floodSigns atomic.Uint64

// FloodSigns grows whenever one of this process's ports is full of strangers, or throttles a connection.
func FloodSigns() uint64 { return floodSigns.Load() }

// Evictions counts the connections that all of this process's ports have closed to keep a
// budget.
func Evictions() (strangers, members uint64) { return evictedStrangers.Load(), evictedMembers.Load() }

// hangUp is called without the lock, since closing a socket waits for its readers.
func (l *Listener) hangUp(evicted []*Conn) {
	for _, conn := range evicted {
		if conn.Conn.Close(); conn.holder == nil {
			evictedStrangers.Add(1)
			l.strangerWarnings.Do(func() {
				slog.Warn("a port is full of strangers, so some are being cut off", "port", l.Addr(), "such_as", conn.RemoteAddr())
			})
		} else {
			evictedMembers.Add(1)
			l.memberWarnings.Do(func() {
				slog.Warn("a token holds too much of a port, so it is losing connections", "port", l.Addr(), "token", conn.holder.name)
			})
		}
	}
}
