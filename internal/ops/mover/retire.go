package mover

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"larchfield.example/unidose/internal/core/engine/homes"
	"larchfield.example/unidose/internal/core/wire"
)

// ErrHasResidents is why a rest can't move by itself.
var ErrHasResidents = errors.New("some that it stands for have records, and must be moved first")

// maxRetireRounds bounds how often a cell may be found to have gained tenants again.
const maxRetireRounds = 10

// A Retirement takes all that a cell owns to others. Like a move, it keeps no state. See homes.RestOf.
type Retirement struct {
	// Mover is copied for each move, and its Tenant is not used.
	Mover
	Cell string
	// Heir gets the cell's rests, unless an earlier run chose another.
	Heir string
	// MoveAway moves each of those tenants to some other cell.
	MoveAway func(ctx context.Context, tenants []string) error
}

// Run returns the cell that has the rest, once no other cell needs this one: it owns nothing, can be
// given nothing, and none of the others would send a client to it.
func (r Retirement) Run(ctx context.Context) (heir string, err error) {
	r.Tenant, r.Residents = homes.RestOf(r.Cell), r.MoveAway
	if err := r.begin(ctx); err != nil {
		return "", err
	}
	for range maxRetireRounds {
		// A rest's move is undone whenever it has found a tenant after its freeze.
		done, err := r.round(ctx)
		if done {
			owner, err := r.locate(ctx, r.Heir)
			return owner.GetCell(), err
		}
		if err != nil && !errors.Is(err, ErrOutOfStep) && !errors.Is(err, ErrOvertaken) {
			return "", err
		}
	}
	return "", fmt.Errorf(r.App.Say("cell %s is still being given {tenant}s: finish or undo the moves to it, and run this again"), r.Cell)
}

// begin offers the cell's own rest, by which balancers know to leave the cell alone.
func (r *Retirement) begin(ctx context.Context) error {
	source, err := r.locate(ctx, r.Cell)
	switch {
	case err != nil:
		return err
	case source.Cell != r.Cell:
		r.Heir = source.Cell
	case source.Tenant.Move != nil:
		r.Heir = source.Tenant.Move.To
	default:
		_, err = r.offer(ctx, source, r.Heir)
	}
	return err
}

// round goes by every cell's word, since one that has a tenant's home does not let it follow a rest.
func (r Retirement) round(ctx context.Context) (done bool, err error) {
	left := map[string]bool{}
	for _, cell := range r.Cells.Names() {
		known, err := r.Cells.Tenancies(ctx, cell)
		if err != nil {
			return false, err
		}
		for _, tenant := range known.List {
			if homes.Latest(tenant).Cell == r.Cell || tenant.Move.GetTo() == r.Cell {
				left[tenant.Home.Tenant] = true
			}
		}
	}
	var tenants, rests []string
	for _, r.Tenant = range slices.Sorted(maps.Keys(left)) {
		switch owned, err := r.settle(ctx); {
		case err != nil:
			return false, err
		case owned && homes.IsRest(r.Tenant):
			rests = append(rests, r.Tenant)
		case owned:
			tenants = append(tenants, r.Tenant)
		}
	}
	if len(tenants) > 0 {
		return false, r.MoveAway(ctx, tenants)
	}
	for _, r.Tenant = range rests {
		if err := r.Move(ctx, r.Heir); err != nil {
			return false, err
		}
	}
	if len(left) > 0 {
		return false, nil
	}
	return true, r.announceAll(ctx)
}

// settle reports whether the cell owns the tenant. If not, it undoes any move of it to the cell, and tells the others where it is.
func (r Retirement) settle(ctx context.Context) (owned bool, err error) {
	owner, err := r.locate(ctx, r.Cell)
	if err != nil || owner.Cell == r.Cell {
		return true, err
	}
	if move := owner.Tenant.Move; move.GetTo() == r.Cell {
		return false, undo(ctx, r.Cells, move.From, move)
	}
	return false, r.announce(ctx, owner)
}

// announceAll leaves the others with all that the cell knows, since they may need it as witnesses.
func (r Retirement) announceAll(ctx context.Context) error {
	own, err := r.Cells.Tenancies(ctx, r.Cell)
	if err != nil {
		return err
	}
	for _, cell := range r.Cells.Names() {
		theirs, err := r.Cells.Tenancies(ctx, cell)
		if err != nil {
			return err
		}
		known := latestHomes{}
		known.add(theirs.List...)
		for _, tenant := range own.List {
			if r.Tenant = tenant.Home.Tenant; homes.Compare(tenant.Home, known[r.Tenant]) <= 0 {
				continue
			}
			sealed, err := r.Cells.Standing(ctx, r.Cell, r.Tenant)
			if err == nil {
				err = r.step(ctx, cell, learn(sealed.Tenant.Home))
			}
			if err != nil {
				return fmt.Errorf("telling cell %s where %s is: %w", cell, r.Tenant, err)
			}
		}
	}
	return nil
}

// bequeath gives each retired cell's heir whatever no cell remembers to have left it. Only cells
// that were restored can have forgotten that, and the retired cell is no longer there to tell them.
func (h latestHomes) bequeath(heirs map[string]string) {
	for cell := range heirs {
		h.add(&wire.Tenancy{Home: &wire.Home{Tenant: homes.RestOf(cell), Cell: cell}})
	}
	for tenant, home := range h {
		if heir, retired := heirs[home.Cell]; retired {
			h[tenant] = homes.After(home, &wire.Move{Tenant: tenant, Version: home.Version + 1, From: home.Cell, To: heir}, heir)
		}
	}
}
