package engine

import (
	"cmp"

	"unidose/internal/wire"
)

// A group moves in these steps, each a command in one cell's log:
//
//	source       offer ........... freeze, drain ........ hand over
//	destination         copy, copy ............... copy the last .......... learn
//
// The source alone decides a move's fate, by giving the group's home the move's
// version: with the destination's name if it hands over, and with its own if the
// move is undone. Every later step of that move is then out of date.

// maxFrozenTicks is how long a group is held for a mover that may have died.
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

// GroupOf returns the group that a step is about.
func GroupOf(step *wire.MoveStep) string {
	move := cmp.Or(step.GetOffer(), step.GetFreeze(), step.GetUndo(), step.GetHandOver(), step.GetCopy().GetMove())
	return cmp.Or(move.GetGroup(), step.GetLearn().GetGroup())
}

func sameMove(a, b *wire.Move) bool {
	return a != nil && b != nil && a.Version == b.Version && a.From == b.From && a.To == b.To
}

func atStage(move *wire.Move, stage wire.Move_Stage) *wire.Move {
	return &wire.Move{Group: move.Group, Version: move.Version, From: move.From, To: move.To, Stage: stage}
}

// outgoing returns the move's group if this cell is its source, and it is neither
// done nor undone.
func (e *Engine) outgoing(move *wire.Move) *wire.Group {
	if group := e.group(move.GetGroup()); sameMove(group.GetMove(), move) && move.From == e.cell {
		return group
	}
	return nil
}

func (e *Engine) offer(move *wire.Move) Refusal {
	if e.outgoing(move) != nil {
		return Accepted
	}
	group := e.groupOrFounding(move.GetGroup())
	if group.Home.Cell != e.cell || group.Move != nil || move.GetVersion() != group.Home.Version+1 ||
		move.From != e.cell || move.To == e.cell || move.To == "" {
		return OutOfStep
	}
	group.Move = atStage(move, wire.Move_OFFERED)
	e.keep(group)
	return Accepted
}

func (e *Engine) freeze(move *wire.Move) Refusal {
	group := e.outgoing(move)
	switch {
	case group == nil:
		return OutOfStep
	case group.Move.Stage == wire.Move_FROZEN:
	case e.inDoubtOf(move.Group) > 0:
		return OutOfStep // It would not drain.
	default:
		group.Move, group.FrozenTick = atStage(move, wire.Move_FROZEN), e.state.Ticks
	}
	return Accepted
}

// drained reports whether the group's records in this cell are all there will be.
func (e *Engine) drained(group string) bool {
	return e.stage(group) == wire.Move_FROZEN && e.share.Held(group) == 0
}

func (e *Engine) handOver(move *wire.Move) Refusal {
	group := e.outgoing(move)
	if group == nil || move.Stage != wire.Move_COPIED || !e.drained(move.Group) {
		return OutOfStep
	}
	endMove(group, move.To)
	e.handOverIncidents(move.Group)
	return Accepted
}

func (e *Engine) undo(move *wire.Move) Refusal {
	group := e.outgoing(move)
	if group == nil {
		return OutOfStep
	}
	endMove(group, e.cell)
	return Accepted
}

func endMove(group *wire.Group, owner string) {
	group.Home = &wire.Home{Group: group.Move.Group, Cell: owner, Version: group.Move.Version}
	group.Move, group.FrozenTick = nil, 0
}

// thaw undoes the moves that have held their groups too long.
func (e *Engine) thaw() {
	for _, group := range e.state.Groups {
		if group.Move.GetStage() == wire.Move_FROZEN && e.state.Ticks >= group.FrozenTick+maxFrozenTicks {
			endMove(group, e.cell)
		}
	}
}

func (e *Engine) learn(home *wire.Home) Refusal {
	group := e.groupOrFounding(home.GetGroup())
	switch {
	case home.GetVersion() <= group.Home.Version:
		return Accepted
	case group.Home.Cell == e.cell || home.Cell == "":
		return OutOfStep // Nobody can know of a later home than the owner does.
	case home.Cell == e.cell:
		if group.Move.GetStage() != wire.Move_COPIED || group.Move.Version != home.Version {
			return OutOfStep
		}
		group.SincePosition = e.state.LastPosition
	}
	if group.Home = home; group.Move.GetVersion() <= home.Version {
		group.Move = nil
	}
	e.keep(group)
	return Accepted
}

func (e *Engine) inDoubtOf(group string) (tasks uint64) {
	for _, task := range e.tasksInDoubt() {
		if task.Group == group {
			tasks++
		}
	}
	return tasks
}

// Standing returns the cell's account of a group, as an encoded wire.Standing.
func (e *Engine) Standing(group string) []byte {
	standing := &wire.Standing{
		Cell: e.cell, Group: e.groupOrFounding(group), LastSlot: e.state.LastSlot,
		InFlight: uint64(e.share.Held(group)), InDoubt: e.inDoubtOf(group), WindowStartMs: e.WindowStartMS(e.state.NowMs),
	}
	for _, system := range e.systems {
		if !system.Open {
			standing.ClosedSystems = append(standing.ClosedSystems, system.Name)
		}
	}
	return wire.Marshal(standing)
}
