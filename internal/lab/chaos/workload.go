package chaos

import (
	"context"
	"fmt"
	"sync"
	"time"

	"larchfield.example/unidose/internal/core/app"
)

// Patience is how long after it was due a request must have ended.
const Patience = 3 * time.Minute

// Workload is an application's part in one run.
type Workload struct {
	App *app.Definition
	// Favoured names the systems where a mistake matters most. Each mention makes that
	// system's faults more likely.
	Favoured []string
	// Moved names the tenants that are moved between cells. They should be the busiest,
	// and few enough that they move back and forth.
	Moved []string

	// Play sends new requests until end is closed, and returns once they have all ended.
	// It gives up on them when ctx ends.
	Play func(ctx context.Context, r *Rig, end <-chan struct{}) error
	// Progress says in one line how Play is getting on.
	Progress func() string
	// ReadBack demands the records of acknowledged requests, and counts those that it got.
	ReadBack func(context.Context, *Rig) (int, error)
	// Audit judges what the clients saw and the outside systems did. Every node has stopped
	// by then, and the run may have been cut short.
	Audit func(*Rig) error

	// Attack, if set, takes the place of the faults. The nodes then reach each other
	// directly, since the proxies would share this process with the attack, and be starved.
	Attack func(context.Context, *Rig) error
	// Prepare, if set, may add files to the deployment's folder before any node starts.
	Prepare func(*Rig) error
}

// traffic is a workload's Play while it runs.
type traffic struct {
	end, cancel func()
	// done is closed when Play has returned err.
	done chan struct{}
	err  error
}

func (r *Rig) startTraffic(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	end := make(chan struct{})
	t := &traffic{end: sync.OnceFunc(func() { close(end) }), cancel: cancel, done: make(chan struct{})}
	r.traffic = t
	go func() {
		defer close(t.done)
		if err := r.workload.Play(ctx, r, end); err != nil {
			if t.err = fmt.Errorf("the load: %w", err); ctx.Err() == nil {
				r.abort(t.err)
			}
		}
	}()
}

// abandon gives up on any request that has not ended.
func (t *traffic) abandon() {
	t.cancel()
	<-t.done
}
