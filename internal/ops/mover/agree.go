package mover

import (
	"context"
	"errors"
	"fmt"
	"time"

	"larchfield.example/unidose/internal/core/engine/homes"
	"larchfield.example/unidose/internal/core/wire"
)

// ErrFencedAnother is why a replay must start over. The other cell's calls belong in its logs too.
var ErrFencedAnother = errors.New(`it is now fenced too: restart the outside systems, fetch their logs again, and run this for that cell and then for this one, as "A fenced cell" in the runbook says`)

// ErrOtherHistory is why a fence can't be lifted from disks that the other cells have left behind.
var ErrOtherHistory = errors.New("neither move is the later, so restore this cell from a backup that is older than both or newer than both, or start it on empty disks")

const firstPageTimeout = 10 * time.Second

// Agree returns nil if a cell that is in a replay may serve beside another. RecallHomes tells it what
// it has forgotten, but its disks may also remember a move that the other has forgotten and gone on
// without. The move then counts, and the other cell is fenced.
func (m Mover) Agree(ctx context.Context, replaying, other string) error {
	before, err := m.Cells.Tenancies(ctx, replaying)
	if err != nil {
		return err
	}
	theirs, err := m.Cells.Tenancies(ctx, other)
	if err != nil {
		return errors.Join(ErrUnasked, err)
	}
	if home := homes.Forgotten(theirs, before); home != nil && isLater(home, theirs) {
		// A cell that was fenced by a restore asks in its turn, whether it gets the logs or other disks.
		if m.Tenant = home.Tenant; theirs.Disputed {
			err = ErrFencedAnother // An earlier run may have died before it could say so.
		} else if !theirs.Fenced {
			if err = m.remind(ctx, replaying, other); err == nil {
				return m.Agree(ctx, replaying, other)
			}
		}
		if err != nil {
			return fmt.Errorf("cell %s does not know that %s moved to cell %s: %w", other, home.Tenant, home.Cell, err)
		}
	}
	after, err := m.Cells.Tenancies(ctx, replaying)
	if err != nil {
		return err
	}
	if home := homes.Forgotten(after, theirs); home != nil {
		if !isLater(home, after) {
			return fmt.Errorf("cell %s has %s too: %w", other, home.Tenant, ErrOtherHistory)
		}
		return fmt.Errorf("cell %s has only now told of the move of %s to cell %s: run this again", other, home.Tenant, home.Cell)
	}
	return m.shareForgottenMoves(ctx, replaying, other, after, theirs)
}

// shareForgottenMoves has the other cell export its copies of the tasks that the replaying one has
// forgotten. It is told no home that is news to it. If it is fenced, it asks in its own replay.
func (m Mover) shareForgottenMoves(ctx context.Context, replaying, other string, own, theirs *wire.Tenancies) error {
	if theirs.Fenced {
		return nil
	}
	known := map[string]*wire.Home{}
	for _, tenant := range theirs.List {
		known[tenant.Home.Tenant] = tenant.Home
	}
	for _, tenant := range own.List {
		home, their := tenant.Home, known[tenant.Home.Tenant]
		if tenant.Awaited != nil || home.ForgottenMove <= their.GetForgottenMove() || homes.Compare(home, their) > 0 {
			continue
		}
		m.Tenant = home.Tenant
		sealed, err := m.Cells.Standing(ctx, replaying, m.Tenant)
		if err == nil {
			err = m.tell(ctx, other, sealed.Tenant.Home)
		}
		if err != nil {
			return fmt.Errorf("cell %s could not be told to export its copies of the records of %s: %w", other, m.Tenant, err)
		}
		m.Say("cell %s now exports its copies of the records of %s: an archive that follows it must read it again from the start", other, m.Tenant)
	}
	return nil
}

func isLater(home *wire.Home, than *wire.Tenancies) bool {
	known := latestHomes{}
	known.add(than.List...)
	return homes.Compare(home, known[home.Tenant]) > 0
}

// remind gives a cell the home that it has forgotten. It returns nil if that needed no fence.
func (m Mover) remind(ctx context.Context, witness, cell string) error {
	standing, err := m.Cells.Standing(ctx, witness, m.Tenant)
	if err != nil {
		return err
	}
	home := homes.Latest(standing.Tenant)
	if err = m.tell(ctx, cell, home); err == nil && home.Cell == cell {
		// The first page fences the cell, which may then only answer 503.
		copying, cancel := context.WithTimeout(ctx, firstPageTimeout)
		defer cancel()
		err = m.copyIfAwaited(copying, cell)
	}
	switch {
	case m.isFenced(ctx, cell):
		return ErrFencedAnother
	case errors.Is(err, ErrTwoOwners):
		return ErrOtherHistory
	}
	return err
}
