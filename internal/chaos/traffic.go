package chaos

import (
	"context"
	"fmt"
	"path/filepath"
	"sync/atomic"
	"time"

	"unidose/client"
	"unidose/internal/load"
)

// orderPatience is how long after it was due an order must have ended.
const orderPatience = 3 * time.Minute

// traffic is the load, which goes on until it is told to end.
type traffic struct {
	ending   atomic.Bool
	progress atomic.Pointer[load.Progress]
	cancel   context.CancelFunc
	// done is closed when every order has ended or been given up on.
	done chan struct{}
}

func (r *rig) startTraffic(ctx context.Context) (*traffic, error) {
	rounds := load.FreshTraffic()
	rounds.Seed, rounds.IDPrefix, rounds.Rate, rounds.Duration = r.Seed, "o", r.Rate, 24*time.Hour
	if err := rounds.Validate(); err != nil {
		return nil, err
	}
	replicas, err := load.Connect(r.deployment, 4)
	if err != nil {
		return nil, err
	}
	t := &traffic{done: make(chan struct{})}
	t.progress.Store(&load.Progress{})
	ctx, t.cancel = context.WithCancel(ctx)
	player := r.player(replicas, "history.jsonl")
	player.Progress = func(p load.Progress) { t.progress.Store(&p) }
	go func() {
		defer close(t.done)
		defer replicas.Close()
		progress, err := player.Play(ctx, func(yield func(load.Event) bool) {
			rounds.Events()(func(event load.Event) bool { return !t.ending.Load() && yield(event) })
		})
		t.progress.Store(&progress)
		if err != nil && ctx.Err() == nil {
			r.abort(fmt.Errorf("the load: %w", err))
		}
	}()
	return t, nil
}

// player writes a history that the audit will read.
func (r *rig) player(replicas *client.Client, file string) load.Player {
	r.histories = append(r.histories, filepath.Join(r.deployment.Dir, file))
	return load.Player{Client: replicas, History: r.histories[len(r.histories)-1], Patience: orderPatience}
}

// abandon gives up on any order that has not ended.
func (t *traffic) abandon() load.Progress {
	t.cancel()
	<-t.done
	return *t.progress.Load()
}
