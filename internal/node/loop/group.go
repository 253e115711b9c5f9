package loop

import (
	"net"

	"golang.org/x/sys/unix"
)

// maxGroupTurnBytes keeps one of a group's sockets from holding up the others for long.
const maxGroupTurnBytes = 256 << 10

// Group is a loop's sockets of which there may be thousands, most of them idle. Where the
// kernel allows, a turn spends no time on those that are not ready. None is closed for being idle.
// Like its sockets, it may be used only in turns.
type Group struct {
	poller *poller
	set    socketSet
	// again has the sockets that are attended in the next turn, ready or not.
	again []*Socket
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

// Again has the loop call a group's socket's read in its next turn too, for a reader that has left some work.
func (s *Socket) Again() {
	s.group.again = append(s.group.again, s)
	s.poller.wake()
}

// appendReady adds the sockets that need attention, given what a poll said of those that appendPolled listed.
func (g *Group) appendReady(due []*Socket, polled []unix.PollFd) []*Socket {
	first := len(due)
	note := func(s *Socket, readable, writable bool) {
		if s.due || s.closed {
			return
		}
		if s.due, s.writable, s.allowance, due = true, writable, 0, append(due, s); readable {
			s.allowance = maxGroupTurnBytes
		}
	}
	g.set.eachReady(polled, note)
	for _, s := range g.again {
		note(s, false, false)
	}
	clear(g.again)
	g.again = g.again[:0]
	for _, s := range due[first:] {
		s.due = false
	}
	return due
}
