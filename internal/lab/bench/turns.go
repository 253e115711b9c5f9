package bench

import (
	"context"
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"larchfield.example/unidose/internal/sys/sleep"
)

// How a run has the machine for a while.
const (
	alone  = unix.LOCK_EX
	shared = unix.LOCK_SH
)

// turnGap lets a run that is waiting have the next turn.
const turnGap = time.Second

// inTurn does the work once the other runs with the same Turns let it. That is how
// two builds alternate in a row that is too long to repeat from its start.
func (r *run) inTurn(ctx context.Context, how int, work func() error) error {
	if r.Turns == "" {
		return work()
	}
	file, err := os.OpenFile(r.Turns, os.O_CREATE|os.O_RDONLY, 0o600)
	if err != nil {
		return err
	}
	for err = unix.EWOULDBLOCK; err == unix.EWOULDBLOCK && sleep.OrCause(ctx, turnGap/10) == nil; {
		err = unix.Flock(int(file.Fd()), how|unix.LOCK_NB)
	}
	if err == nil {
		err = work()
	}
	return errors.Join(err, file.Close(), sleep.OrCause(ctx, turnGap))
}
