package engine

import (
	"cmp"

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

func (e *Engine) moveStep(step *wire.MoveStep) Refusal {
	if e.Halt() != "" {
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
	move := cmp.Or(step.GetOffer(), step.GetFreeze(), step.GetUndo(), step.GetHandOver(), step.GetCopy().GetMove())
	return cmp.Or(move.GetTenant(), step.GetLearn().GetTenant())
}

func sameMove(a, b *wire.Move) bool {
	return a != nil && b != nil && a.Version == b.Version && a.From == b.From && a.To == b.To
}

func atStage(move *wire.Move, stage wire.Move_Stage) *wire.Move {
	return &wire.Move{Tenant: move.Tenant, Version: move.Version, From: move.From, To: move.To, Stage: stage}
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
		tenant.Move, tenant.FrozenTick = atStage(move, wire.Move_FROZEN), e.state.Ticks
	}
	return Accepted
}

// drained reports whether the tenant's records in this cell are all there will be.
func (e *Engine) drained(tenant string) bool {
	return e.stage(tenant) == wire.Move_FROZEN && e.share.Held(tenant) == 0
}

func (e *Engine) handOver(move *wire.Move) Refusal {
	tenant := e.outgoing(move)
	if tenant == nil || move.Stage != wire.Move_COPIED || !e.drained(move.Tenant) {
		return OutOfStep
	}
	endMove(tenant, move.To)
	e.handOverIncidents(move.Tenant)
	return Accepted
}

func (e *Engine) undo(move *wire.Move) Refusal {
	tenant := e.outgoing(move)
	if tenant == nil {
		return OutOfStep
	}
	endMove(tenant, e.cell)
	return Accepted
}

func endMove(tenant *wire.Tenancy, owner string) {
	tenant.Home = &wire.Home{Tenant: tenant.Move.Tenant, Cell: owner, Version: tenant.Move.Version}
	tenant.Move, tenant.FrozenTick = nil, 0
}

// thaw undoes the moves that have held their tenants too long.
func (e *Engine) thaw() {
	for _, tenant := range e.state.Tenants {
		if tenant.Move.GetStage() == wire.Move_FROZEN && e.state.Ticks >= tenant.FrozenTick+maxFrozenTicks {
			endMove(tenant, e.cell)
		}
	}
}

func (e *Engine) learn(home *wire.Home) Refusal {
	tenant := e.tenancyOrFounding(home.GetTenant())
	switch {
	case home.GetVersion() <= tenant.Home.Version:
		return Accepted
	case tenant.Home.Cell == e.cell || home.Cell == "":
		return OutOfStep // Nobody can know of a later home than the owner does.
	case home.Cell == e.cell:
		if tenant.Move.GetStage() != wire.Move_COPIED || tenant.Move.Version != home.Version {
			return OutOfStep
		}
		tenant.SincePosition = e.state.LastPosition
		e.amendArrived(home.Tenant)
	}
	if tenant.Home = home; tenant.Move.GetVersion() <= home.Version {
		tenant.Move = nil
	}
	e.keep(tenant)
	return Accepted
}

func (e *Engine) inDoubtOf(tenant string) (tasks uint64) {
	for _, task := range e.tasksInDoubt() {
		if task.Tenant == tenant {
			tasks++
		}
	}
	return tasks
}

// Standing returns the cell's account of a tenant, as an encoded wire.Standing.
func (e *Engine) Standing(tenant string) []byte {
	standing := &wire.Standing{
		Cell: e.cell, Tenant: e.tenancyOrFounding(tenant), LastSlot: e.state.LastSlot,
		InFlight: uint64(e.share.Held(tenant)), InDoubt: e.inDoubtOf(tenant), WindowStartMs: e.WindowStartMS(e.state.NowMs),
	}
	for _, system := range e.systems {
		if !system.Open {
			standing.ClosedSystems = append(standing.ClosedSystems, system.Name)
		}
	}
	return wire.Marshal(standing)
}
