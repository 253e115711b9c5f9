//go:build !portable

package loop

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// openBell returns an eventfd as both of its ends, which is cheaper to ring than a pipe.
func openBell() (heard, rung *os.File, err error) {
	fd, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	if err != nil {
		return nil, nil, os.NewSyscallError("eventfd", err)
	}
	bell := os.NewFile(uintptr(fd), "bell")
	return bell, bell, nil
}

func poll(polled []unix.PollFd, patience time.Duration) error {
	_, err := unix.Ppoll(polled, new(unix.NsecToTimespec(int64(patience))), nil)
	return err
}
