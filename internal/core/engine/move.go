package engine

import (
	"cmp"
	"fmt"
	"slices"

	"larchfield.example/unidose/internal/core/wire"
)

// A tenant moves in these steps, each a command in one cell's log:
//
//	source       offer ........... freeze, drain ........ hand over
//	destination         copy, copy ............... copy the last .......... learn
//
// The source alone decides a move's fate, by giving the tenant's home the move's
// version: with the destination's name if it hands over, and with its own if the
// move is undone. Every later step of that move is then out of date.

// maxFrozenTicks is how long a tenant is held for a mover that may have died.
const maxFrozenTicks = 50

// progress is all that a step can change of a move's stage. A page in the middle, or a resend, changes none of it.
type progress struct {
	home, awaited *wire.Home
	fence         *wire.Fence
	version       uint64
	stage         wire.Move_Stage
}

func (e *Engine) progressOf(name string) progress {
	tenant := e.tenancy(name)
	return progress{tenant.GetHome(), tenant.GetAwaited(), e.state.Fence, tenant.GetMove().GetVersion(), tenant.GetMove().GetStage()}
}

// moveStep takes a step, and records it as an act if it has got the move anywhere.
func (e *Engine) moveStep(step *wire.MoveStep) Refusal {
	before := e.progressOf(TenantOf(step))
	refusal := e.takeStep(step)
	if e.progressOf(TenantOf(step)) != before {
		e.fileAct(actOf(step))
	}
	return refusal
}

func actOf(step *wire.MoveStep) *wire.Act {
	shown := &wire.MoveStep{Kind: step.Kind}
	if page := step.GetCopy(); page != nil {
		shown.Kind = &wire.MoveStep_Copy{Copy: &wire.Page{Move: page.Move, Last: page.Last}}
	}
	why := fmt.Sprintf("%s is in cell %s", TenantOf(step), step.GetLearn().GetCell())
	if move := moveOf(step); move != nil {
		why = fmt.Sprintf("%s from cell %s to cell %s", move.Tenant, move.From, move.To)
	}
	return &wire.Act{By: step.By, Why: wire.KindOfStep(step) + ": " + why, Kind: &wire.Act_Move{Move: shown}}
}

func (e *Engine) takeStep(step *wire.MoveStep) Refusal {
	if e.Halt() != "" && !e.takesInReplay(step) {
		return Halted
	}
	switch kind := step.GetKind().(type) {
	case *wire.MoveStep_Offer:
		return e.offer(kind.Offer)
	case *wire.MoveStep_Freeze:
		return e.freeze(kind.Freeze)
	case *wire.MoveStep_Undo:
		return e.undo(kind.Undo)
	case *wire.MoveStep_HandOver:
		return e.handOver(kind.HandOver)
	case *wire.MoveStep_Copy:
		return e.copyPage(kind.Copy)
	case *wire.MoveStep_Learn:
		return e.learn(kind.Learn)
	}
	return OutOfStep
}

// TenantOf returns the tenant that a step is about.
func TenantOf(step *wire.MoveStep) string {
	return cmp.Or(moveOf(step).GetTenant(), step.GetLearn().GetTenant())
}

func moveOf(step *wire.MoveStep) *wire.Move {
	return cmp.Or(step.GetOffer(), step.GetFreeze(), step.GetUndo(), step.GetHandOver(), step.GetCopy().GetMove())
}

func sameMove(a, b *wire.Move) bool {
	return a != nil && b != nil && a.Version == b.Version && a.From == b.From && a.To == b.To
}

func atStage(move *wire.Move, stage wire.Move_Stage) *wire.Move {
	return &wire.Move{Tenant: move.Tenant, Version: move.Version, From: move.From, To: move.To, ShortensRetention: move.ShortensRetention, Stage: stage}
}

// outgoing returns the move's tenant if this cell is its source, and it is neither
// done nor undone.
func (e *Engine) outgoing(move *wire.Move) *wire.Tenancy {
	if tenant := e.tenancy(move.GetTenant()); sameMove(tenant.GetMove(), move) && move.From == e.cell {
		return tenant
	}
	return nil
}

func (e *Engine) offer(move *wire.Move) Refusal {
	if e.outgoing(move) != nil {
		return Accepted
	}
	tenant := e.tenancyOrFounding(move.GetTenant())
	if tenant.Home.Cell != e.cell || tenant.Move != nil || move.GetVersion() != tenant.Home.Version+1 ||
		move.From != e.cell || move.To == e.cell || move.To == "" {
		return OutOfStep
	}
	tenant.Move = atStage(move, wire.Move_OFFERED)
	e.keep(tenant)
	return Accepted
}

func (e *Engine) freeze(move *wire.Move) Refusal {
	tenant := e.outgoing(move)
	switch {
	case tenant == nil:
		return OutOfStep
	case tenant.Move.Stage == wire.Move_FROZEN:
	case e.inDoubtOf(move.Tenant) > 0:
		return OutOfStep // It would not drain.
	default:
		tenant.Move, tenant.FrozenTick = atStage(tenant.Move, wire.Move_FROZEN), e.state.Ticks
	}
	return Accepted
}

// drained reports whether the tenant's records in this cell are all there will be.
func (e *Engine) drained(tenant string) bool {
	return e.stage(tenant) == wire.Move_FROZEN && e.heldBy(tenant) == 0
}

