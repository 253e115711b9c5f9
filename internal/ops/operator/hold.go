package operator

import (
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/sys/sleep"
	"larchfield.example/unidose/once/onceclient"
)

const holdTime = engine.HoldTicks * replica.TickInterval

// HoldCalls has the system's cells make no call to it until release, or soon after ctx or this process ends.
// No promise rests on a hold: if it lapses early, a restart of the system merely leaves new doubts.
func HoldCalls(ctx context.Context, replicas *onceclient.Client, d *config.Deployment, system *config.System, why string) (release func(), err error) {
	tell := func(ctx context.Context, release bool) error {
		ctx, cancel := context.WithTimeout(ctx, holdTime)
		defer cancel()
		var cells errgroup.Group
		for _, cell := range d.CellsOf(system) {
			hold := &wire.HoldCalls{System: system.Label(), Release: release}
			cells.Go(func() error {
				return Act(ctx, replicas, &cell, &wire.Act{Why: why, Kind: &wire.Act_HoldCalls{HoldCalls: hold}})
			})
		}
		return cells.Wait()
	}
	if err := tell(ctx, false); err != nil {
		return nil, err
	}
	holding, stop := context.WithCancel(ctx)
	var renewing sync.WaitGroup
	renewing.Go(func() {
		for sleep.For(holding, holdTime/4) {
			_ = tell(holding, false) // The next may get through.
		}
	})
	return sync.OnceFunc(func() {
		stop()
		renewing.Wait()
		_ = tell(context.WithoutCancel(ctx), true) // It lapses anyway.
	}), nil
}
