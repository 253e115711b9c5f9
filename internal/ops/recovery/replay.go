// Package recovery brings a cell that has forgotten something back into service, by replaying the action logs.
package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/engine/homes"
	"larchfield.example/unidose/internal/core/engine/waiting"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/ops/mover"
	"larchfield.example/unidose/once/onceclient"
)

// ReplayCells reaches each cell by name. Every method resends until it has an answer.
type ReplayCells interface {
	mover.Cells
	Attempts(ctx context.Context, cell, system string, after uint64, parked string) (onceclient.CallAttempts, error)
	Replay(ctx context.Context, cell string, step *wire.ReplayStep) error
	Act(ctx context.Context, cell string, act *wire.Act) error
	Acts(ctx context.Context, cell string) ([]*wire.Act, error)
}

// Replay shows a fenced cell what the action logs have and it lacks, and then lifts its fence. It
// keeps no state, and it is the cell that decides what a line means: see package engine. So it may
// die at any point and be run again.
//
// Whoever starts it attests that the cell was fenced, then each system was restarted, and then its
// log was read. So a call that the logs lack never happened.
type Replay struct {
	App   *app.Definition
	Cells ReplayCells
	Cell  string
	// Restored are the instances that the cell has, and Configured those that it is to go by. Nil is one of each system.
	Restored, Configured *wire.Instances
	// Neighbours are those that other cells call, with which it may exchange tenants.
	Neighbours []*wire.Instance
	// Added says that the cell began with no tenant, so only a move can have given it one.
	Added bool
	// Strangers names the cells with which it shares no system.
	Strangers []string
	// Heirs has that of each retired cell.
	Heirs map[string]string
	// Logs has the files of each instance's action log, oldest first, by its label.
	Logs map[string][]io.ReaderAt
	// Without has the labels of the instances whose logs are missing. Their tenants wait, and so do those of AlsoWaiting.
	Without, AlsoWaiting []string
	// Waiting is as the cell tells it. Run asks again.
	Waiting *wire.Waiting
	// Settling has the labels of the instances that the cell's shims ask to settle its mark.
	Settling map[string]bool
	// Unlogged has those of the instances that are known to keep no action log.
	Unlogged map[string]bool
	// Unsent has the fields of requests that an instance is never told, by its label.
	Unsent map[string][]string
	// Shims names those that may front each instance, by its label.
	Shims map[string][]string
	// Despite has the calls at which a log does not look whole, though the operator knows that it is.
	Despite []string
	// WholeSince, if it is before the retention began, is the operator's word that every log is
	// whole from then on. A forgotten task that waited for longer than retention then comes back too.
	WholeSince time.Time
	// LostAt, unless zero, is the operator's word that the forgotten history had ended by then.
	LostAt time.Time
	// RiskTwoOwners goes on without the cells that can't be reached.
	RiskTwoOwners bool
	Why           string

	// Say is told of each stage, and Random gives the ids of the run and the act.
	Say    func(format string, args ...any)
	Random func() uint64
	// Confirm gets the operator's word that the logs just named are whole. It is given the labels of those that may lack
	// an act: one that can't have the mark, or an empty one that a forgotten task may have called. Where it is nil, to have given them is that word.
	Confirm func(risky []string) error
	// Serial says that Cells may be used only by the goroutine that calls Run.
	Serial bool
}

// maxPageBytes keeps the entry of a page to some tens of milliseconds.
const maxPageBytes = 128 << 10

