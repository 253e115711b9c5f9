package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/engine/horizon"
	"larchfield.example/unidose/internal/core/wire"
)

// waitNewsGap is how often the operator is told how long the wait still is.
const waitNewsGap = 30 * time.Second

var errFencedAfresh = errors.New("a witness saw the lost history go on after the cell was fenced: stop its old machines, fetch the logs again, and run this again")

// DespiteLostAt is the name in Despite by which LostAt stands, though there is a sign of later work.
const DespiteLostAt = "lost-at"

// lostAtSlack is the error that the horizon allows the lost cell's time.
const lostAtSlack = 5 * time.Second

// checkLostAt refuses a time of loss that the logs or the cell's own disks show to be false. Even whole logs need
// the horizon, since none shows a task that was cancelled, or that failed before it acted.
func (s *search) checkLostAt() error {
	if s.LostAt.IsZero() || slices.Contains(s.Despite, DespiteLostAt) {
		return nil
	}
	last, sign := time.UnixMicro(s.cell.RememberedUS), "the cell's disks show it at work at"
	for label := range s.Logs {
		if us := s.lastCallUS(label); us != 0 {
			if at := time.UnixMicro(us + s.slowUS[label] - s.fastUS[label]); at.After(last) {
				last, sign = at, "the logs have a call of this cell at"
			}
		}
	}
	if last.After(s.LostAt.Add(lostAtSlack)) {
		return fmt.Errorf("--lost-at %s is too early, since %s %s: check its time zone, or leave it out. In a drill, add --despite %s",
			s.LostAt.UTC().Format(time.RFC3339), sign, last.UTC().Format(time.RFC3339), DespiteLostAt)
	}
	return nil
}

func (r Replay) horizon(ctx context.Context) (*wire.Horizon, error) {
	known, err := r.Cells.Tenancies(ctx, r.Cell)
	return known.GetHorizon(), err
}

// awaitHorizon returns once the cell would let its fence be lifted. The logs were held against that mark, unless it is zero.
func (r Replay) awaitHorizon(ctx context.Context, mark uint64, lostAtMS int64) error {
	var told time.Duration
	for {
		h, err := r.horizon(ctx)
		if err != nil || h == nil {
			return err // If the fence has gone, the cell will say so.
		}
		if mark != 0 && h.Mark != mark {
			return errFencedAfresh
		}
		left := horizon.Wait(h, lostAtMS)
		if left == 0 {
			return nil
		}
		if told == 0 || (told-left).Abs() >= waitNewsGap {
			told = left
			r.Say(r.App.Say("waiting %v more, until no {task} of the lost time can pass for a new one; see --lost-at"), horizon.WholeSeconds(left))
		}
		if err := r.Cells.Pause(ctx, min(max(left, 100*time.Millisecond), time.Second)); err != nil {
			return err
		}
	}
}