func (e *Engine) handOver(move *wire.Move) Refusal {
	tenant := e.outgoing(move)
	if tenant == nil || move.Stage != wire.Move_COPIED || !e.drained(move.Tenant) {
		return OutOfStep
	}
	e.endMove(tenant, move.To)
	e.handOverIncidents(move.Tenant)
	e.dateParked(move.Tenant)
	e.leaveParked(move.Tenant)
	return Accepted
}

// undo may come to the destination too, if the source has been restored and has forgotten the move.
// Should the move prove to have been handed over after all, its records are copied again.
func (e *Engine) undo(move *wire.Move) Refusal {
	tenant := e.tenancy(move.GetTenant())
	if !sameMove(tenant.GetMove(), move) || tenant.Awaited != nil {
		return OutOfStep
	}
	e.endMove(tenant, move.From)
	return Accepted
}

func (e *Engine) endMove(tenant *wire.Tenancy, owner string) {
	e.rehome(tenant, HomeAfter(tenant.Home, tenant.Move, owner))
	tenant.Move, tenant.FrozenTick = nil, 0
}

// rehome raises a tenant's count of moves, by which its serial order goes first. So each of its
// tasks must have a position by now, and a read that still waits must come after them all.
func (e *Engine) rehome(tenant *wire.Tenancy, home *wire.Home) {
	e.placeTasksOf(home.Tenant)
	tenant.Home, tenant.SincePosition = withForgottenMove(home, tenant.Home.ForgottenMove), e.state.LastPosition
	e.noteStay(tenant)
}

// HomeAfter returns a tenant's home once a move has ended and left it with that owner.
func HomeAfter(before *wire.Home, move *wire.Move, owner string) *wire.Home {
	home := &wire.Home{Tenant: move.Tenant, Cell: owner, Version: move.Version, From: before.From, Arrived: before.Arrived, Departures: before.Departures}
	if owner == move.To {
		home.From, home.Arrived = move.From, move.Version
		others := slices.DeleteFunc(slices.Clone(before.Departures), func(left *wire.Departure) bool { return left.Cell == move.From })
		home.Departures = append(others, &wire.Departure{Cell: move.From, Version: move.Version})
	}
	return home
}

// thaw undoes the moves that have held their tenants too long.
func (e *Engine) thaw() {
	for _, tenant := range e.state.Tenants {
		if tenant.Move.GetStage() == wire.Move_FROZEN && e.state.Ticks >= tenant.FrozenTick+maxFrozenTicks {
			e.endMove(tenant, e.cell)
		}
	}
}

func (e *Engine) learn(home *wire.Home) Refusal {
	tenant := e.tenancyOrFounding(home.GetTenant())
	tenant.Home = withForgottenMove(tenant.Home, home.GetForgottenMove())
	switch order := CompareHomes(home, tenant.Home); {
	case order < 0, order == 0 && home.GetCell() == tenant.Home.Cell:
		return Accepted
	case order == 0, home.Cell == "":
		return OutOfStep
	case tenant.Home.Cell == e.cell && home.Arrived > tenant.Home.Arrived:
		e.fenceForLostMove(home)
		return OutOfStep
	case tenant.Home.Cell == e.cell && home.Cell != e.cell:
		return OutOfStep // It can't have left without arriving somewhere.
	}
	return e.takeHome(tenant, home)
}

// takeHome takes a home that is later than the tenant's.
func (e *Engine) takeHome(tenant *wire.Tenancy, home *wire.Home) Refusal {
	stayed := tenant.Home.Cell == e.cell && home.Arrived == tenant.Home.Arrived
	switch {
	case home.Cell != e.cell, stayed:
	case tenant.Move.GetStage() == wire.Move_COPIED && tenant.Move.Version == home.Version:
		if tenant.SecondSet = tenant.CopiesToSecondSet; home.Version > tenant.Awaited.GetVersion() {
			tenant.Received = home.Version
		}
		e.amendArrived(home.Tenant)
		e.inheritParked(home)
	case home.Arrived == 0 || home.From == "" || home.From == e.cell:
		return OutOfStep
	default:
		await(tenant, home)
		e.keep(tenant)
		return Accepted
	}
	if CompareHomes(home, tenant.Awaited) >= 0 {
		tenant.Awaited = nil
	}
	if e.rehome(tenant, home); tenant.Move.GetVersion() <= home.Version {
		tenant.Move, tenant.FrozenTick = nil, 0
	}
	e.keep(tenant)
	return Accepted
}

func (e *Engine) inDoubtOf(tenant string) (tasks uint64) {
	for _, task := range e.tasksInDoubt() {
		if task.tenantName() == tenant {
			tasks++
		}
	}
	if queue := e.queueOf(tenant); queue != nil && queue.BeforeFence > queue.Live {
		tasks += queue.BeforeFence - queue.Live // Only this cell knows which of those the replay has overtaken.
	}
	return tasks
}

// Standing returns the cell's account of a tenant, as an encoded wire.Standing.
func (e *Engine) Standing(tenant string) []byte {
	standing := &wire.Standing{
		Cell: e.cell, Version: e.state.Version, Tenant: e.tenancyOrFounding(tenant), LastSlot: e.LastSlot(),
		InFlight: uint64(e.heldBy(tenant)), InDoubt: e.inDoubtOf(tenant), Incarnation: e.state.Incarnation, NowMs: e.state.NowMs,
	}
	for instance := range e.InstancesOf(tenant) {
		standing.Instances = append(standing.Instances, instance.Label())
		if in := instance.in; !in.Open && !e.mayDefer(in.system) {
			standing.ClosedSystems = append(standing.ClosedSystems, in.label)
		}
	}
	return wire.Marshal(standing)
}
