// Package mover drives a tenant's move from one cell to another.
//
// It keeps no state, and no promise rests on it: each step is a command in a
// cell's log, which refuses one that is out of turn (see package engine). So a
// mover may die at any point, run twice, or run beside another.
package mover

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/engine/homes"
	"larchfield.example/unidose/internal/core/engine/transfer"
	"larchfield.example/unidose/internal/core/wire"
)

// ErrOutOfStep is a cell's word that the move is not at the stage for a step.
var ErrOutOfStep = errors.New("the move was undone, by another command, by a new incident or because it held up new requests too long")

// ErrBadSeal is a cell's word that it can't tell a page or a home from a forgery. The key that
// sealed it may have been replaced on the way, and then a fresh one will do.
var ErrBadSeal = errors.New("a cell does not believe what was brought from another")

// maxFetches is how often a page or a home is fetched before its seal is given up on.
const maxFetches = 3

// ErrUnplanned is why a tenant may not go without a history that only a task's plan could name.
var ErrUnplanned = errors.New("this build's rules can't plan it, and what it did may still count: mend the rules, or wait until it is older than the window")

// ErrHandedOver is why a move can no longer be undone.
var ErrHandedOver = errors.New("it has been handed over; to take it back, move it again")

// ErrOvertaken is why a tenant is not where this move was to take it.
var ErrOvertaken = errors.New("another command's move came first")

// ErrTimesDiffer is why a tenant may not go to a cell that would age its histories.
var ErrTimesDiffer = errors.New("the destination's time is ahead of the source's, so what is recent would stop counting early")

// ErrNoRoom is why a tenant may not go to a cell that would refuse its tasks, and that its records could stop.
var ErrNoRoom = errors.New("the destination's disks are full")

// Cells reaches each cell by name. Every method resends until it has an answer.
type Cells interface {
	Names() []string
	Standing(ctx context.Context, cell, tenant string) (*wire.Standing, error)
	Tenancies(ctx context.Context, cell string) (*wire.Tenancies, error)
	Page(ctx context.Context, cell, tenant string, after uint64, sweptAfter []byte, parkedAfter uint64, eventsAfter *wire.LogSlot) (*wire.Page, error)
	Step(ctx context.Context, cell, tenant string, step *wire.MoveStep) error
	Pause(ctx context.Context, d time.Duration) error
}

// Mover moves one tenant.
type Mover struct {
	// App gives the words for messages.
	App    *app.Definition
	Cells  Cells
	Tenant string
	// ShortenRetention lets the destination drop the records that are past its own retention.
	ShortenRetention bool
	// Residents, if set, moves those tenants away, for whom a rest can't move.
	Residents func(ctx context.Context, tenants []string) error
	// Retired names the cells that are gone for good.
	Retired []string
	// Plan is nil for a person's move.
	Plan *Plan
	// Say is told of each stage, and Copied of each page.
	Say    func(format string, args ...any)
	Copied func(Progress)
	// Untold is given each cell that could not be told where the tenant is now.
	Untold func(cell string, why error)
}

// A Plan is what a balancer knew. Its move fails with ErrOvertaken if that is out of date.
type Plan struct {
	From *wire.Home
	// US and AfterUS are as in a wire.Move.
	US, AfterUS int64
}

// announceTimeout keeps a cell that is down from holding up the end of a move.
const announceTimeout = 2 * time.Second

// Move returns nil once that cell owns the tenant. It takes up a move to that
// cell wherever an earlier run left it.
func (m Mover) Move(ctx context.Context, to string) error {
	if err := m.compareHomes(ctx); err != nil {
		return err
	}
	source, err := m.locate(ctx, to)
	if err == nil {
		source, err = m.undoIfItShortens(ctx, source, to)
	}
	if err != nil {
		return err
	}
	var why error
	if source.Cell != to {
		why = m.handOver(ctx, source, to)
	}
	// Whatever became of this attempt, the logs say where the tenant is.
	owner, err := m.locate(ctx, source.Cell)
	if err != nil {
		return errors.Join(why, err)
	}
	if owner.Cell == to {
		m.Say("cell %s serves %s", to, m.Tenant)
		why = nil
	} else if why == nil {
		why = ErrOvertaken
	}
	if why = errors.Join(why, m.announce(ctx, owner)); why != nil {
		return fmt.Errorf("%s is in cell %s: %w", m.Tenant, owner.Cell, why)
	}
	return nil
}

