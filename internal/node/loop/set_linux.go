//go:build !portable

package loop

import (
	"os"

	"golang.org/x/sys/unix"
)

// A socketSet hides its sockets behind one descriptor, which is ready when any of them is.
type socketSet struct {
	// sockets is nil until the first is added, and epoll is open from then on.
	sockets map[int32]*Socket
	epoll   int
	events  []unix.EpollEvent
}

// maxReady bounds a turn. The kernel puts those that it leaves out first in the next.
const maxReady = 1024

func (set *socketSet) add(s *Socket) (err error) {
	if set.sockets == nil {
		if set.epoll, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
			return os.NewSyscallError("epoll_create1", err)
		}
		set.sockets, set.events = map[int32]*Socket{}, make([]unix.EpollEvent, maxReady)
	}
	if err = set.control(unix.EPOLL_CTL_ADD, s); err == nil {
		set.sockets[int32(s.fd)] = s
	}
	return err
}

func (set *socketSet) control(operation int, s *Socket) error {
	event := unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(s.fd)}
	if s.unsent.Len() > 0 {
		event.Events |= unix.EPOLLOUT
	}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(set.epoll, operation, s.fd, &event))
}

// update follows a change in whether the socket has bytes to send.
func (set *socketSet) update(s *Socket) {
	if err := set.control(unix.EPOLL_CTL_MOD, s); err != nil {
		s.Fail(err)
	}
}

// remove closes the socket's descriptor.
func (set *socketSet) remove(s *Socket) {
	_ = set.control(unix.EPOLL_CTL_DEL, s) // To close it would do, unless a child process has yet to drop its copy.
	delete(set.sockets, int32(s.fd))
	unix.Close(s.fd)
}

func (set *socketSet) appendPolled(polled []unix.PollFd, resting bool) []unix.PollFd {
	if set.sockets == nil || resting {
		return polled
	}
	return append(polled, unix.PollFd{Fd: int32(set.epoll), Events: unix.POLLIN})
}

func (set *socketSet) eachReady(polled []unix.PollFd, rested bool, note func(s *Socket, readable, writable bool)) {
	if stirred := len(polled) > 0 && polled[0].Revents != 0; !stirred && !rested || set.sockets == nil {
		return
	}
	count, _ := unix.EpollWait(set.epoll, set.events, 0) // After an interruption they are still ready.
	for _, event := range set.events[:max(count, 0)] {
		note(set.sockets[event.Fd], event.Events&^unix.EPOLLOUT != 0, event.Events&unix.EPOLLOUT != 0)
	}
}

func (set *socketSet) close() {
	for _, s := range set.sockets {
		unix.Close(s.fd)
	}
	if set.sockets != nil {
		unix.Close(set.epoll)
	}
}
