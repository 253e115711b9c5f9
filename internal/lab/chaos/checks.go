package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"larchfield.example/unidose/internal/lab/audit"
	"larchfield.example/unidose/internal/lab/history"
	"larchfield.example/unidose/internal/lab/load"
	"larchfield.example/unidose/internal/ops/survey"
)

const (
	// recoveryLimit tells a deployment that is stuck from one that is slow.
	recoveryLimit = time.Minute
	// doubtLimit is how long a doubt may outlive a healing, with settle.
	doubtLimit = 5 * time.Second

	readBackOrders = 5000
	readBackGapMS  = 0.2
)

func (r *rig) awaitServing(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryLimit)
	defer cancel()
	return r.cluster.WaitServing(ctx)
}

// checkRecovery follows a healing, while the load goes on.
func (r *rig) checkRecovery(ctx context.Context) error {
	if !r.Settle {
		if err := r.awaitServing(ctx); err != nil {
			return err
		}
		return r.clearDoubts(ctx)
	}
	lasted, err := r.timeDoubts(ctx)
	if err != nil {
		return err
	}
	r.report.DoubtsLasted = append(r.report.DoubtsLasted, lasted.Round(time.Millisecond))
	if lasted > doubtLimit {
		return fmt.Errorf("doubts lasted for %v, and the limit is %v", lasted, doubtLimit)
	}
	return r.awaitServing(ctx)
}

// timeDoubts returns how long from now it is until the cells say for good that
// they have no doubts. A cell that can't answer has not said so. It watches for
// the whole limit, since a lost reply becomes a doubt only later.
func (r *rig) timeDoubts(ctx context.Context) (lasted time.Duration, err error) {
	healedAt, clear := time.Now(), false
	err = eventually(ctx, recoveryLimit, func(ctx context.Context) error {
		doubts, err := r.client.Doubts(ctx, "")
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

// checkOrdersEnd ends the load, and demands that it leaves nothing behind.
func (r *rig) checkOrdersEnd(ctx context.Context, t *traffic) error {
	_ = t.input.Close() // It may have exited.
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
	return eventually(ctx, recoveryLimit, r.checkIdle)
}

func (r *rig) checkIdle(ctx context.Context) error {
	reports, err := survey.Ask(ctx, r.deployment.Dir, r.cluster.Nodes())
	for _, report := range reports {
		err = errors.Join(err, report.Ready())
		if s := report.Status; s.InFlight > 0 || s.InDoubt > 0 {
			err = errors.Join(err, fmt.Errorf("%s still has %d orders in flight and %d in doubt", s.Name, s.InFlight, s.InDoubt))
		}
	}
	return err
}

// readBack demands the records of a sample of acknowledged orders. The audit
// then holds them against what was acknowledged.
func (r *rig) readBack(ctx context.Context) error {
	attempts, err := history.Read[history.Attempt](r.histories[0])
	if err != nil {
		return err
	}
	sample := answered(attempts, "order")
	if len(sample) == 0 {
		return errors.New("no order was acknowledged")
	}
	rand.New(rand.NewPCG(r.Seed, 0)).Shuffle(len(sample), func(i, j int) { sample[i], sample[j] = sample[j], sample[i] })
	var reads []load.Event
	for i, order := range sample[:min(len(sample), readBackOrders)] {
		reads = append(reads, load.Event{AtMS: float64(i) * readBackGapMS, Hospital: order.Hospital, ReadOrder: order.OrderID})
	}

	player := load.Player{Client: r.client, History: r.newHistory("read-back.jsonl"), Patience: orderPatience}
	if _, err := player.Play(ctx, slices.Values(reads)); err != nil {
		return err
	}
	attempts, err = history.Read[history.Attempt](player.History)
	if r.report.ReadBack = len(answered(attempts, "get")); err == nil && r.report.ReadBack < len(reads) {
		err = fmt.Errorf("only %d of %d acknowledged orders could be read back", r.report.ReadBack, len(reads))
	}
	return err
}

func answered(attempts []history.Attempt, op string) (requests []history.Request) {
	for _, attempt := range attempts {
		if attempt.Op == op && attempt.HTTP == http.StatusOK {
			requests = append(requests, attempt.Request)
		}
	}
	return requests
}

func (r *rig) audit() error {
	if len(r.histories) == 0 {
		return nil // The load never began.
	}
	evidence, err := load.ReadEvidence(r.deployment, r.histories, nil)
	if err != nil {
		return err
	}
	r.report.Audit = new(audit.Check(evidence))
	switch counts := r.report.Audit.Counts; {
	case !r.report.Audit.OK():
		return errors.New("the audit did not pass")
	case counts.Unfinished()+counts.Refused > 0:
		return fmt.Errorf("%d orders never ended", counts.Unfinished()+counts.Refused)
	case counts.Failed > 0 && r.Floods > 0:
		return fmt.Errorf("%d honest orders failed", counts.Failed)
	case counts.Failed > 0 && r.Minority:
		return fmt.Errorf("%d orders failed, though only a minority of replicas was ever faulty", counts.Failed)
	}
	return nil
}