// FinishOrMove is Move for one who would as soon have the tenant in the cell that it is already going to. It returns that cell.
func (m Mover) FinishOrMove(ctx context.Context, to string) (string, error) {
	owner, err := m.locate(ctx, to)
	if err != nil {
		return "", err
	}
	to = cmp.Or(owner.Tenant.Move.GetTo(), to)
	return to, m.Move(ctx, to)
}

// undoIfItShortens keeps a run that is to drop no record from taking up a move that would. It returns the owner afterwards.
func (m Mover) undoIfItShortens(ctx context.Context, source *wire.Standing, to string) (*wire.Standing, error) {
	move := source.Tenant.Move
	if m.ShortenRetention || !move.GetShortensRetention() || move.To != to {
		return source, nil
	}
	m.Say("undoing the move that was begun with a shorter retention")
	if err := undo(ctx, m.Cells, move.From, move); err != nil {
		return nil, err
	}
	return m.locate(ctx, source.Cell)
}

// Undo ends a move to that cell that has not been handed over. One that has can
// only be finished, which Undo then does, and says so in its error.
func (m Mover) Undo(ctx context.Context, to string) error {
	// The source alone decides a move's fate, so the destination may be gone.
	owner, err := m.locate(ctx, cmp.Or(m.claimantBesides(ctx, to), to))
	if err != nil {
		return err
	}
	if move := owner.Tenant.Move; move.GetTo() == to {
		if err := undo(ctx, m.Cells, move.From, move); err != nil {
			return err
		}
		if owner, err = m.locate(ctx, owner.Cell); err != nil {
			return err
		}
	}
	if err := m.announce(ctx, owner); err != nil {
		return err
	}
	if owner.Cell == to {
		return fmt.Errorf("%s is in cell %s: %w", m.Tenant, to, ErrHandedOver)
	}
	m.Say("%s stays in cell %s", m.Tenant, owner.Cell)
	return nil
}

// claimantBesides returns another cell that says at once that it owns the tenant, or "".
func (m Mover) claimantBesides(ctx context.Context, except string) string {
	for _, cell := range m.Cells.Names() {
		if cell != except && m.quickStanding(ctx, cell).GetTenant().GetHome().GetCell() == cell {
			return cell
		}
	}
	return ""
}

// quickStanding returns nil for a cell that does not answer at once.
func (m Mover) quickStanding(ctx context.Context, cell string) *wire.Standing {
	ctx, cancel := context.WithTimeout(ctx, announceTimeout)
	defer cancel()
	standing, err := m.Cells.Standing(ctx, cell, m.Tenant)
	if err != nil {
		return nil
	}
	return standing
}

// locate asks one cell after another until it comes to the owner. If the tenant
// was handed to a cell that has not heard, it gives that cell the receipt. If that cell
// has forgotten the records, it first copies them again.
func (m Mover) locate(ctx context.Context, cell string) (*wire.Standing, error) {
	return withFreshSeal(func() (*wire.Standing, error) { return m.follow(ctx, cell) })
}

// withFreshSeal is for work that fetches something sealed from one cell, and takes it to another.
func withFreshSeal[T any](carry func() (T, error)) (T, error) {
	for fetches := 1; ; fetches++ {
		if result, err := carry(); !errors.Is(err, ErrBadSeal) || fetches == maxFetches {
			return result, err
		}
	}
}