// Run returns nil once the cell is no longer fenced, and serves every tenant whose logs were given. It replays
// nothing if there is any sign that a log is not whole, and waits out the cell's horizon.
func (r Replay) Run(ctx context.Context) error {
	// A cell that has never had a task may be fenced only by this run, and then no copy can have its mark.
	before, err := r.Cells.Tenancies(ctx, r.Cell)
	if err != nil {
		return err
	}
	r.Waiting = before.Waiting
	if err := r.checkLabels(); err != nil {
		return err
	}
	isFenced := before.Fenced || r.Waiting == nil // If it is neither, it will say so.
	if isFenced {
		if err := r.liftFence(ctx, before.Horizon.GetMark()); err != nil || r.Waiting == nil && before.LeftOut == nil {
			return err
		}
		after, err := r.Cells.Tenancies(ctx, r.Cell)
		if err != nil {
			return err
		}
		r.Waiting = after.Waiting
	}
	ended, err := r.endWait(ctx)
	if err == nil && !ended && !isFenced {
		r.Say("nothing was replayed, since all that wait still lack a log")
	}
	return err
}

func (r Replay) liftFence(ctx context.Context, mark uint64) error {
	if err := r.checkLogsAreGiven(r.Instances()); err != nil {
		return err
	}
	lift, err := r.begin(ctx)
	if err != nil {
		return err
	}
	known, err := r.Cells.Tenancies(ctx, r.Cell)
	if err != nil {
		return err
	}
	callers := r.knownCallers(known)
	covered, err := r.scopeOfFence(callers, waiting.Either(known.Waiting.GetTenants(), known.LeftOut))
	if err != nil {
		return err
	}
	r.Say("holding the logs against cell %s", r.Cell)
	found, err := r.search(ctx, covered, lift.Unasked, mark)
	if err != nil {
		return err
	}
	if err := found.checkLostAt(); err != nil {
		return err
	}
	if err := r.show(ctx, found, lift); err != nil {
		return err
	}
	if !r.LostAt.IsZero() {
		lift.LostAtMs = max(1, r.LostAt.UnixMilli())
		r.Why += " (it was lost at " + r.LostAt.Format(time.RFC3339) + ")"
	}
	if err := r.awaitHorizon(ctx, found.mark, lift.LostAtMs); err != nil {
		return err
	}
	// A replay takes long enough for another cell's disks to have been changed meanwhile.
	if err := r.agree(ctx, lift); err != nil {
		return err
	}
	lift.Waiting = found.whoWaits(callers)
	return r.lift(ctx, found, lift)
}

// show gives the cell the traces of all that was found.
func (r Replay) show(ctx context.Context, found *search, lift *wire.Fence) (err error) {
	if lift.OnWord, err = found.takeWord(); err != nil {
		return err
	}
	r.Say(r.App.Say("replaying %d {task}s; the logs reach position %d"), len(found.lives), found.highest)
	// Each page is made while the cell takes the one before.
	for page, rest := []*wire.Trace(nil), found.lives; len(page)+len(rest) > 0; {
		ready := page
		var making errgroup.Group
		making.Go(func() (err error) {
			page, err = found.nextPage(rest)
			rest = rest[len(page):]
			return err
		})
		if err := cmp.Or(found.send(ctx, lift, ready), making.Wait()); err != nil {
			return err
		}
	}
	return found.showLostFacts(ctx, lift)
}

func (r Replay) lift(ctx context.Context, found *search, lift *wire.Fence) error {
	lift.LoggedPosition, lift.Despite = found.highest, r.Despite
	if !r.WholeSince.IsZero() {
		r.Why += " (the logs are whole since " + r.WholeSince.Format(time.RFC3339) + ")"
	}
	if err := r.nameLostTime(ctx, found.cell.RememberedUS); err != nil {
		return err
	}
	return r.Cells.Act(ctx, r.Cell, &wire.Act{Id: r.Random() | 1, Why: r.Why, Kind: &wire.Act_Unfence{Unfence: lift}})
}

