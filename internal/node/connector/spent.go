package connector

import (
	"bufio"
	"context"
	"io"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"larchfield.example/unidose/internal/core/wire/batch"
	"larchfield.example/unidose/internal/sys/sleep"
)

// A socket that its history has spent is renewed like an idle one. But that ends it from this side, which keeps its
// port in TIME_WAIT for a minute, and a system whose every response spends a socket would use up the ports.
//
// So past a rate of such renewals, a socket's successor is opened before its call is written. The response then
// proves, as a renewal must, that the system has not restarted meanwhile. The old socket can be reset, which holds no port.
// The same goes for a server that is too slow to close its end for a renewal.

const (
	// These rates hold 2,400 and 18,000 ports, of the 28,000 that Linux has for one address.
	usualRenewals, crowdedRenewals = 40, 300
	// crowdedTime is for how long a system is taken to have no room for successors, once one could not be had.
	crowdedTime = 10 * time.Minute
	// Meanwhile a set gives up this share of its sockets.
	roomShare = 8
)

// A portBudget says how many spent sockets a second may be renewed. It is safe for concurrent use.
type portBudget struct {
	usual, crowded *rate.Limiter
	crowdedAt      atomic.Pointer[time.Time]
	// closesLate says that a spent socket's end was not answered in time, and that each successor since has been needed.
	closesLate atomic.Bool
}

func newPortBudget() *portBudget {
	return &portBudget{usual: rate.NewLimiter(usualRenewals, maxDialing), crowded: rate.NewLimiter(crowdedRenewals, crowdedRenewals)}
}

func (b *portBudget) isCrowded() bool {
	at := b.crowdedAt.Load()
	return at != nil && time.Since(*at) < crowdedTime
}

func (b *portBudget) current() *rate.Limiter {
	if b.isCrowded() {
		return b.crowded
	}
	return b.usual
}

func (b *portBudget) allowsRenewal() bool {
	return b.current().Tokens() >= 1 && (b.isCrowded() || !b.closesLate.Load())
}

// openSuccessor returns nil if none is wanted or can be had. It leaves the call time to be written by latest.
//
// A challenge always wants one. A server may close each socket after one response, and that would wear every set before its first call.
func (p *pool) openSuccessor(vote *batch.Vote, socket *idleSocket, latest time.Time) *idleSocket {
	if !vote.Challenge && p.ports.allowsRenewal() {
		return nil
	}
	patience := min(time.Until(latest)/2, p.idleLeft(socket))
	ctx, cancel := context.WithTimeout(p.worn, patience)
	defer cancel()
	opened, err := p.dial(ctx)
	if err != nil { // A server may have no more workers than the set has sockets.
		p.ports.crowdedAt.Store(new(time.Now()))
		return nil
	}
	return p.watchNew(opened)
}

func (p *pool) isUsable(successor *idleSocket) bool {
	return successor != nil && successor.isOpen() && p.idleLeft(successor) > 0
}

// replace disposes of a spent socket, and returns the one that takes its place, if any. successor may be nil.
func (p *pool) replace(spent, successor *idleSocket) *idleSocket {
	p.noteLeaving(spent)
	switch {
	case successor == nil && p.shouldMakeRoom():
		reset(spent.Conn)
		sleep.For(p.worn, crowdedTime) // The empty place then wears the set, and the next one is whole.
		return nil
	case successor == nil:
	case p.isUsable(successor):
		reset(spent.Conn)
		return successor
	default: // The call was slow.
		p.giveUp(successor)
	}
	return p.renewSpent(spent.watch(&p.betweenCalls, discardAll))
}

// shouldMakeRoom reports whether one more place of the set is to stay empty. The
// handshakes of a crowded system would otherwise take turns at its last free worker.
func (p *pool) shouldMakeRoom() bool {
	return p.ports.isCrowded() && p.emptied.Add(1) <= int64(min(p.System.Sockets/roomShare, maxDialing))
}

func (p *pool) renewSpent(spent *idleSocket) *idleSocket {
	defer p.hangUp(spent)
	p.ports.current().Reserve()
	renewed := p.renew(spent, time.Now(), p.prove)
	if renewed == nil && spent.shut && !isClosed(spent.stirred) {
		p.ports.closesLate.Store(true)
	}
	return p.watchNew(renewed)
}

// discardAll reads a spent socket to its end, so that no copy of a response is taken for that.
func discardAll(responses *bufio.Reader) error {
	_, err := io.Copy(io.Discard, responses)
	return err
}

func (x *exchange) dropSuccessor() {
	if x.successor != nil {
		reset(x.successor.Conn)
	}
}

func reset(socket net.Conn) {
	bare := beneathTLS(socket)
	if lingering, is := bare.(interface{ SetLinger(seconds int) error }); is {
		_ = lingering.SetLinger(0) // It fails only for a socket that has ended.
	}
	bare.Close()
}
