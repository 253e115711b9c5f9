package connector

import (
	"bufio"
	"net"
	"time"
)

// lastWordsTime is how long a socket that stirred while idle is read before it is closed.
const lastWordsTime = 200 * time.Millisecond

// An idleSocket is one that waits for a call, and is being read meanwhile.
type idleSocket struct {
	net.Conn
	responses *bufio.Reader
	// previous is the last call that it took, if any.
	previous  string
	keepAlive *keepAlive
	since     time.Time
	// stirred is closed when that read returns, with err.
	stirred chan struct{}
	err     error
	// spent says that it has been shut for writing.
	spent bool
}

func (s *idleSocket) isOpen() bool { return !isClosed(s.stirred) && !hasHungUp(s.Conn) }

// next waits for a call. If the socket will get none, it disposes of the socket, and returns
// the one that has renewed it, if any.
//
// A socket that has been idle for too long and can't be renewed wears the pool. Unless it is spent, it
// stays until the pool is retired, for the calls that were given to the pool before its owner heard.
func (p *pool) next(socket *idleSocket) (_ *exchange, renewed net.Conn) {
	stale := time.NewTimer(p.safeIdle(socket.keepAlive))
	defer stale.Stop()
	for waiting := true; waiting && renewed == nil && !socket.spent; {
		select {
		case call, open := <-p.queue:
			if !open {
				waiting = false
			} else if taken := p.take(call, socket); taken != nil {
				return taken, nil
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
			p.hangUp(socket)
			return nil, nil
		}
	}
	p.giveUp(socket)
	return nil, renewed
}

// giveUp closes a socket, or leaves it open as a canary.
func (p *pool) giveUp(socket *idleSocket) {
	if socket.spent || !p.keepsCanaries() || !socket.keepAlive.adopt(socket.since) {
		p.hangUp(socket)
		return
	}
	if isClosed(socket.stirred) { // A canary may outlive the pool, so it could deliver nothing.
		socket.keepAlive.ended(socket.since)
		p.hangUp(socket)
		return
	}
	_ = socket.SetReadDeadline(socket.since.Add(maxKeepAlive)) // It fails only for a socket that has ended.
	go func() {
		<-socket.stirred
		socket.keepAlive.ended(socket.since)
		socket.Close()
	}()
}

// hangUp closes an idle socket. What stirred it may be another reply to its previous call, and
// the only sign of a second performance. Anything else, such as a 408, is a plain end.
func (p *pool) hangUp(socket *idleSocket) {
	defer socket.Close()
	if !isClosed(socket.stirred) || socket.err != nil || socket.previous == "" {
		return
	}
	_ = socket.SetReadDeadline(time.Now().Add(lastWordsTime)) // It fails only for a socket that has ended.
	for {
		if response, body, err := readResponse(socket.responses); err != nil || !p.passOn(response, body, socket.previous) {
			return
		}
	}
}

func isClosed(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}
