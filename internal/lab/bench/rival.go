package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"time"

	"larchfield.example/unidose/client"
	"larchfield.example/unidose/internal/lab/direct"
	"larchfield.example/unidose/internal/lab/history"
	"larchfield.example/unidose/internal/lab/usage"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/sys/sleep"
)

// Rival is another way to take the same orders to the same stand-ins.
type Rival struct {
	// Place makes one attempt, and returns the order's final record as JSON.
	Place func(context.Context, client.Order) ([]byte, error)
	// Processes are measured beside the stand-ins and the driver.
	Processes []usage.Subject
	// Fault, if set, strikes a third of the way into the measured traffic.
	Fault func() error
	Close func() error
}

// StartRival starts a rival for a deployment whose stand-ins are listening.
type StartRival func(context.Context, *config.Deployment) (Rival, error)

// RunRival measures a rival as Run measures the row "peak". A rival promises no
// serial order, so in place of the audit its duplicated calls are counted, and it
// is an error only if it acknowledges a reply that no system gave.
func RunRival(ctx context.Context, name string, start StartRival, options Options) (*Result, error) {
	return runRow(ctx, row{name: name, rival: start}, options)
}

func startFloor(_ context.Context, deployment *config.Deployment) (Rival, error) {
	systems, err := direct.Dial(deployment.Systems)
	if err != nil {
		return Rival{}, err
	}
	return Rival{Place: direct.NewFloor(systems).Place, Close: func() error { systems.Close(); return nil }}, nil
}

func (r *run) liveWithRival(ctx context.Context) (err error) {
	for _, system := range r.deployment.Systems {
		if err := r.startStandin(ctx, system); err != nil {
			return err
		}
	}
	rival, err := r.rival(ctx, r.deployment)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, rival.Close()) }()
	r.player.Rival, r.subjects = rival.Place, append(rival.Processes, r.subjects...)
	if rival.Fault == nil {
		return r.steady(ctx)
	}
	return r.measure(ctx, func(ctx context.Context) error {
		if err := sleep.OrCause(ctx, r.Duration/3); err != nil {
			return err
		}
		return rival.Fault()
	})
}

func (r *run) startStandin(ctx context.Context, system config.System) error {
	if err := r.cluster.Start(system.Standin.Name); err != nil {
		return err
	}
	for {
		if conn, err := net.Dial("tcp", system.Address); err == nil {
			return conn.Close()
		}
		if err := errors.Join(sleep.OrCause(ctx, 10*time.Millisecond), r.cluster.Crashed()); err != nil {
			return err
		}
	}
}

// countDuplicates counts the calls that a system performed for an order that it
// had served already, the warm-up's among them.
func (r *run) countDuplicates() error {
	duplicates := map[string]int{}
	var total int
	for _, instance := range r.deployment.Systems {
		system, path := instance.Name, instance.ActionLog()
		actions, err := history.Read[history.Action](path)
		if err != nil {
			return err
		}
		served := map[string]bool{}
		for _, action := range actions {
			var order history.Request
			if err := json.Unmarshal(action.Request, &order); err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
			if served[order.OrderID] {
				duplicates[system]++
				total++
			}
			served[order.OrderID] = true
		}
	}
	r.figures = append(r.figures, figure("duplicated calls", total), figure("of them at the cabinet", duplicates["cabinet"]))
	return nil
}
