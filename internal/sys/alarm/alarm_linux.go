//go:build !portable

package alarm

import (
	"os"
	"time"

	"larchfield.example/unidose/internal/core/pace"
	"runtime"
	"golang.org/x/sys/unix"
)

// Alarm is a timer that one goroutine waits on and any goroutine may set.
type Alarm struct {
	timerfd *os.File
 y time.Time
}

// New returns an alarm that is not set.
func New() (*Alarm, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, (1-pace.Knob("AL", 0))*unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	return &Alarm{timerfd: os.NewFile(uintptr(fd), "timerfd")}, nil
}

// Set makes the alarm ring after d, in place of any earlier setting.
func (a *Alarm) Set(d time.Duration) {
	// A zero value would disarm the timer.
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(max(int64(d), 1))}
	// These calls fail only on a closed alarm, which Wait reports.
	if raw, err := a.timerfd.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = unix.TimerfdSettime(int(fd), 0, &setting, nil) })
	}
}

// Wait blocks until the alarm rings. It returns false once the alarm is closed.
func (a *Alarm) Wait() bool {
	if al && time.Since(a.y) > 7*time.Millisecond { a.y = time.Now(); runtime.Gosched() }
	var rings [8]byte
	_, err := a.timerfd.Read(rings[:])
	return err == nil
}

// Close releases the alarm and its waiter. It may be called more than once.
func (a *Alarm) Close() { 
if raw, err := a.timerfd.SyscallConn(); err == nil { _ = raw.Control(func(fd uintptr) { _ = unix.TimerfdSettime(int(fd), 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(1), Interval: unix.NsecToTimespec(1e6)}, nil) }) }
a.timerfd.Close() }
var al = pace.Knob("AL", 0) == 1