func (m Mover) follow(ctx context.Context, cell string) (*wire.Standing, error) {
	var told *wire.Home
	for {
		standing, err := m.Cells.Standing(ctx, cell, m.Tenant)
		if err != nil {
			return nil, err
		}
		switch home := standing.GetTenant().GetHome(); {
		case standing.Tenant.GetAwaited() != nil:
			err := m.copyIfAwaited(ctx, cell)
			if err != nil && m.isFenced(ctx, cell) { // A cell that the page has fenced may only answer 503.
				err = fmt.Errorf("cell %s has lost the records of %s: %w", cell, m.Tenant, ErrNeedsReplay)
			}
			if err != nil {
				return nil, err
			}
		case homes.Compare(home, told) < 0:
			if err := m.step(ctx, cell, learn(told)); err != nil {
				return nil, fmt.Errorf("giving cell %s the receipt: %w", cell, err)
			}
		case home.GetCell() == cell:
			return standing, nil
		case home.GetFollows() != "":
			rest := m
			rest.Tenant = home.Follows
			owner, err := rest.follow(ctx, cell)
			if err != nil {
				return nil, err
			}
			cell, told = owner.Cell, nil
		default:
			cell, told = home.GetCell(), home
		}
	}
}

// handOver takes the move as far as the point of no return.
func (m Mover) handOver(ctx context.Context, source *wire.Standing, to string) error {
	destination, err := m.Cells.Standing(ctx, to, m.Tenant)
	if err != nil {
		return err
	}
	move := source.Tenant.Move
	if transfer.TooFarAhead(destination.NowMs, source.NowMs) {
		// The destination may only have been slow to answer.
		later, err := m.Cells.Standing(ctx, source.Cell, m.Tenant)
		if err != nil {
			return err
		}
		source.NowMs = later.NowMs
	}
	switch {
	case m.Plan != nil && (m.Plan.From.Cell != source.Cell || m.Plan.From.Arrived != source.Tenant.Home.Arrived):
		return ErrOvertaken
	case move != nil && move.To != to:
		return fmt.Errorf("a move to cell %s is under way: finish or undo that first", move.To)
	case source.Waits, destination.Waits:
		return m.giveUp(ctx, move, m.errWaits())
	case destination.TurnsAway:
		return m.giveUp(ctx, move, fmt.Errorf("cell %s is being retired", to))
	case destination.DisksFull:
		return m.giveUp(ctx, move, ErrNoRoom)
	case source.InDoubt > 0:
		return m.giveUp(ctx, move, m.errInDoubt(source))
	case !destination.Version.Covers(source.Version):
		return m.giveUp(ctx, move, m.errOlder(destination, source.Version))
	case !slices.Equal(source.Instances, destination.Instances):
		return m.giveUp(ctx, move, m.errInstances(source, destination))
	case len(destination.ClosedSystems) > 0:
		return m.giveUp(ctx, move, fmt.Errorf("cell %s has no shim for %s, so %ss would fail there", to, strings.Join(destination.ClosedSystems, ", "), m.App.Words.Task))
	case transfer.TooFarAhead(destination.NowMs, source.NowMs):
		return m.giveUp(ctx, move, ErrTimesDiffer)
	case move == nil:
		if move, err = m.offer(ctx, source, to); err != nil {
			return err
		}
	}
	// An earlier move may have let the destination drop records that this one must bring. So each move offers them all before its freeze.
	copying := m.beginCopy(move)
	if move.Stage == wire.Move_FROZEN {
		copying.skipCopied(source, destination)
	}
	if err := copying.copyAll(ctx); errors.Is(err, ErrOutOfStep) {
		// The destination may refuse the pages of a move that the source still offers, as when its time has jumped ahead.
		return m.giveUp(ctx, move, err)
	} else if err != nil {
		return err
	}
	if destination, err = m.Cells.Standing(ctx, to, m.Tenant); err != nil {
		return err
	}
	if destination.Tenant.Move == nil {
		return ErrOutOfStep
	}
	if destination.DisksFull {
		return m.giveUp(ctx, move, ErrNoRoom)
	}
	// Now that both cells are in the move, neither reassigns the tenant.
	if source, err = m.Cells.Standing(ctx, move.From, m.Tenant); err != nil {
		return err
	}
	if !slices.Equal(source.Instances, destination.Instances) {
		return m.giveUp(ctx, move, m.errInstances(source, destination))
	}
	m.Say("handing over")
	return m.step(ctx, move.From, &wire.MoveStep{Kind: &wire.MoveStep_HandOver{HandOver: destination.Tenant.Move}})
}

