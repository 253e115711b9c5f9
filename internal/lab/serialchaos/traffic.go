package serialchaos

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"larchfield.example/unidose/internal/lab/chaos"
	"larchfield.example/unidose/internal/lab/serial"
	"larchfield.example/unidose/once/onceclient"
)

const (
	// maxOpen holds back new requests during a long outage. Their senders share this
	// process with the rig's proxies, and must not starve them.
	maxOpen = 5000
	// One request in this many is sent twice at once. As often, an earlier one is sent
	// again, and as often its record is read.
	extraEvery = 10
	// revisited is how many of the latest requests those are chosen from.
	revisited = 200

	readBackers = 32
)

type request struct {
	tenant, id string
	body       json.RawMessage
	// stored is the body as the rules take it.
	stored []byte
}

func (r *run) play(ctx context.Context, rig *chaos.Rig, end <-chan struct{}) error {
	client, err := rig.Connect(2)
	if err != nil {
		return err
	}
	defer client.Close()
	senders, ctx := errgroup.WithContext(ctx)
	senders.Go(func() error {
		random := rand.New(rand.NewPCG(rig.Seed, 0))
		for due := time.Now(); ; {
			due = due.Add(time.Duration(random.ExpFloat64() / rig.Rate * float64(time.Second)))
			select {
			case <-end:
				return nil
			case <-ctx.Done():
				return ctx.Err()
			case <-time.After(time.Until(due)):
			}
			if r.open.Load() >= maxOpen {
				continue
			}
			next, err := r.next(random)
			if err != nil {
				return err
			}
			senders.Go(func() error { return r.submitNew(ctx, client, next) })
			earlier := r.sent[len(r.sent)-1-random.IntN(min(len(r.sent), revisited))]
			switch random.IntN(extraEvery) {
			case 0:
				senders.Go(func() error { return r.resubmit(ctx, client, next) })
			case 1:
				senders.Go(func() error { return r.resubmit(ctx, client, earlier) })
			case 2:
				senders.Go(func() error { return r.peek(ctx, client, earlier) })
			}
		}
	})
	err = senders.Wait()
	r.settled = err == nil
	return err
}

func (r *run) next(random *rand.Rand) (next request, err error) {
	next = request{tenant: r.drawTenant(random), id: fmt.Sprint("r", len(r.sent)+1)}
	if next.body, err = r.draw(random, time.Now().UTC(), next.tenant, next.id); err == nil {
		next.stored, err = r.app.Parse(next.tenant, next.id, next.body)
	}
	if err != nil {
		return next, fmt.Errorf("drawing a request: %w", err)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.sent = append(r.sent, next)
	return next, nil
}

// lasting are the tenants that send for the whole run, and that are moved between cells.
var lasting = []string{"a", "b", "c"}

// drawTenant replaces the other tenants as the run goes on. Stock, credit and the like run
// out, and a long run would otherwise end with little but rejections, which call nobody.
func (r *run) drawTenant(random *rand.Rand) string {
	const requestsEach = 25
	i := random.IntN(r.tenants)
	if i < len(lasting) {
		return lasting[i]
	}
	return fmt.Sprint("t", i+len(r.sent)/requestsEach)
}

func (r *run) submitNew(ctx context.Context, client *onceclient.Client, q request) error {
	state, err := r.submit(ctx, client, q)
	r.mu.Lock()
	defer r.mu.Unlock()
	if err == nil {
		r.report.Outcomes[string(state)]++
	}
	return err
}

func (r *run) resubmit(ctx context.Context, client *onceclient.Client, q request) error {
	_, err := r.submit(ctx, client, q)
	return err
}

func (r *run) submit(ctx context.Context, client *onceclient.Client, q request) (state onceclient.State, err error) {
	r.open.Add(1)
	defer r.open.Add(-1)
	err = r.recorded(ctx, q, q.stored, func(ctx context.Context) error {
		record, err := onceclient.SubmitAs(ctx, client, q.tenant, q.id, q.body, func(record *onceclient.Record) onceclient.State { return record.State })
		state = record.State
		return err
	})
	return state, err
}

// peek leaves it to the audit to say whether the task may still be unknown.
func (r *run) peek(ctx context.Context, client *onceclient.Client, q request) error {
	err := r.get(ctx, client, q)
	if problem, ok := errors.AsType[*onceclient.Problem](err); ok && problem.Status == http.StatusNotFound {
		return nil
	}
	return err
}

func (r *run) get(ctx context.Context, client *onceclient.Client, q request) error {
	return r.recorded(ctx, q, nil, func(ctx context.Context) error {
		_, err := client.Record(ctx, q.tenant, q.id)
		return err
	})
}

// readBack demands the record of every task. The audit then holds it against what was acknowledged.
func (r *run) readBack(ctx context.Context, rig *chaos.Rig) (int, error) {
	reading, ctx := errgroup.WithContext(ctx)
	reading.SetLimit(readBackers)
	for _, q := range r.sent {
		reading.Go(func() error { return r.get(ctx, rig.Client, q) })
	}
	if err := reading.Wait(); err != nil {
		return 0, fmt.Errorf("reading back: %w", err)
	}
	return len(r.sent), nil
}

// recorded keeps every attempt of an exchange for the audit. submitted is nil for a read.
func (r *run) recorded(ctx context.Context, q request, submitted []byte, exchange func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, chaos.Patience)
	defer cancel()
	var unreadable error
	err := exchange(onceclient.WithObserver(ctx, func(a onceclient.Attempt) {
		record, err := r.recordIn(a)
		unreadable = errors.Join(unreadable, err)
		r.mu.Lock()
		defer r.mu.Unlock()
		r.attempts = append(r.attempts, serial.Attempt{
			Tenant: q.tenant, ID: q.id, Request: submitted, StartUS: a.Start.UnixMicro(), EndUS: a.End.UnixMicro(), HTTP: a.HTTP, Record: record,
		})
	}))
	if err = cmp.Or(unreadable, err); err != nil {
		return fmt.Errorf("%s %s/%s: %w", r.app.Words.Task, q.tenant, q.id, err)
	}
	return nil
}

// recordIn returns nil for an answer that carries no record.
func (r *run) recordIn(a onceclient.Attempt) (*serial.Record, error) {
	switch a.HTTP {
	case http.StatusOK, http.StatusAccepted:
		return serial.ParseRecord(r.app, a.Body)
	case http.StatusFailedDependency:
		var problem map[string]json.RawMessage
		if err := json.Unmarshal(a.Body, &problem); err != nil {
			return nil, err
		}
		return serial.ParseRecord(r.app, problem[r.app.Words.Task])
	}
	return nil, nil
}

func (r *run) progress() string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return fmt.Sprintf("%d sent, %d waiting, ended: %v", len(r.sent), r.open.Load(), r.report.Outcomes)
}
