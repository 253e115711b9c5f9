package chaos

import (
	"context"
	"errors"
	"fmt"
	"time"

	"larchfield.example/unidose/internal/ops/survey"
)

const (
	// RecoveryLimit tells a deployment that is stuck from one that is slow.
	RecoveryLimit = time.Minute
	// doubtLimit is how long a doubt may outlive a healing, with settle.
	doubtLimit = 5 * time.Second
)

// AwaitServing waits until every cell serves.
func (r *Rig) AwaitServing(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, RecoveryLimit)
	defer cancel()
	return r.Cluster.WaitServing(ctx)
}

// checkRecovery follows a healing, while the load goes on.
func (r *Rig) checkRecovery(ctx context.Context) error {
	if !r.Settle {
		if err := r.AwaitServing(ctx); err != nil {
			return err
		}
		return r.clearDoubts(ctx)
	}
	healedAt := time.Now()
	lasted, err := r.timeDoubts(ctx)
	if err != nil {
		return err
	}
	r.report.DoubtsLasted = append(r.report.DoubtsLasted, lasted.Round(time.Millisecond))
	if lasted > doubtLimit {
		return fmt.Errorf("doubts lasted for %v, and the limit is %v", lasted, doubtLimit)
	}
	err = r.AwaitServing(ctx)
	r.report.Calms = append(r.report.Calms, Span{healedAt.Add(lasted), time.Now()})
	return err
}

// Calms returns those of the report so far.
func (r *Rig) Calms() []Span { return r.report.Calms }

// timeDoubts returns how long from now it is until the cells say for good that
// they have no doubts. A cell that can't answer has not said so. It watches for
// the whole limit, since a lost reply becomes a doubt only later.
func (r *Rig) timeDoubts(ctx context.Context) (lasted time.Duration, err error) {
	healedAt, clear := time.Now(), false
	err = Eventually(ctx, RecoveryLimit, func(ctx context.Context) error {
		doubts, err := r.Client.Doubts(ctx, "")
		if !clear {
			lasted = time.Since(healedAt)
		}
		switch clear = err == nil && len(doubts) == 0; {
		case err != nil:
			return err
		case !clear:
			return fmt.Errorf("%d calls are in doubt, such as %s", len(doubts), doubts[0].Call)
		case time.Since(healedAt) < doubtLimit:
			return errors.New("still watching")
		}
		return nil
	})
	return lasted, err
}

// EndTraffic ends the load, and demands that it leaves nothing behind.
func (r *Rig) EndTraffic(ctx context.Context) error {
	t := r.traffic
	t.end()
	for ended := false; !ended; {
		select {
		case <-t.done:
			ended = true
		case <-time.After(time.Second):
		}
		if !r.Settle {
			if err := r.clearDoubts(ctx); err != nil {
				return err
			}
		}
	}
	if t.err != nil {
		return t.err
	}
	return Eventually(ctx, RecoveryLimit, r.checkIdle)
}

func (r *Rig) checkIdle(ctx context.Context) error {
	reports, err := survey.Ask(ctx, r.Deployment.Dir, r.Cluster.Nodes())
	for _, report := range reports {
		err = errors.Join(err, report.Ready())
		if s := report.Status; s.InFlight > 0 || s.InDoubt > 0 {
			err = errors.Join(err, fmt.Errorf("%s still has %d %ss in flight and %d in doubt", s.Name, s.InFlight, r.Deployment.App.Words.Task, s.InDoubt))
		}
	}
	return err
}
