package connector

import (
	"context"
	"errors"
	"net"
	"sync"
	"syscall"
	"time"
)

// An idle socket is renewed within its epoch. To open a new epoch may take a slow cell longer than its
// sockets may be idle, and it would then never make a call.
//
// But no epoch may outlive a restart of its system, since an operator who has restarted one takes the
// calls that its log lacks for void. A process that ends closes its sockets. A machine that is reset
// closes none, and says so only if it is sent something. So a new socket is kept only if, after it was
// opened, the server has answered the end of an old one in the ordinary way.

// A canary may wait for another socket's proof for this share of the time that it may be idle, or of a call's.
const proofWaitShare = 16

// renew returns a socket to take the place of an idle one, or else wears the pool. After a pause of
// this process, the old one's end may not have been noticed yet, so a renewal that is overdue fails.
func (p *pool) renew(old *idleSocket, due time.Time, prove func(context.Context, *idleSocket) bool) (renewed net.Conn) {
	defer func() {
		if renewed == nil {
			p.wear()
		}
	}()
	p.noteLeaving(old)
	overdue := due.Add(p.CallTime / queueShare)
	ctx, cancel := context.WithDeadline(p.worn, overdue)
	defer cancel()
	select {
	case p.renewing <- struct{}{}:
		defer func() { <-p.renewing }()
	case <-ctx.Done():
		return nil
	}
	proved := sync.OnceValue(func() bool {
		inTime := ctx.Err() == nil && !time.Now().After(overdue)
		return inTime && old.isOpen() && !isClosed(p.retired) && prove(ctx, old)
	})
	socket, err := p.dial(withGate(ctx, proved)) // The old socket may hold the only worker that could shake hands.
	if err != nil {
		return nil
	}
	if !proved() {
		socket.Close()
		return nil
	}
	return socket
}

// prove spends an old socket to learn whether the machine that accepted it still runs. That one
// closes its own end in turn, where a machine that has been reset answers with a reset.
func (p *pool) prove(ctx context.Context, old *idleSocket) bool {
	if old.shut = true; closeWrite(old.Conn) != nil {
		return false
	}
	select {
	case <-old.stirred:
		_, broken := errors.AsType[syscall.Errno](old.err)
		return !broken
	case <-ctx.Done():
		return false
	}
}

// proveSparingACanary leaves the old socket untouched if it is needed as a canary. It has another
// socket renewed early, whose proof holds for every socket that was opened before it.
func (p *pool) proveSparingACanary(ctx context.Context, old *idleSocket) bool {
	if !p.keepsCanaries() || old.keepAlive.hasCanary() || !p.sparing.TryLock() {
		return p.prove(ctx, old)
	}
	defer p.sparing.Unlock()
	proved := make(chan bool, 1)
	select {
	case p.proofWanted <- proved:
		return <-proved
	case <-time.After(min(p.safeIdle(old.keepAlive), p.CallTime) / proofWaitShare):
		return !isClosed(old.stirred) && p.prove(ctx, old) // The others are busy.
	}
}

// closeWrite sends no alert over TLS, since a server that closes a socket with bytes unread resets it.
func closeWrite(socket net.Conn) error {
	if halves, is := beneathTLS(socket).(interface{ CloseWrite() error }); is {
		return halves.CloseWrite()
	}
	return errors.ErrUnsupported
}

func beneathTLS(socket net.Conn) net.Conn {
	if secured, is := socket.(interface{ NetConn() net.Conn }); is {
		return secured.NetConn()
	}
	return socket
}
