package e2e

import (
	"context"
	"fmt"
	"path/filepath"
	"sync/atomic"
	"time"

	"larchfield.example/unidose/internal/lab/load"
)

// rate is what 13 processes under the race detector can take on two cores.
const rate = 60

// A play is traffic that flows until it is finished.
type play struct {
	cell      *cell
	finishing atomic.Bool
	progress  atomic.Pointer[load.Progress]
	done      chan struct{}
	err       error
}

// play starts traffic, and returns once some of it has been acknowledged.
func (c *cell) play() *play {
	c.t.Helper()
	return c.playAt(rate)
}

func (c *cell) playAt(rate float64) *play {
	c.t.Helper()
	return c.playTraffic(load.Traffic{Rate: rate, Skew: 1, Hospitals: max(10, int(rate)/20)})
}

func (c *cell) playTraffic(traffic load.Traffic) *play {
	c.t.Helper()
	number := len(c.histories) + 1
	traffic.Seed, traffic.IDPrefix, traffic.Duration, traffic.FirstHospital = uint64(number), fmt.Sprint("load", number), time.Hour, max(1, traffic.FirstHospital)
	connection, err := load.Connect(c.deployment, 1)
	must(c.t, err)
	p := &play{cell: c, done: make(chan struct{})}
	p.progress.Store(&load.Progress{})
	player := load.Player{
		Client: connection, History: filepath.Join(c.deployment.Dir, traffic.IDPrefix+".jsonl"), Patience: patience,
		Progress: func(progress load.Progress) { p.progress.Store(&progress) },
	}
	c.histories = append(c.histories, player.History)

	ctx, cancel := context.WithCancel(context.Background())
	c.t.Cleanup(func() { cancel(); <-p.done })
	go func() {
		defer close(p.done)
		defer connection.Close()
		_, p.err = player.Play(ctx, func(yield func(load.Event) bool) {
			traffic.Events()(func(event load.Event) bool { return !p.finishing.Load() && yield(event) })
		})
	}()
	p.awaitAcknowledged()
	return p
}

// awaitAcknowledged waits for an acknowledgment of an order that is not yet sent.
func (p *play) awaitAcknowledged() {
	p.cell.t.Helper()
	p.awaitSent()
	sent := p.progress.Load().Sent
	eventually(p.cell.t, func() error {
		if now := p.progress.Load(); now.Acknowledged <= sent {
			return fmt.Errorf("the traffic is stuck: %v", now)
		}
		return nil
	})
}

// awaitSent waits for the next report, which comes once a second, to count more
// orders as sent.
func (p *play) awaitSent() {
	p.cell.t.Helper()
	sent := p.progress.Load().Sent
	eventually(p.cell.t, func() error {
		if now := p.progress.Load(); now.Sent == sent {
			return fmt.Errorf("no traffic is being sent: %v", now)
		}
		return nil
	})
}

// finish sends no more orders, and waits for those under way.
func (p *play) finish() {
	p.cell.t.Helper()
	p.finishing.Store(true)
	<-p.done
	must(p.cell.t, p.err)
}
