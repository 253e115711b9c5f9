package onceclient

import (
	"context"
	"net/http"
	"sync"
	"time"
)

// probeGap is how often each replica is asked for /readyz, while requests wait in its cell.
// One that falls silent is noticed after one to two gaps.
const probeGap = 50 * time.Millisecond

// probe keeps the standing of a cell's replicas up to date, and times its flights out, until ctx ends. It uses the
// requests' own connections, since the slow part may be this client's path to a replica.
func (c *cell) probe(ctx context.Context) {
	var probes sync.WaitGroup
	defer probes.Wait()
	var mu sync.Mutex
	sights := make([]sight, len(c.replicas))
	ticker := time.NewTicker(probeGap)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		if !c.used.Swap(false) && c.flights.count.Load() == 0 {
			continue
		}
		c.requests.Store(0)
		c.budget.cover(c.flights.count.Load())
		if c.flights.timeOut(); c.flights.count.Load() >= spareStreamsFrom {
			c.keepStreamsOpen()
		}
		mu.Lock()
		now := time.Now()
		for i, r := range c.replicas {
			if !sights[i].awaited.IsZero() {
				continue
			}
			sights[i].awaited = now
			probes.Go(func() {
				answer := r.askReady(ctx)
				mu.Lock()
				defer mu.Unlock()
				if answer.HTTP == http.StatusNotFound { // A proxy may keep the route to itself.
					sights[i] = sight{}
				} else {
					sights[i].note(time.Now(), answer.HTTP != http.StatusOK, answer.role == "leader")
				}
				sights[i].burdened = sights[i].leads && c.flights.count.Load() >= modestLoad
				for i, standing := range judge(sights) {
					c.replicas[i].publish(standing)
				}
			})
		}
		mu.Unlock()
	}
}

func (r *replica) askReady(ctx context.Context) Attempt {
	conn, err := r.open()
	if err != nil {
		return Attempt{Err: err}
	}
	return conn.exchange(ctx, message{Method: http.MethodGet, Path: "/readyz"})
}

func (r *replica) publish(now standing) {
	if before := r.standing.Swap(&now); now.deserted && !before.deserted {
		go r.cell.flights.nudgeAll()
	}
}
