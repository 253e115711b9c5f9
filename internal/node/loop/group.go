package loop

import (
	"net"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// maxGroupTurnBytes keeps one of a group's sockets from holding up the others for long.
const maxGroupTurnBytes = 256 << 10

// Group is a loop's sockets of which there may be thousands, most of them idle. Where the
// kernel allows, a turn spends no time on those that are not ready. None is closed for being idle.
// Like its sockets, it may be used only in turns. But in the parts of a Spread, different sockets may be read and written at once.
type Group struct {
	poller *poller
	set    socketSet
	// again has the sockets that are attended in the next turn, ready or not.
	again   []*Socket
	listing sync.Mutex
	// restUntil is zero unless the group is resting.
	restUntil time.Time
}

// Group returns the loop's one group.
func (l *Loop) Group() *Group { return &l.poller.group }

// Adopt is like the loop's own.
func (g *Group) Adopt(conn *net.TCPConn, read func()) (*Socket, error) {
	fd, err := takeOver(conn)
	if err != nil {
		return nil, err
	}
	s := &Socket{fd: fd, poller: g.poller, group: g, read: read}
	if err := g.set.add(s); err != nil {
		unix.Close(fd)
		return nil, err
	}
	s.Again() // TLS may have read beyond the end of its handshake.
	return s, nil
}

// RestGroup lets what comes to the group's sockets gather for that long, without waking the loop.
// It may be called only in a turn, and holds only until the next.
func (l *Loop) RestGroup(wait time.Duration) {
	l.poller.group.restUntil = time.Now().Add(wait)
	l.WakeIn(wait)
}

func (g *Group) appendPolled(polled []unix.PollFd) []unix.PollFd {
	return g.set.appendPolled(polled, !g.restUntil.IsZero())
}

// Again has the loop call a group's socket's read in its next turn too, for a reader that has left some work.
func (s *Socket) Again() {
	s.group.listing.Lock()
	s.group.again = append(s.group.again, s)
	s.group.listing.Unlock()
	s.poller.wake()
}

// appendReady adds the sockets that need attention, given what a poll said of those that appendPolled listed.
func (g *Group) appendReady(due []*Socket, polled []unix.PollFd) []*Socket {
	first := len(due)
	note := func(s *Socket, readable, writable bool) {
		if s.closed {
			return
		}
		if !s.due {
			s.due, s.writable, s.allowance, due = true, writable, 0, append(due, s)
		}
		if readable {
			s.allowance = maxGroupTurnBytes
		}
	}
	g.set.eachReady(polled, !g.restUntil.IsZero() && time.Now().After(g.restUntil), note)
	g.restUntil = time.Time{}
	for _, s := range g.again {
		note(s, true, false)
	}
	clear(g.again)
	g.again = g.again[:0]
	for _, s := range due[first:] {
		s.due = false
	}
	return due
}
