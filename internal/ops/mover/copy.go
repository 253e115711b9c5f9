package mover

import (
	"context"
	"errors"
	"fmt"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/engine/transfer"
	"larchfield.example/unidose/internal/core/wire"
)

const (
	// pageGap leaves both cells to their tasks while the bulk is copied.
	pageGap = 2 * time.Millisecond
	// The tenant is frozen once a pass has had no more than shortPass records to copy.
	shortPass = 1024
	// drainGap is how often a frozen tenant's last tasks are looked for.
	drainGap = 10 * time.Millisecond
	// pageTries is how many times in a row a page may be refused.
	pageTries = 5
	// roomGap is how many records are copied between two looks at the destination's disks. They fit in what a full one has left.
	roomGap = 8192
)

// Progress says how far a copy has got. A slot holds any tenant's record.
type Progress struct {
	Records        int
	Slot, LastSlot uint64
}

// A copier copies the records of one move.
type copier struct {
	Mover
	// reached is a version that the destination is known to have reached.
	reached  *wire.CellVersion
	move     *wire.Move
	progress Progress
	// swept is the last key of stored state that the pages have covered.
	swept []byte
	// parked is how far they have come in the queue of parked tasks, which ends at parkedTail.
	parked, parkedTail uint64
	// events is how far they have come in the log of those.
	events     *wire.LogSlot
	moreEvents bool
	// hadRoomAt is how many records had been copied at the last such look.
	hadRoomAt int
}

func (m Mover) beginCopy(move *wire.Move) *copier {
	m.Say("copying the records of %s from cell %s to cell %s", m.Tenant, move.From, move.To)
	return &copier{Mover: m, move: move}
}

// skipCopied goes on from where an earlier copy left off, if there was one.
func (c *copier) skipCopied(source, destination *wire.Standing) {
	c.events = destination.Tenant.Feed.GetCopied()
	if transfer.CopiedFrom(destination.Tenant, source.Cell, source.Incarnation) {
		c.progress.Slot = destination.Tenant.CopiedThrough
	}
}

// caughtUp reports whether the pages have reached the end of the events, the records, the state and the parked tasks.
func (c *copier) caughtUp() bool {
	return !c.moreEvents && c.progress.Slot >= c.progress.LastSlot && string(c.swept) == engine.SweepEnd && c.parked >= c.parkedTail
}

// copyAll returns nil once the tenant is frozen and every record is copied.
func (c *copier) copyAll(ctx context.Context) error {
	if err := c.copyBulk(ctx); err != nil {
		return err
	}
	c.Say("holding new %ss until those in flight have ended", c.App.Words.Task)
	if err := c.step(ctx, c.move.From, &wire.MoveStep{Kind: &wire.MoveStep_Freeze{Freeze: c.move}}); err != nil {
		if errors.Is(err, ErrOutOfStep) {
			if why := c.look(ctx); why != nil {
				return why
			}
			// The doubt that refused the freeze may be settled by now, with the move still on.
			return c.giveUp(ctx, c.move, err)
		}
		return err
	}
	for {
		if last, err := c.copyPage(ctx); last || err != nil {
			return err
		}
		if !c.caughtUp() {
			continue
		}
		if err := errors.Join(c.Cells.Pause(ctx, drainGap), c.look(ctx)); err != nil {
			return err
		}
	}
}

// copyBulk chases the source's newest slot, while the source serves as usual.
func (c *copier) copyBulk(ctx context.Context) error {
	for {
		if err := c.look(ctx); err != nil {
			return err
		}
		swept, before := string(c.swept) == engine.SweepEnd, c.progress.Records
		for !c.caughtUp() {
			if _, err := c.copyPage(ctx); err != nil {
				return err
			}
			if err := errors.Join(c.Cells.Pause(ctx, pageGap), c.checkRoom(ctx)); err != nil {
				return err
			}
		}
		if swept && c.progress.Records-before <= shortPass {
			return nil
		}
	}
}

// look notes the source's newest slot, and undoes the move if a call is in doubt.
func (c *copier) look(ctx context.Context) error {
	source, err := c.Cells.Standing(ctx, c.move.From, c.Tenant)
	if err != nil {
		return err
	}
	if source.InDoubt > 0 {
		return c.giveUp(ctx, c.move, c.errInDoubt(source))
	}
	c.progress.LastSlot = source.LastSlot
	return nil
}

// checkRoom undoes the move if the destination's disks have filled.
func (c *copier) checkRoom(ctx context.Context) error {
	if c.progress.Records-c.hadRoomAt < roomGap {
		return nil
	}
	destination, err := c.Cells.Standing(ctx, c.move.To, c.Tenant)
	if c.hadRoomAt = c.progress.Records; err == nil && destination.DisksFull {
		return c.giveUp(ctx, c.move, ErrNoRoom)
	}
	return err
}

// copyPage fetches a refused page afresh, since a destination can't tell one that was long on
// its way from one whose source's time is behind.
func (c *copier) copyPage(ctx context.Context) (last bool, err error) {
	for range pageTries {
		if last, err = withFreshSeal(func() (bool, error) { return c.carryPage(ctx) }); !errors.Is(err, ErrOutOfStep) {
			break
		}
	}
	return last, err
}

func (c *copier) carryPage(ctx context.Context) (last bool, err error) {
	page, err := c.Cells.Page(ctx, c.move.From, c.Tenant, c.progress.Slot, c.swept, c.parked, c.events)
	if err != nil {
		return false, err
	}
	if page.GetMove().GetVersion() != c.move.Version {
		return false, ErrOutOfStep
	}
	if err := c.checkVersion(ctx, page.Version); err != nil {
		return false, err
	}
	if len(page.Residents) > 0 {
		if c.Residents == nil {
			return false, c.giveUp(ctx, c.move, ErrHasResidents)
		}
		return false, c.Residents(ctx, page.Residents) // The same page is then read again.
	}
	if page.Unplanned != "" {
		return false, c.giveUp(ctx, c.move, fmt.Errorf("%s %s: %w", c.App.Words.Task, page.Unplanned, ErrUnplanned))
	}
	if err := c.step(ctx, c.move.To, &wire.MoveStep{Kind: &wire.MoveStep_Copy{Copy: page}}); err != nil {
		return false, err
	}
	c.swept, c.parked, c.parkedTail = page.SweptThrough, page.ParkedThrough, page.ParkedTail
	c.events, c.moreEvents = page.Events.End(), page.Events.GetMore()
	p := &c.progress
	p.Records, p.Slot, p.LastSlot = p.Records+len(page.Records)+len(page.Parked), page.Through, max(p.LastSlot, page.Through)
	c.Copied(*p)
	return page.Last, nil
}

// checkVersion is for each page, since the source may be raised at any time.
func (c *copier) checkVersion(ctx context.Context, source *wire.CellVersion) error {
	if c.reached.Covers(source) {
		return nil
	}
	destination, err := c.Cells.Standing(ctx, c.move.To, c.Tenant)
	if err != nil {
		return err
	}
	if c.reached = destination.Version; !c.reached.Covers(source) {
		return c.giveUp(ctx, c.move, c.errOlder(destination, source))
	}
	return nil
}
