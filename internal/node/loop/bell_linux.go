//go:build !portable

package loop

import (
	"os"
	"time"

	"golang.org/x/sys/unix"

	"larchfield.example/unidose/internal/sys/sleep"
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

func awaitRing(heard *os.File) error {
	for {
		if errno := sleep.UntilCounted(heard.Fd()); errno == 0 {
			return nil
		} else if errno != unix.EINTR {
			return os.NewSyscallError("read", errno)
		}
	}
}

func poll(polled []unix.PollFd, patience time.Duration) error {
	_, err := unix.Ppoll(polled, new(unix.NsecToTimespec(int64(patience))), nil)
	return err
}
