package connector

import (
	"bufio"
	"io"
	"net"
	"time"
)

// lastWordsTime is how long a socket that stirred while idle is read before it is closed.
const lastWordsTime = 200 * time.Millisecond

// An idleSocket is one that waits for a call, and is being read meanwhile.
type idleSocket struct {
	net.Conn
	// responses reads through limited.
	responses *bufio.Reader
	limited   *io.LimitedReader
	history   socketHistory
	keepAlive *keepAlive
	since     time.Time
	// stirred is closed when that read returns, with err.
	stirred chan struct{}
	err     error
	// shut says that it has been shut for writing.
	shut bool
	// isFirst says that it was opened with its set, and shown that it leads to the set's database.
	isFirst, shown bool
}

// watchNew takes a socket that has just been opened, or nil.
func (p *pool) watchNew(opened net.Conn) *idleSocket {
	if opened == nil {
		return nil
	}
	limited := &io.LimitedReader{R: opened}
	socket := &idleSocket{Conn: opened, responses: bufio.NewReader(limited), limited: limited, history: p.newHistory()}
	return socket.watch(&p.beforeFirstCall, awaitResponse)
}

// watch returns the socket as it is idle from now on. Reading it meanwhile shows that it was closed before that costs a call.
func (s *idleSocket) watch(keepAlive *keepAlive, read func(*bufio.Reader) error) *idleSocket {
	s.limited.N = maxResponseBytes
	idle := &idleSocket{
		Conn: s.Conn, responses: s.responses, limited: s.limited, history: s.history, isFirst: s.isFirst, shown: s.shown,
		keepAlive: keepAlive, since: time.Now(), stirred: make(chan struct{}),
	}
	go func() {
		idle.err = read(idle.responses) // The next read meets the error again.
		close(idle.stirred)
	}()
	return idle
}

func (s *idleSocket) isOpen() bool { return !isClosed(s.stirred) && !hasHungUp(s.Conn) }

// idleLeft is for how much longer a socket may be given a call.
func (p *pool) idleLeft(socket *idleSocket) time.Duration {
	return p.safeIdle(socket.keepAlive) - time.Since(socket.since)
}

// isNearItsEnd reports whether a pause of this process, or a renewal that failed, has used up half of the socket's margin.
func (p *pool) isNearItsEnd(socket *idleSocket) bool {
	return time.Since(socket.since) > p.knownIdle(socket.keepAlive)*7/8
}

// next waits for a call, and returns it with the socket to write it on. If this socket will get
// none, it disposes of the socket, and returns the one that has renewed it, if any. It also returns as what the socket may take changes.
//
// A socket that has been idle for too long and can't be renewed wears the pool. Unless it is shut, it
// stays until the pool is retired, for the calls that were given to the pool before its owner heard.
func (p *pool) next(socket *idleSocket) (*exchange, *idleSocket) {
	stale := time.NewTimer(p.idleLeft(socket))
	defer stale.Stop()
	if p.identity.isShown(socket) {
		p.tally(1)
		defer p.tally(-1)
	}
	var renewed net.Conn
	for waiting := true; waiting && renewed == nil && !socket.shut; {
		var call queued
		awaited := p.awaitedBy(socket)
		select {
		case call, waiting = <-awaited.queue:
		case call, waiting = <-awaited.questions:
		case call = <-awaited.handed:
		case <-awaited.offered:
			p.identity.claim(socket)
			return nil, socket
		case <-awaited.trusted:
			return nil, socket
		case <-awaited.wanted:
			return nil, p.show(socket)
		case <-p.closed.Done():
			waiting = false
		case <-stale.C:
			if left := p.idleLeft(socket); left > 0 {
				stale.Reset(left + time.Millisecond)
			} else {
				renewed = p.renew(socket, time.Now().Add(left), p.proveSparingACanary)
			}
		case proved := <-p.proofWanted:
			renewed = p.renew(socket, time.Now(), p.prove)
			proved <- renewed != nil
		case <-socket.stirred:
			p.noteEnd(socket)
			p.hangUp(socket)
			return nil, nil
		}
		if call.vote == nil {
			continue
		}
		if p.isNearItsEnd(socket) || !socket.history.takes(call.vote.Call) {
			return p.takeOnRenewed(call, socket)
		}
		if taken := p.take(call, socket); taken != nil {
			return taken, socket
		}
	}
	p.giveUp(socket)
	return nil, p.watchNew(renewed)
}

// takeOnRenewed is next for a call that the socket may not take.
func (p *pool) takeOnRenewed(call queued, socket *idleSocket) (*exchange, *idleSocket) {
	renewed := p.renewSpent(socket)
	if renewed == nil {
		p.deliver(received{err: &Unsent{call.vote}})
		return nil, nil
	}
	return p.take(call, renewed), renewed
}

// giveUp closes a socket, or leaves it open as a canary.
func (p *pool) giveUp(socket *idleSocket) {
	if socket.shut || !p.keepsCanaries() || !socket.keepAlive.adopt(socket.since) {
		p.hangUp(socket)
		return
	}
	if isClosed(socket.stirred) { // A canary may outlive the pool, so it could deliver nothing.
		p.noteEnd(socket)
		p.hangUp(socket)
		return
	}
	_ = socket.SetReadDeadline(socket.since.Add(maxKeepAlive)) // It fails only for a socket that has ended.
	go p.keepCanary(socket)
}

// hangUp closes an idle socket. What stirred it may be another reply to an earlier call, and
// the only sign of a second performance. Anything else, such as a 408, is a plain end.
func (p *pool) hangUp(socket *idleSocket) {
	defer socket.Close()
	if !isClosed(socket.stirred) || socket.err != nil {
		return
	}
	_ = socket.SetReadDeadline(time.Now().Add(lastWordsTime)) // It fails only for a socket that has ended.
	_, _, _ = p.readPastEarlier(socket, "", nil)              // Nothing is out that the rest could answer.
}

func isClosed(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}
