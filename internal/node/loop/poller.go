package loop

import (
	"encoding/binary"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// A poller sleeps until a socket is ready or somebody wakes it. Any goroutine may call
// wake. Only Run calls the other methods, and it holds the loop's turn for all but wait.
type poller struct {
	sockets, due []*Socket
	group        Group
	// polled has the bell, the sockets that there were at the last prepare, and from groupAt on the group.
	polled  []unix.PollFd
	groupAt int
	// heard and rung are the ends of the bell that wakes the loop. They are Files because
	// writing to one that has been closed does no harm.
	heard, rung   *os.File
	asleep, woken atomic.Bool
}

func (p *poller) open() (err error) {
	if p.heard, p.rung, err = openBell(); err == nil {
		p.polled, p.groupAt, p.group.poller = []unix.PollFd{{Fd: int32(p.heard.Fd()), Events: unix.POLLIN}}, 1, p
	}
	return err
}

func (p *poller) close() {
	for _, socket := range p.sockets {
		unix.Close(socket.fd)
	}
	p.group.set.close()
	p.rung.Close()
	p.heard.Close()
}

// prepare lists what to wait for.
func (p *poller) prepare() {
	p.polled = appendOpen(p.polled[:1], &p.sockets)
	p.groupAt = len(p.polled)
	p.polled = p.group.appendPolled(p.polled)
}

// appendOpen drops the closed sockets, and lists the others. Only here is the descriptor of a socket that
// is polled closed, so that its number is never another file's meanwhile.
func appendOpen(polled []unix.PollFd, sockets *[]*Socket) []unix.PollFd {
	*sockets = slices.DeleteFunc(*sockets, func(socket *Socket) bool {
		if socket.closed {
			unix.Close(socket.fd)
		}
		return socket.closed
	})
	for _, socket := range *sockets {
		events := int16(unix.POLLIN)
		if socket.unsent.Len() > 0 {
			events |= unix.POLLOUT
		}
		polled = append(polled, unix.PollFd{Fd: int32(socket.fd), Events: events})
	}
	return polled
}

// wait sets asleep and then reads woken, while wake sets woken and then reads asleep. So
// at least one of them sees the other, and no wake-up is lost.
func (p *poller) wait(patience time.Duration) error {
	p.asleep.Store(patience > 0)
	if p.woken.Load() {
		patience = 0
	}
	err := poll(p.polled, patience)
	for err == unix.EINTR {
		err = poll(p.polled, 0)
	}
	p.asleep.Store(false)
	p.woken.Store(false)
	if err == nil && p.polled[0].Revents != 0 {
		var rings [8]byte
		_, err = p.heard.Read(rings[:])
	}
	return os.NewSyscallError("poll", err)
}

var oneRing = binary.NativeEndian.AppendUint64(nil, 1)

func (p *poller) wake() {
	p.woken.Store(true)
	if p.asleep.CompareAndSwap(true, false) {
		_, _ = p.rung.Write(oneRing) // It fails only once the loop has stopped.
	}
}

// ready returns the sockets for which the last wait found something to do.
func (p *poller) ready() []*Socket {
	p.due = p.due[:0]
	now := time.Now()
	for i, polled := range p.polled[1:p.groupAt] {
		if socket := p.sockets[i]; socket.note(polled.Revents, now) {
			p.due = append(p.due, socket)
		}
	}
	p.due = p.group.appendReady(p.due, p.polled[p.groupAt:])
	return p.due
}
