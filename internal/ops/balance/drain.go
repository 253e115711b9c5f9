package balance

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"larchfield.example/unidose/internal/ops/mover"
)

// A Drain spreads the tenants of a cell that retires over others.
type Drain struct {
	// MoverOf returns a mover for one goroutine.
	MoverOf func(tenant string) mover.Mover
	Moved   func(tenant, to string)

	picture *picture
	takers  []scale
}

// NewDrain returns nil unless one of those cells serves, has room on its disks and is not retiring too.
func NewDrain(readings []Reading, takers []string) *Drain {
	d := &Drain{picture: pictureOf(readings)}
	for _, cell := range d.picture.measured(func(string) bool { return false }) {
		if slices.Contains(takers, cell.Name) {
			d.takers = append(d.takers, scaleOf(cell))
		}
	}
	if len(d.takers) == 0 {
		return nil
	}
	return d
}

// Emptiest names one of the takers.
func (d *Drain) Emptiest() string { return d.takerOf(Tenant{}).Name }

func (d *Drain) takerOf(tenant Tenant) *scale {
	best := &d.takers[0]
	for i := range d.takers {
		if d.takers[i].with(tenant) < best.with(tenant) {
			best = &d.takers[i]
		}
	}
	return best
}

// MoveAway moves as many as it can, the busiest first. It finishes a move that was under way.
func (d *Drain) MoveAway(ctx context.Context, names []string) (failed error) {
	tenants := make([]Tenant, len(names))
	for i, name := range names {
		tenants[i] = Tenant{Name: name, Load: max(1, d.picture.load[name])} // The idle ones are spread too.
	}
	var moving errgroup.Group
	var mutex sync.Mutex
	moving.SetLimit(movesAtOnce)
	for _, tenant := range slices.SortedFunc(slices.Values(tenants), busiestFirst) {
		taker := d.takerOf(tenant)
		taker.add(tenant)
		moving.Go(func() error {
			to, err := d.MoverOf(tenant.Name).FinishOrMove(ctx, taker.Name)
			mutex.Lock()
			defer mutex.Unlock()
			if failed = errors.Join(failed, err); err == nil {
				d.Moved(tenant.Name, to)
			}
			return nil
		})
	}
	_ = moving.Wait() // None returns an error.
	return cmp.Or(ctx.Err(), failed)
}
