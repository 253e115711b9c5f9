package balance

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"larchfield.example/unidose/internal/core/engine/homes"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/ops/mover"
)

const (
	// movesAtOnce is how many tenants are copied side by side.
	movesAtOnce = 8
	// A move that fails may have held its tenant's tasks. So that tenant is left alone for a while, and twice as long each time.
	firstRetry, lastRetry = 15 * time.Second, 10 * time.Minute
)

// A Round is one plan, with what it was made from.
type Round struct {
	Cells []Cell
	// Moves begins with those that an earlier round left unfinished.
	Moves []Move
	// Seconds is how long the loads were counted for.
	Seconds int

	picture *picture
}

// Refusing reports whether any cell is.
func (r Round) Refusing() bool {
	return slices.ContainsFunc(r.Cells, func(cell Cell) bool { return cell.Refusing })
}

// A Balancer takes all that it must know of earlier moves from the cells' logs. So it may die at any
// point, or run beside another: of two plans that know nothing of each other, a cell takes one.
type Balancer struct {
	// Reaches is as for Plan.
	Reaches func(tenant, from, to string) bool
	// MoverOf returns a mover for one goroutine.
	MoverOf func(tenant string) mover.Mover
	// Moved is told how each move has ended.
	Moved  func(Move, error)
	Now    func() time.Time
	Random func() uint64

	mutex  sync.Mutex
	failed map[string]failure
}

type failure struct {
	at   time.Time
	wait time.Duration
}

// Plan changes nothing.
func (b *Balancer) Plan(readings []Reading) Round {
	p := pictureOf(readings)
	cells := p.measured(b.hasJustFailed)
	unfinished := slices.DeleteFunc(p.unfinished(), func(move Move) bool { return b.hasJustFailed(move.Tenant) })
	return Round{Cells: cells, Moves: append(unfinished, Plan(cells, b.Reaches)...), Seconds: p.seconds, picture: p}
}

func (b *Balancer) hasJustFailed(tenant string) bool {
	last, failed := b.failed[tenant]
	return failed && b.Now().Before(last.at.Add(last.wait))
}

// Apply makes a round's moves, and returns how many have failed. One that another command has overtaken has not.
func (b *Balancer) Apply(ctx context.Context, round Round) (failed int) {
	plans := map[string]mover.Plan{}
	for name, cell := range round.picture.cells {
		// A cell's time moves in steps, so chance tells two plans of one step apart.
		after := homes.LastPlanUS(name, cell.List)
		plans[name] = mover.Plan{US: max(cell.NowMs*1000, after) + 1 + int64(b.Random()%100_000), AfterUS: after}
	}
	var moving errgroup.Group
	moving.SetLimit(movesAtOnce)
	for _, move := range round.Moves {
		plan := plans[move.From]
		plan.From = round.picture.homeOf(move.Tenant)
		moving.Go(func() error {
			if ctx.Err() != nil {
				return nil
			}
			err := b.move(ctx, move, plan, round.picture.owned[move.Tenant].GetMove())
			b.mutex.Lock()
			defer b.mutex.Unlock()
			if b.Moved(move, err); b.note(move.Tenant, err) {
				failed++
			}
			return nil
		})
	}
	_ = moving.Wait() // None returns an error.
	return failed
}

func (b *Balancer) move(ctx context.Context, move Move, plan mover.Plan, begun *wire.Move) error {
	m := b.MoverOf(move.Tenant)
	if begun != nil && begun.To != move.To {
		if err := m.Undo(ctx, begun.To); err != nil {
			return fmt.Errorf("undoing its move to cell %s: %w", begun.To, err)
		}
	}
	m.Plan = &plan
	return m.Move(ctx, move.To)
}

func (b *Balancer) note(tenant string, err error) (failed bool) {
	if err == nil || errors.Is(err, mover.ErrOvertaken) {
		delete(b.failed, tenant)
		return false
	}
	if b.failed == nil {
		b.failed = map[string]failure{}
	}
	b.failed[tenant] = failure{b.Now(), min(max(firstRetry, 2*b.failed[tenant].wait), lastRetry)}
	return true
}
