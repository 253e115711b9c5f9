// Package operator holds what people do when the service cannot know by itself:
// settle calls in doubt, and vouch for disks. All of it is safe to do twice.
package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"unidose/client"
)

// maxResolving bounds the resolutions that are on their way at once.
const maxResolving = 1024

// Service is the part of *client.Client that settles doubts.
type Service interface {
	Doubts(ctx context.Context, system string) ([]client.Doubt, error)
	Resolve(ctx context.Context, hospital, orderID string, resolution client.Resolution) error
	Get(ctx context.Context, hospital, orderID string) (client.Record, error)
}

// Reconciliation settles one system's calls in doubt from its action log.
type Reconciliation struct {
	System string
	Log    io.Reader
	// VoidAbsent was listed before the system's last restart, and Log is read
	// after it. So a call that is here and not in Log can no longer arrive.
	VoidAbsent []client.Doubt
	// Total says that the deployment has one lane a system.
	Total bool
}

// Tally says what became of the calls that were in doubt.
type Tally struct {
	Performed int `json:"performed"`
	Void      int `json:"void"`
	// Meanwhile counts those that were found settled already.
	Meanwhile int `json:"meanwhile"`
	// Left counts those of which the log proves nothing.
	Left int `json:"left"`
}

func (t Tally) String() string {
	return fmt.Sprintf("%d performed, %d never performed, %d settled meanwhile, %d left in doubt", t.Performed, t.Void, t.Meanwhile, t.Left)
}

// A verdict is a resolution for one doubt.
type verdict struct {
	doubt      client.Doubt
	resolution client.Resolution
}

// Run settles nothing unless it can read the whole log.
//
// A void call is made again, and must not pass a later one of its lane unnoticed.
// So the performed calls go first, and then each lane's voids from the newest back.
func (r Reconciliation) Run(ctx context.Context, service Service) (Tally, error) {
	doubts, err := service.Doubts(ctx, r.System)
	if err != nil {
		return Tally{}, err
	}
	logged, err := findInLog(r.Log, r.System, callsOf(doubts))
	if err != nil {
		return Tally{}, fmt.Errorf("the action log: %w", err)
	}
	performed, void := r.judge(doubts, logged)
	var tally Tally
	if tally.Performed, err = apply(ctx, service, slices.Collect(slices.Chunk(performed, 1))); err != nil {
		return tally, err
	}
	if tally.Void, err = apply(ctx, service, r.newestFirst(void)); err != nil {
		return tally, err
	}
	tally.Left = len(doubts) - len(performed) - len(void)
	tally.Meanwhile = len(doubts) - tally.Left - tally.Performed - tally.Void
	return tally, nil
}

func callsOf(doubts []client.Doubt) map[string]bool {
	calls := make(map[string]bool, len(doubts))
	for _, doubt := range doubts {
		calls[doubt.Call] = true
	}
	return calls
}

func (r Reconciliation) judge(doubts []client.Doubt, logged map[string]entry) (performed, void []verdict) {
	attested := callsOf(r.VoidAbsent)
	for _, doubt := range doubts {
		v := verdict{doubt, client.Resolution{Call: doubt.Call}}
		switch entry, found := logged[doubt.Call]; {
		case entry.reply != nil:
			v.resolution.Reply, v.resolution.Why = entry.reply, "reconcile: the action log shows it performed"
			performed = append(performed, v)
		case found:
			v.resolution.Void, v.resolution.Why = true, "reconcile: the action log shows it void"
			void = append(void, v)
		case attested[doubt.Call]:
			v.resolution.Void, v.resolution.Why = true, "reconcile: absent from the action log after a restart"
			void = append(void, v)
		}
	}
	return performed, void
}

// newestFirst splits verdicts into a queue for each lane. Any coarser, and a
// busy hospital's voids would take hundreds of round trips, one after another.
func (r Reconciliation) newestFirst(verdicts []verdict) (queues [][]verdict) {
	slices.SortFunc(verdicts, func(a, b verdict) int { return cmp.Compare(b.doubt.Position, a.doubt.Position) })
	type lane struct{ cell, hospital, cabinet, drug string }
	places := map[lane]int{}
	for _, v := range verdicts {
		key := lane{v.doubt.Cell, v.doubt.Hospital, v.doubt.Cabinet, v.doubt.Drug}
		if r.Total {
			key = lane{cell: v.doubt.Cell}
		}
		if _, known := places[key]; !known {
			places[key], queues = len(queues), append(queues, nil)
		}
		queues[places[key]] = append(queues[places[key]], v)
	}
	return queues
}

// apply works through the queues side by side, and counts what took effect.
func apply(ctx context.Context, service Service, queues [][]verdict) (int, error) {
	var applied atomic.Int64
	resolving, ctx := errgroup.WithContext(ctx)
	resolving.SetLimit(maxResolving)
	for _, queue := range queues {
		resolving.Go(func() error {
			for _, v := range queue {
				switch err := service.Resolve(ctx, v.doubt.Hospital, v.doubt.OrderID, v.resolution); {
				case err == nil:
					applied.Add(1)
				case !errors.Is(err, client.ErrNotInDoubt):
					return fmt.Errorf("%s: %w", v.doubt.Call, err)
				}
			}
			return nil
		})
	}
	err := resolving.Wait()
	return int(applied.Load()), err
}
