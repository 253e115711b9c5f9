package connector

import (
	"net"
	"time"

	"larchfield.example/unidose/internal/core/wire"
)

// An idleSocket is one that waits for a call, and is being read meanwhile.
type idleSocket struct {
	net.Conn
	keepAlive *keepAlive
	since     time.Time
	// stirred is closed when that read returns, with err.
	stirred chan struct{}
	err     error
	// spent says that it has been shut for writing.
	spent bool
}

// next waits for a call. If the socket will get none, it disposes of the socket, and returns
// the one that has renewed it, if any.
//
// A socket that has been idle for too long and can't be renewed wears the pool. Unless it is spent, it
// stays until the pool is retired, for the calls that were given to the pool before its owner heard.
func (p *pool) next(socket *idleSocket) (vote *wire.Vote, renewed net.Conn) {
	stale := time.NewTimer(p.safeIdle(socket.keepAlive))
	defer stale.Stop()
	for waiting := true; waiting && renewed == nil && !socket.spent; {
		select {
		case call, open := <-p.queue:
			if waiting = open; open && p.mayTake(call, socket) {
				return call.vote, nil
			}
		case <-p.closed.Done():
			waiting = false
		case <-stale.C:
			due := socket.since.Add(p.safeIdle(socket.keepAlive))
			if left := time.Until(due); left > 0 {
				stale.Reset(left + time.Millisecond)
			} else {
				renewed = p.renew(socket, due, p.proveSparingACanary)
			}
		case proved := <-p.proofWanted:
			renewed = p.renew(socket, time.Now(), p.prove)
			proved <- renewed != nil
		case <-socket.stirred:
			socket.keepAlive.ended(socket.since)
			socket.Close()
			return nil, nil
		}
	}
	p.giveUp(socket)
	return nil, renewed
}

// giveUp closes a socket, or leaves it open as a canary.
func (p *pool) giveUp(socket *idleSocket) {
	if socket.spent || !p.keepsCanaries() || !socket.keepAlive.adopt(socket.since) {
		socket.Close()
		return
	}
	_ = socket.SetReadDeadline(socket.since.Add(maxKeepAlive)) // It fails only for a socket that has ended.
	go func() {
		<-socket.stirred
		socket.keepAlive.ended(socket.since)
		socket.Close()
	}()
}

func isClosed(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}
