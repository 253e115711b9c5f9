package loop

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A socket with more than maxUnsentBytes queued fails, since its other end has stopped
	// reading.
	maxUnsentBytes = 64 << 20
	// maxTurnBytes keeps one socket from taking the whole of a turn.
	maxTurnBytes = 1 << 20
)

// ErrDrained means that there is nothing more to read in this turn. It is a
// temporary net.Error, so TLS keeps half a record and lets the read be tried again.
var ErrDrained error = unix.EAGAIN

var errOverflow = errors.New("the other end has stopped reading")

// Socket is a connection that belongs to a loop, and may be used only in its turns.
// It never waits. After an error it sends nothing more, so what arrives is always
// a prefix of what was written.
type Socket struct {
	fd     int
	poller *poller
	read   func()
	idle   time.Duration
	// group is nil unless it is in one, and due says that the group has listed it for this turn.
	group *Group
	due   bool

	heardAt time.Time
	// allowance is how much more may be read in this turn.
	allowance int
	writable  bool
	unsent    bytes.Buffer
	err       error
	closed    bool
}

// Adopt takes a connection over from Go's own poller, and must be called in a turn.
// The loop calls read whenever Read has bytes or an error to give, until Close. To
// hear nothing for longer than idle is an error.
func (l *Loop) Adopt(conn *net.TCPConn, idle time.Duration, read func()) (*Socket, error) {
	fd, err := takeOver(conn)
	if err != nil {
		return nil, err
	}
	s := &Socket{fd: fd, poller: &l.poller, read: read, idle: idle, heardAt: time.Now()}
	l.poller.sockets = append(l.poller.sockets, s)
	l.poller.wake()
	return s, nil
}

// takeOver closes the connection, and returns another descriptor for it.
func takeOver(conn *net.TCPConn) (fd int, err error) {
	defer conn.Close()
	raw, err := conn.SyscallConn()
	if err != nil {
		return 0, err
	}
	closed := raw.Control(func(own uintptr) { fd, err = unix.FcntlInt(own, unix.F_DUPFD_CLOEXEC, 0) })
	return fd, errors.Join(closed, err)
}

// note takes what a poll said, and reports whether the socket needs attention.
func (s *Socket) note(events int16, now time.Time) bool {
	s.writable, s.allowance = events&unix.POLLOUT != 0, 0
	if events&^unix.POLLOUT != 0 {
		s.heardAt, s.allowance = now, maxTurnBytes
	} else if now.Sub(s.heardAt) > s.idle {
		s.Fail(os.ErrDeadlineExceeded)
	}
	return events != 0 || s.err != nil
}

func (s *Socket) attend() {
	if s.writable && !s.closed {
		if s.unsent.Next(s.send(s.unsent.Bytes())); s.unsent.Len() == 0 {
			s.unsent = bytes.Buffer{} // It may have grown large.
			s.noteUnsent()
		}
	}
	if !s.closed && (s.allowance > 0 || s.err != nil) {
		s.read()
	}
}

// Read returns ErrDrained in place of waiting.
func (s *Socket) Read(p []byte) (int, error) {
	if s.err != nil {
		return 0, s.err
	}
	if s.allowance <= 0 {
		return 0, ErrDrained
	}
	n, err := unix.Read(s.fd, p)
	if s.allowance -= n; n < len(p) {
		s.allowance = 0 // The socket is empty, which saves asking again.
	}
	switch {
	case n > 0:
		return n, nil
	case passing(err):
		return 0, ErrDrained
	case err == nil:
		err = io.EOF
	}
	s.Fail(err)
	return 0, err
}

// Write sends at once what the socket will take, and the rest in later turns.
func (s *Socket) Write(p []byte) (int, error) {
	rest, behind := p, s.unsent.Len() > 0
	if !behind {
		rest = p[s.send(p):]
	}
	if s.unsent.Len()+len(rest) > maxUnsentBytes {
		s.Fail(errOverflow)
	}
	if s.err != nil {
		return 0, s.err
	}
	if s.unsent.Write(rest); !behind && len(rest) > 0 {
		s.noteUnsent()
		s.poller.wake() // It has a new thing to wait for.
	}
	return len(p), nil
}

// noteUnsent follows a change in whether any bytes are unsent.
func (s *Socket) noteUnsent() {
	if s.group != nil {
		s.group.set.update(s)
	}
}

func (s *Socket) send(p []byte) (sent int) {
	if s.err != nil {
		return 0
	}
	n, err := unix.Write(s.fd, p)
	if err != nil && !passing(err) {
		s.Fail(err)
	}
	return max(n, 0)
}

func passing(err error) bool { return err == unix.EAGAIN || err == unix.EINTR }

// Fail gives the socket an error, with which the loop calls read in its next turn.
func (s *Socket) Fail(err error) {
	if s.err != nil {
		return
	}
	if s.err = err; s.group != nil {
		s.Again()
	}
}

// Close drops what is unsent, and may be called more than once.
func (s *Socket) Close() {
	if s.group != nil && !s.closed {
		s.group.set.remove(s)
	}
	s.err, s.closed = cmp.Or(s.err, net.ErrClosed), true
}
