package engine

import (
	"cmp"
	"fmt"
	"slices"

	"larchfield.example/unidose/internal/core/engine/ondisk"
	"larchfield.example/unidose/internal/core/engine/planning"
	"larchfield.example/unidose/internal/core/engine/transfer"
	"larchfield.example/unidose/internal/core/wire"
)

// Package homes has the stages of a move. This file gives it its commands, and does what it asks.

// progress is all that a step can change of a move's stage. A page in the middle, or a resend, changes none of it.
type progress struct {
	home, awaited *wire.Home
	fence         *wire.Fence
	version       uint64
	stage         wire.Move_Stage
}

func (e *Engine) progressOf(name string) progress {
	tenant := e.homes.Tenancy(name)
	return progress{tenant.GetHome(), tenant.GetAwaited(), e.state.Fence, tenant.GetMove().GetVersion(), tenant.GetMove().GetStage()}
}

// moveStep takes a step, and records it as an act if it has got the move anywhere.
func (e *Engine) moveStep(step *wire.MoveStep) Refusal {
	before := e.progressOf(TenantOf(step))
	refusal := e.takeStep(step)
	if e.progressOf(TenantOf(step)) != before {
		e.acts.File(actOf(step))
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
	isNews := step.GetLearn() != nil || step.GetUndo() != nil || step.GetCopy().GetAgain()
	if !isNews && barsMove(e, TenantOf(step)) {
		return Halted
	}
	switch kind := step.GetKind().(type) {
	case *wire.MoveStep_Offer:
		return acceptedIf(e.homes.Offer(kind.Offer))
	case *wire.MoveStep_Freeze:
		return acceptedIf(e.homes.Freeze(kind.Freeze, e.state.Ticks))
	case *wire.MoveStep_Undo:
		return acceptedIf(e.homes.Undo(kind.Undo))
	case *wire.MoveStep_HandOver:
		return acceptedIf(e.homes.HandOver(kind.HandOver))
	case *wire.MoveStep_Copy:
		return [...]Refusal{transfer.TakenPage: Accepted, transfer.OutOfStepPage: OutOfStep, transfer.MalformedPage: Malformed}[e.copier.CopyPage(kind.Copy)]
	case *wire.MoveStep_Learn:
		return acceptedIf(e.homes.Learn(kind.Learn))
	}
	return OutOfStep
}

func acceptedIf(inStep bool) Refusal {
	if inStep {
		return Accepted
	}
	return OutOfStep
}

// BlankPage begins the next page of a move, which a view of this same moment must Fill.
func (e *Engine) BlankPage(tenant string, after uint64, sweptAfter []byte, parkedAfter uint64, eventsAfter *wire.LogSlot) *wire.Page {
	return e.copier.BlankPage(tenant, after, sweptAfter, parkedAfter, eventsAfter)
}

// work is a homes.Work and a transfer.Host.
type work struct{ e *Engine }

func (w work) InFlight(tenant string) int   { return w.e.tenants.HeldBy(tenant) }
func (w work) InDoubt(tenant string) uint64 { return w.e.inDoubtOf(tenant) }
func (w work) Fence(home *wire.Home)        { w.e.fenceForLostMove(home) }

func (w work) PlanOf(task *wire.Task) *planning.Plan       { return programOf(w.e.rules, task).Plan() }
func (w work) File(record *wire.Task, plan *planning.Plan) { w.e.file(record, plan) }
func (w work) CanResume(task *wire.Task) bool              { return w.e.canResume(task) }
func (w work) IsPastFailing(task *wire.Task) bool          { return w.e.isPastFailing(task) }
func (w work) Amend(incident *wire.Incident)               { w.e.amend(incident) }
func (w work) Replaying() bool                             { return w.e.Replaying() }

func (w work) Busy() (tenants []string) {
	for task := range w.e.allTasks() {
		tenants = append(tenants, task.tenantName())
	}
	return tenants
}

func (w work) Stored(tenant, id string) ondisk.Stored {
	_, at := w.e.locate(taskKey{tenant, id})
	return at
}

func (w work) Place(tenant string) uint64 {
	w.e.placeTasksOf(tenant)
	return w.e.state.LastPosition
}

func (w work) Listed(native *wire.Tenancy) { w.e.events.BeginRuns(native, &w.e.table.Entries.Reader) }

func (w work) Left(tenant string) {
	w.e.incidents.HandOver(tenant)
	w.e.queues.Date(tenant, w.e.state.NowMs)
	w.e.queues.Leave(tenant) // They are the destination's to bill.
}

func (w work) Arrived(home *wire.Home) {
	w.e.amendArrived(home.Tenant)
	w.e.queues.Inherit(home)
}

func (w work) Discard(tenant string) {
	w.e.discardTasks(tenant)
	for _, queue := range slices.Clone(w.e.queues.All()) {
		if w.e.homes.IsOrFollows(queue.Tenant, tenant) {
			w.e.queues.Leave(queue.Tenant)
		}
	}
}

// TenantOf returns the tenant that a step is about.
func TenantOf(step *wire.MoveStep) string {
	return cmp.Or(moveOf(step).GetTenant(), step.GetLearn().GetTenant())
}

func moveOf(step *wire.MoveStep) *wire.Move {
	return cmp.Or(step.GetOffer(), step.GetFreeze(), step.GetUndo(), step.GetHandOver(), step.GetCopy().GetMove())
}

func (e *Engine) inDoubtOf(tenant string) (tasks uint64) {
	for _, task := range e.tasksInDoubt() {
		if task.tenantName() == tenant {
			tasks++
		}
	}
	if queue := e.queues.Of(tenant); queue != nil && queue.BeforeFence > queue.Live {
		tasks += queue.BeforeFence - queue.Live // Only this cell knows which of those the replay has overtaken.
	}
	return tasks
}

// Standing returns the cell's account of a tenant, as an encoded wire.Standing.
func (e *Engine) Standing(tenant string) []byte {
	standing := &wire.Standing{
		Cell: e.cell, Version: e.state.Version, Tenant: e.homes.TenancyOrFounding(tenant), LastSlot: e.LastSlot(),
		InFlight: uint64(e.tenants.HeldBy(tenant)), InDoubt: e.inDoubtOf(tenant), Incarnation: e.state.Incarnation, NowMs: e.state.NowMs,
		TurnsAway: e.homes.TurnsAway(tenant), DisksFull: e.state.DisksFull, Waits: barsMove(e, tenant),
	}
	for _, in := range e.pool.RouteOf(tenant) {
		if in.IsNobody() {
			continue
		}
		standing.Instances = append(standing.Instances, in.Label)
		if !in.Open && !e.pool.MayDefer(in.Of) {
			standing.ClosedSystems = append(standing.ClosedSystems, in.Label)
		}
	}
	return wire.Marshal(standing)
}
