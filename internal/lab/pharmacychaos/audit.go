package pharmacychaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"

	"larchfield.example/unidose/client"
	"larchfield.example/unidose/internal/lab/audit"
	"larchfield.example/unidose/internal/lab/chaos"
	"larchfield.example/unidose/internal/lab/history"
	"larchfield.example/unidose/internal/lab/load"
)

const (
	readBackOrders = 5000
	readBackGapMS  = 0.2
)

// readBack demands the records of a sample of acknowledged orders. The audit
// then holds them against what was acknowledged.
func (r *run) readBack(ctx context.Context) (int, error) {
	attempts, err := history.Read[history.Attempt](r.loadHistory)
	if err == nil && len(r.Calms()) > 0 {
		r.admitted, err = r.export(ctx)
	}
	if err != nil {
		return 0, err
	}
	sample := answered(attempts, "order")
	if len(sample) == 0 {
		return 0, errors.New("no order was acknowledged")
	}
	rand.New(rand.NewPCG(r.Seed, 0)).Shuffle(len(sample), func(i, j int) { sample[i], sample[j] = sample[j], sample[i] })
	var reads []load.Event
	for i, order := range sample[:min(len(sample), readBackOrders)] {
		reads = append(reads, load.Event{AtMS: float64(i) * readBackGapMS, Hospital: order.Hospital, ReadOrder: order.OrderID})
	}

	player := load.Player{Client: client.Wrap(r.Client), History: r.newHistory("read-back.jsonl"), Patience: chaos.Patience}
	if _, err := player.Play(ctx, slices.Values(reads)); err != nil {
		return 0, err
	}
	attempts, err = history.Read[history.Attempt](player.History)
	got := len(answered(attempts, "get"))
	if err == nil && got < len(reads) {
		err = fmt.Errorf("only %d of %d acknowledged orders could be read back", got, len(reads))
	}
	return got, err
}

func answered(attempts []history.Attempt, op string) (requests []history.Request) {
	for _, attempt := range attempts {
		if attempt.Op == op && attempt.HTTP == http.StatusOK {
			requests = append(requests, attempt.Request)
		}
	}
	return requests
}

func (r *run) audit() error {
	evidence, err := load.ReadEvidence(r.Deployment, r.histories, nil)
	if err != nil {
		return err
	}
	r.auditReport = new(audit.Check(evidence))
	if r.admitted != nil {
		if r.overloadReport, err = judgeOverload(evidence, r.admitted, r.Calms(), r.Rate); err != nil {
			return err
		}
	}
	switch counts := r.auditReport.Counts; {
	case !r.auditReport.OK():
		return errors.New("the audit did not pass")
	case r.Overload && r.overloadReport == nil:
		return errors.New("the run can't be judged as an overload")
	case r.Overload && r.overloadReport.check() != nil:
		return r.overloadReport.check()
	case r.gaveUp != nil && !r.Overload:
		return r.gaveUp
	case counts.Refused > 0, counts.Unfinished() > 0 && !r.Overload:
		return fmt.Errorf("%d orders never ended", counts.Unfinished()+counts.Refused)
	case counts.Failed > 0 && r.floodFor > 0:
		return fmt.Errorf("%d honest orders failed", counts.Failed)
	case counts.Failed > 0 && r.Minority:
		return fmt.Errorf("%d orders failed, though only a minority of replicas was ever faulty", counts.Failed)
	}
	return nil
}
