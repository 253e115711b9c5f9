package mover

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"larchfield.example/unidose/internal/core/engine/homes"
	"larchfield.example/unidose/internal/core/engine/transfer"
	"larchfield.example/unidose/internal/core/wire"
)

// ErrTwoOwners is the word of a cell that serves a tenant which is elsewhere.
var ErrTwoOwners = errors.New(`it has forgotten a move, so both have been serving: see "A fenced cell" in the runbook`)

// ErrNeedsReplay is why a move can't bring back the records of a tenant that a cell has lost.
var ErrNeedsReplay = errors.New(`they come back only with the action logs, so the cell is now fenced: see "A fenced cell" in the runbook`)

// ErrUnasked is why a fence should not be lifted.
var ErrUnasked = errors.New("not every other cell could be asked what has moved")

// RecallHomes returns what a fenced cell's replay must begin with: the homes that the
// other cells know, and it has forgotten. If some can't be asked, it returns what the
// rest have said, and ErrUnasked. heirs has that of each retired cell.
func RecallHomes(ctx context.Context, cells Cells, fenced string, heirs map[string]string) (*wire.Fence, error) {
	own, err := cells.Tenancies(ctx, fenced)
	if err != nil {
		return nil, err
	}
	if !own.Fenced {
		return nil, fmt.Errorf(`cell %s is not fenced. If its disks are old all the same, stop it now: see "A restore with no witness" in the runbook`, fenced)
	}
	latest := latestHomes{}
	latest.add(own.List...)
	before, fence := maps.Clone(latest), &wire.Fence{HasNeighbours: len(cells.Names())+len(heirs) > 1}
	var unasked error
	ask := func(cell string, question func() error) {
		if cell == fenced || slices.Contains(fence.Unasked, cell) {
			return
		}
		if err := question(); err != nil {
			fence.Unasked, unasked = append(fence.Unasked, cell), errors.Join(cmp.Or(unasked, ErrUnasked), err)
		}
	}
	var ended []*wire.Move
	for undone := true; undone; {
		var begun []*wire.Move
		for _, cell := range cells.Names() {
			ask(cell, func() error {
				known, err := cells.Tenancies(ctx, cell)
				for _, tenant := range known.GetList() {
					if latest.add(tenant); tenant.Move.GetFrom() == fenced {
						begun = append(begun, tenant.Move)
					}
				}
				return err
			})
		}
		// A move that the cell began may have been handed over, with the receipt still on its
		// way. So its destination is told that it is undone, and is asked again which came first.
		undone = false
		for _, move := range begun {
			if latest[move.Tenant].Cell == fenced && !slices.ContainsFunc(ended, move.EqualVT) {
				ask(move.To, func() error {
					undone, ended = true, append(ended, move)
					return undo(ctx, cells, move.To, move)
				})
			}
		}
	}
	for _, move := range ended {
		if home := latest[move.Tenant]; home.Cell == fenced {
			latest[move.Tenant] = laterOf(home, homes.After(home, move, fenced))
		}
	}
	latest.bequeath(heirs)
	for _, tenant := range slices.Sorted(maps.Keys(latest)) {
		if laterOf(before[tenant], latest[tenant]) != before[tenant] {
			fence.Homes = append(fence.Homes, latest[tenant])
		}
	}
	return fence, unasked
}

func (m Mover) isFenced(ctx context.Context, cell string) bool {
	known, err := m.Cells.Tenancies(ctx, cell)
	return err == nil && known.Fenced
}

// latestHomes has the latest of each tenant that any cell has told of.
type latestHomes map[string]*wire.Home

func (h latestHomes) add(tenants ...*wire.Tenancy) {
	for _, tenant := range tenants {
		name := tenant.Home.Tenant
		h[name] = laterOf(homes.Latest(tenant), h[name])
	}
}

// laterOf goes by what they know of forgotten moves if they are the same otherwise.
func laterOf(a, b *wire.Home) *wire.Home {
	if cmp.Or(homes.Compare(b, a), cmp.Compare(b.GetForgottenMove(), a.GetForgottenMove())) > 0 {
		return b
	}
	return a
}