// nameLostTime comes before the fence is lifted, after which a second run could not tell it.
func (r Replay) nameLostTime(ctx context.Context, rememberedUS int64) error {
	if r.App.Recovery.Unlogged == "" {
		return nil
	}
	from := "the cell's beginning"
	if rememberedUS != 0 {
		from = time.UnixMicro(rememberedUS).UTC().Format(time.RFC3339)
	}
	r.Say("the lost time is from %s until the cell serves: senders must send its %s again, since no log gives those back", from, r.App.Recovery.Unlogged)
	known, err := r.Cells.Tenancies(ctx, r.Cell)
	for _, tenant := range known.GetList() {
		whom := tenant.Home.Tenant
		if cell, isRest := homes.CutRest(whom); isRest {
			whom = r.App.Say("each {tenant} that was in cell ") + cell
		}
		if tenant.Orphaned {
			r.Say("for %s the lost time is from the beginning, since its state was lost with a retired cell", whom)
		}
	}
	return err
}

func (s *search) nextPage(lives []lifeAt) (page []*wire.Trace, err error) {
	for bytes := 0; bytes < maxPageBytes && len(page) < len(lives); {
		trace, err := s.trace(lives[len(page)])
		if err != nil {
			return nil, err
		}
		page, bytes = append(page, trace), bytes+trace.SizeVT()
	}
	return page, nil
}

func (s *search) send(ctx context.Context, lift *wire.Fence, page []*wire.Trace) error {
	if len(page) == 0 {
		return nil
	}
	at := lift.Replay
	lift.Replay = &wire.Replay{Run: at.Run, Pages: at.Pages + 1, WaitingMark: at.WaitingMark}
	return s.Cells.Replay(ctx, s.Cell, &wire.ReplayStep{After: at, Traces: page, LeftOut: s.scope.leftOut()})
}

func (r Replay) retired() []string { return slices.Sorted(maps.Keys(r.Heirs)) }

// begin starts the run, and puts each tenant that moved in the lost time where it belongs. It
// returns what the act that lifts the fence must carry so far.
func (r Replay) begin(ctx context.Context) (*wire.Fence, error) {
	lift, err := mover.RecallHomes(ctx, r.Cells, r.Cell, r.Heirs)
	if err != nil && !(r.RiskTwoOwners && errors.Is(err, mover.ErrUnasked)) {
		return nil, err
	}
	lift.Replay = &wire.Replay{Run: r.Random()}
	if err := r.Cells.Replay(ctx, r.Cell, &wire.ReplayStep{After: lift.Replay, Homes: lift.Homes, Retired: r.retired()}); err != nil {
		return nil, err
	}
	if err := r.recallInstances(ctx); err != nil {
		return nil, err
	}
	for _, home := range lift.Homes {
		r.Say("%s is in cell %s", home.Tenant, home.Cell)
	}
	if err := r.agree(ctx, lift); err != nil {
		return nil, err
	}
	known, err := r.Cells.Tenancies(ctx, r.Cell)
	if err != nil {
		return nil, err
	}
	for _, tenant := range known.List {
		if tenant.Awaited == nil {
			continue
		}
		m := mover.Mover{App: r.App, Cells: r.Cells, Tenant: tenant.Home.Tenant, Retired: r.retired(), Say: r.Say, Copied: func(mover.Progress) {}}
		if err := m.CopyAgain(ctx, r.Cell); err != nil && !r.RiskTwoOwners {
			return nil, fmt.Errorf("%w. If cell %s, or another that could not be asked, is fenced too, run this for that cell, and then again for this one", err, tenant.Awaited.From)
		} else if err != nil {
			r.Say("%v. It gets 503 until it has been moved here again", err)
		}
	}
	return lift, nil
}

// agree fails unless each other cell that serves has the tenants where this one has them.
func (r Replay) agree(ctx context.Context, lift *wire.Fence) (failed error) {
	m := mover.Mover{App: r.App, Cells: r.Cells, Say: r.Say, Copied: func(mover.Progress) {}}
	for _, other := range r.Cells.Names() {
		if other == r.Cell || slices.Contains(lift.Unasked, other) {
			continue
		}
		if err := m.Agree(ctx, r.Cell, other); r.RiskTwoOwners && errors.Is(err, mover.ErrUnasked) {
			lift.Unasked = append(lift.Unasked, other)
		} else {
			failed = errors.Join(failed, err)
		}
	}
	return failed
}
