package connector

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// hasHungUp asks the kernel whether the server has closed or reset a socket. After a pause of
// this process, a call can reach a socket before the goroutine that reads it has run.
func hasHungUp(socket net.Conn) (hungUp bool) {
	system, is := beneathTLS(socket).(syscall.Conn)
	if !is {
		return false
	}
	raw, err := system.SyscallConn()
	if err == nil {
		err = raw.Control(func(fd uintptr) {
			polled := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}
			_, err := unix.Poll(polled, 0)
			hungUp = err == nil && polled[0].Revents != 0 // A signal interrupts it only if there is nothing to report.
		})
	}
	return hungUp || err != nil
}