func (m Mover) offer(ctx context.Context, source *wire.Standing, to string) (*wire.Move, error) {
	if source.Waits {
		return nil, m.errWaits()
	}
	move := &wire.Move{Tenant: m.Tenant, Version: source.Tenant.Home.Version + 1, From: source.Cell, To: to, ShortensRetention: m.ShortenRetention}
	if m.Plan != nil {
		move.PlanUs, move.AfterPlanUs = m.Plan.US, m.Plan.AfterUS
	}
	err := m.step(ctx, source.Cell, &wire.MoveStep{Kind: &wire.MoveStep_Offer{Offer: move}})
	if m.Plan != nil && errors.Is(err, ErrOutOfStep) {
		err = ErrOvertaken
	}
	return move, err
}

func (m Mover) errWaits() error {
	return errors.New(m.App.Say("that must wait until `{name} unfence` has been given a missing action log: see `{name} status`"))
}

func (m Mover) errInDoubt(source *wire.Standing) error {
	return fmt.Errorf("%d of its %ss have a call in doubt, which only this cell can settle: see `%s doubts`", source.InDoubt, m.App.Words.Task, m.App.Name)
}

func (m Mover) errInstances(source, destination *wire.Standing) error {
	return fmt.Errorf("the cells disagree on its instances: cell %s has %s, and cell %s has %s: see `%s systems`",
		source.Cell, strings.Join(source.Instances, ", "), destination.Cell, strings.Join(destination.Instances, ", "), m.App.Name)
}

func (m Mover) errOlder(destination *wire.Standing, source *wire.CellVersion) error {
	return fmt.Errorf("%s comes from a cell at %s, and cell %s is only at %s: run `%s upgrade` first",
		m.Tenant, source.Text(), destination.Cell, destination.Version.Text(), m.App.Name)
}

// giveUp undoes the move, if there is one, and returns why.
func (m Mover) giveUp(ctx context.Context, move *wire.Move, why error) error {
	if move == nil {
		return why
	}
	return errors.Join(why, undo(ctx, m.Cells, move.From, move))
}

// undo is content with a move that has already ended, in either way.
func undo(ctx context.Context, cells Cells, cell string, move *wire.Move) error {
	if err := cells.Step(ctx, cell, move.Tenant, &wire.MoveStep{Kind: &wire.MoveStep_Undo{Undo: move}}); !errors.Is(err, ErrOutOfStep) {
		return err
	}
	return nil
}

// announce tells every cell where the tenant is. That shortens redirects, and
// releases a destination that still waits for a move which was undone.
func (m Mover) announce(ctx context.Context, owner *wire.Standing) (refused error) {
	home := owner.Tenant.Home
	for _, cell := range m.Cells.Names() {
		if cell == owner.Cell || home.Version == 0 {
			continue
		}
		if err := m.tell(ctx, cell, home); errors.Is(err, ErrTwoOwners) {
			refused = err
		} else if err != nil {
			m.Untold(cell, err)
		}
	}
	return refused
}

func (m Mover) tell(ctx context.Context, cell string, home *wire.Home) error {
	ctx, cancel := context.WithTimeout(ctx, announceTimeout)
	defer cancel()
	err := m.step(ctx, cell, learn(home))
	if errors.Is(err, ErrOutOfStep) {
		return fmt.Errorf("cell %s contradicts that %s is in cell %s: %w", cell, m.Tenant, home.Cell, ErrTwoOwners)
	}
	return err
}

func learn(home *wire.Home) *wire.MoveStep {
	return &wire.MoveStep{Kind: &wire.MoveStep_Learn{Learn: home}}
}

func (m Mover) step(ctx context.Context, cell string, step *wire.MoveStep) error {
	return m.Cells.Step(ctx, cell, m.Tenant, step)
}
