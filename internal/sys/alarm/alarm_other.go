//go:build !linux || portable

package alarm

// The build tag portable selects this fallback on Linux too. internal/node/loop/bell_other.go says why
// and when to use it, from journal/macos.md.

import (
	"sync"
	"time"
)

// Alarm is a timer that one goroutine waits on and any goroutine may set.
type Alarm struct {
	timer  *time.Timer
	closed chan struct{}
	once   sync.Once
}

// New returns an alarm that is not set.
func New() (*Alarm, error) {
	timer := time.NewTimer(time.Hour)
	timer.Stop()
	return &Alarm{timer: timer, closed: make(chan struct{})}, nil
}

// NewOnThread differs from New only on Linux.
func NewOnThread() (*Alarm, error) { return New() }

// Set makes the alarm ring after d, in place of any earlier setting.
func (a *Alarm) Set(d time.Duration) { a.timer.Reset(d) }

// Wait blocks until the alarm rings. It returns false once the alarm is closed.
func (a *Alarm) Wait() bool {
	select {
	case <-a.timer.C:
		return true
	case <-a.closed:
		return false
	}
}

// Close releases the alarm and its waiter. It may be called more than once.
func (a *Alarm) Close() { a.once.Do(func() { close(a.closed) }) }