// compareHomes tells each cell in reach the latest home that any of them knows. Following
// redirects would never show that a restored cell serves the tenant too.
func (m Mover) compareHomes(ctx context.Context) error {
	latest, known := latestHomes{}, map[string]*wire.Home{}
	for _, cell := range m.Cells.Names() {
		if standing := m.quickStanding(ctx, cell); standing != nil {
			known[cell] = standing.Tenant.Home
			latest.add(standing.Tenant)
		}
	}
	for _, cell := range slices.Sorted(maps.Keys(known)) {
		if home := latest[m.Tenant]; homes.Compare(known[cell], home) != 0 || known[cell].Cell != home.Cell {
			if err := m.tell(ctx, cell, home); errors.Is(err, ErrTwoOwners) {
				return err
			}
		}
	}
	return nil
}

// CopyAgain brings a cell the records of a tenant that it awaits, and then the receipt. The cell
// takes them only at the start of a replay. At any other time they fence it, since its lost
// history's calls for that tenant have yet to be replayed.
//
// A mover may be copying them too, and put this copy out of step. It then goes on from where they stand.
func (m Mover) CopyAgain(ctx context.Context, cell string) error {
	const tries = 5
	err := m.copyIfAwaited(ctx, cell)
	for try := 1; try < tries && errors.Is(err, ErrOutOfStep); try++ {
		err = m.copyIfAwaited(ctx, cell)
	}
	return err
}

func (m Mover) copyIfAwaited(ctx context.Context, cell string) error {
	destination, err := m.Cells.Standing(ctx, cell, m.Tenant)
	if err == nil && destination.Tenant.Awaited != nil {
		err = m.copyAgain(ctx, destination)
	}
	if err != nil {
		return fmt.Errorf("cell %s has lost the records of %s, and they could not be copied again: %w", cell, m.Tenant, err)
	}
	return nil
}

func (m Mover) copyAgain(ctx context.Context, destination *wire.Standing) error {
	home := destination.Tenant.Awaited
	source, err := m.bestSource(ctx, destination)
	if err != nil {
		return err
	}
	if transfer.TooFarAhead(destination.NowMs, source.NowMs) {
		return ErrTimesDiffer
	}
	c := m.beginCopy(homes.MoveInto(home, source.Cell))
	c.skipCopied(source, destination)
	for last := false; !last; {
		if last, err = c.copyPage(ctx); err == nil {
			err = m.Cells.Pause(ctx, pageGap)
		}
		if err != nil {
			return err
		}
	}
	return m.step(ctx, home.Cell, learn(home))
}

// bestSource returns the cell whose state is from the tenant's latest stay. That is the one it came
// from, unless that was restored too. Only then is a cell asked that the tenant left earlier.
func (m Mover) bestSource(ctx context.Context, destination *wire.Standing) (best *wire.Standing, err error) {
	home := destination.Tenant.Awaited
	ask := func(cell string) (*wire.Standing, error) {
		// A cell gives pages only for the home that it knows, and may not have heard of a later move.
		if err := m.tell(ctx, cell, home); err != nil {
			return nil, fmt.Errorf("cell %s: %w", cell, err)
		}
		return m.Cells.Standing(ctx, cell, m.Tenant)
	}
	if !slices.Contains(m.Retired, home.From) {
		if best, err = ask(home.From); err != nil {
			return nil, err
		}
	}
	for _, left := range slices.Backward(home.Departures) {
		if left.Cell == home.From || left.Cell == home.Cell || best != nil && left.Version <= max(best.Tenant.Stay, destination.Tenant.Stay) {
			continue
		}
		if !slices.Contains(m.Cells.Names(), left.Cell) {
			m.Say("the configuration lacks cell %s, which had %s later than the others remember: only what the action logs have of that stay comes back", left.Cell, m.Tenant)
			continue
		}
		other, err := ask(left.Cell)
		if err != nil {
			return nil, err
		}
		if best == nil || other.Tenant.Stay > best.Tenant.Stay {
			best = other
		}
	}
	if best == nil {
		return nil, fmt.Errorf("cell %s has been retired, and no other that had it is left", home.From)
	}
	return best, nil
}
