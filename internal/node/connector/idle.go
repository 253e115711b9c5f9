package connector

import (
	"context"
	"net"
	"time"

	"larchfield.example/unidose/internal/core/wire"
)

// next waits for a call. If the socket will get none, it disposes of the socket, and returns
// the one that has renewed it, if any.
//
// A socket that has been idle for too long and can't be renewed wears the pool. It stays until
// the pool is retired, for the calls that were given to the pool before its owner heard.
func (p *pool) next(socket net.Conn, stirred <-chan struct{}, keepAlive *keepAlive) (vote *wire.Vote, renewed net.Conn) {
	idleSince, stale := time.Now(), time.NewTimer(p.safeIdle(keepAlive))
	defer stale.Stop()
	for waiting := true; waiting; {
		select {
		case call, open := <-p.queue:
			if waiting = open; open && p.mayTake(call, stirred) {
				return call.vote, nil
			}
		case <-p.closed.Done():
			waiting = false
		case <-stale.C:
			due := idleSince.Add(p.safeIdle(keepAlive))
			if left := time.Until(due); left > 0 {
				stale.Reset(left + time.Millisecond)
			} else if renewed = p.renew(due, stirred); renewed != nil {
				waiting = false
			} else {
				p.wear()
			}
		case <-stirred:
			keepAlive.ended(idleSince)
			socket.Close()
			return nil, nil
		}
	}
	if !p.keepsCanaries() || !keepAlive.adopt(idleSince) {
		socket.Close()
		return nil, renewed
	}
	_ = socket.SetReadDeadline(idleSince.Add(maxKeepAlive)) // It fails only for a socket that has ended.
	go func() {
		<-stirred
		keepAlive.ended(idleSince)
		socket.Close()
	}()
	return nil, renewed
}

// renew opens a socket to take the place of an idle one, within the epoch. To open a new epoch
// may take a slow cell longer than its sockets may be idle, and it would then never make a call.
//
// It returns nil unless the old socket is still open afterwards, since the system may otherwise
// have restarted in between. After a pause of this process, the old one's end may not have been
// noticed yet, so a renewal that is overdue fails too.
func (p *pool) renew(due time.Time, stirred <-chan struct{}) net.Conn {
	overdue := due.Add(p.CallTime / queueShare)
	ctx, cancel := context.WithDeadline(p.worn, overdue)
	defer cancel()
	select {
	case p.renewing <- struct{}{}:
		defer func() { <-p.renewing }()
	case <-ctx.Done():
		return nil
	}
	socket, err := p.dial(ctx)
	if err != nil {
		return nil
	}
	if isClosed(stirred) || isClosed(p.retired) || ctx.Err() != nil || time.Now().After(overdue) {
		socket.Close()
		return nil
	}
	return socket
}

func isClosed(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}
