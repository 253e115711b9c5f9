package demo

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"larchfield.example/unidose/internal/lab/load"
	"larchfield.example/unidose/internal/setup/keys"
)

// stayRate is light enough to leave running on a laptop.
const stayRate = 20

// A crash is the death of the leader.
type crash struct {
	at                time.Time
	leader, successor string
}

// placeFirstOrder needs all four systems, so once it is through, every shim's
// epoch is open and the peak won't be charged for the start.
func (d *demo) placeFirstOrder(ctx context.Context) error {
	order := load.Event{Hospital: "h000", OrderID: "first", Patient: "p1", Cabinet: "c1", Drug: "d0003", Quantity: 1}
	player := load.Player{Client: d.client, History: d.history("first"), Patience: patience}
	progress, err := player.Play(ctx, slices.Values([]load.Event{order}))
	if err == nil && progress.Acknowledged != 1 {
		err = fmt.Errorf("the first order was not acknowledged: %v", progress)
	}
	return err
}

func (d *demo) playPeak(ctx context.Context) (c crash, err error) {
	d.say("Playing %.0f orders a second from 140 hospitals for %v.", d.Rate, d.Duration)
	traffic := load.FreshTraffic()
	traffic.Rate, traffic.Duration = d.Rate, d.Duration
	if err := traffic.Validate(); err != nil {
		return c, err
	}
	both, ctx := errgroup.WithContext(ctx)
	both.Go(func() error {
		_, err := load.Player{Client: d.client, History: d.history("peak"), Patience: patience}.Play(ctx, traffic.Events())
		return err
	})
	both.Go(func() (err error) {
		select {
		case <-time.After(d.Duration / 2):
			c, err = d.killLeader(ctx)
			return err
		case <-ctx.Done():
			return ctx.Err()
		}
	})
	err = both.Wait()
	return c, err
}

func (d *demo) killLeader(ctx context.Context) (c crash, err error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	cell := d.deployment.Cells[0].Name
	if c.leader, err = d.cluster.Leader(ctx, cell); err != nil {
		return c, err
	}
	c.at = time.Now()
	if err := d.cluster.Kill(c.leader); err != nil {
		return c, err
	}
	if c.successor, err = d.cluster.Leader(ctx, cell); err != nil {
		return c, err
	}
	d.say("Killed the leader, %s, with SIGKILL. %s leads now.", c.leader, c.successor)
	return c, nil
}

// stay brings the dead replica back, and plays light traffic until ctx ends.
func (d *demo) stay(ctx context.Context) error {
	if err := d.cluster.StartAll(); err != nil {
		return err
	}
	dir := d.deployment.Dir
	d.say(`
The cell stays up, under %[1]d orders a second, until Ctrl-C. Its console is at

  %[4]s/console/    (the certificate is the cell's own; sign in with %[2]s/token)

and in another terminal:

  go run ./cmd/unidose status %[2]s

  curl --cacert %[3]s -H "Authorization: Bearer $(cat %[2]s/token)" \
    -X PUT %[4]s/v1/hospitals/h001/orders/o-1 -H 'Content-Type: application/json' \
    -d '{"patient":"p1","cabinet":"c1","drug":"d0003","quantity":2,"ordered_at":"%[5]s"}'`,
		stayRate, dir, keys.CAFile(dir), d.deployment.Cells[0].Replicas[0].URL(), time.Now().UTC().Format(time.RFC3339))

	// Each play writes over the last one's history, which keeps the file small.
	for ctx.Err() == nil {
		traffic := load.FreshTraffic()
		traffic.Rate, traffic.Duration = stayRate, time.Hour
		player := load.Player{Client: d.client, History: d.history("stay"), Patience: patience}
		if _, err := player.Play(ctx, traffic.Events()); err != nil && ctx.Err() == nil {
			return err
		}
	}
	return nil
}
