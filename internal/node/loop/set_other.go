//go:build !linux || portable

package loop

import "golang.org/x/sys/unix"

// A socketSet has each of its sockets polled in every turn, and never rests.
type socketSet struct{ sockets []*Socket }

func (set *socketSet) add(s *Socket) error {
	set.sockets = append(set.sockets, s)
	return nil
}

// update and remove leave all to the next appendPolled.
func (set *socketSet) update(*Socket)   {}
func (set *socketSet) remove(s *Socket) { s.poller.wake() }

func (set *socketSet) appendPolled(polled []unix.PollFd, _ bool) []unix.PollFd {
	return appendOpen(polled, &set.sockets)
}

func (set *socketSet) eachReady(polled []unix.PollFd, _ bool, note func(s *Socket, readable, writable bool)) {
	for i, said := range polled {
		if said.Revents != 0 {
			note(set.sockets[i], said.Revents&^unix.POLLOUT != 0, said.Revents&unix.POLLOUT != 0)
		}
	}
}

func (set *socketSet) close() {
	for _, s := range set.sockets {
		unix.Close(s.fd)
	}
}
