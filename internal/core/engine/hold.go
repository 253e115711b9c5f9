package engine

import (
	"errors"
	"slices"
	"strings"

	"larchfield.example/unidose/internal/core/wire"
)

// A restart of a system puts in doubt the calls that are out. So an operator first has the cell hold back its
// calls. A hold lapses unless it is renewed, so a command that is killed leaves no system cut off.
//
// A power cycle closes no connection. So the end of a hold has the shims dial afresh.

// HoldTicks is less than half of the default deadline, so a hold that is not renewed fails no task.
const HoldTicks = 100

func (e *Engine) isHeld(system string) bool {
	return slices.ContainsFunc(e.state.Holds, func(hold *wire.HoldCalls) bool { return hold.System == system })
}

// renewsHold is true of an act that needs no record of its own.
func (e *Engine) renewsHold(act *wire.Act) bool {
	hold := act.GetHoldCalls()
	return hold != nil && !hold.Release && e.isHeld(hold.System)
}

func (e *Engine) holdCalls(hold *wire.HoldCalls) error {
	if e.heldInstance(hold) == nil {
		return errors.New("the cell calls no such system")
	}
	wasHeld := e.isHeld(hold.System)
	e.state.Holds = slices.DeleteFunc(e.state.Holds, func(old *wire.HoldCalls) bool { return old.System == hold.System })
	if !hold.Release {
		e.state.Holds = append(e.state.Holds, &wire.HoldCalls{System: hold.System, UntilTick: e.AllTicks() + HoldTicks})
	}
	if hold.Release && wasHeld {
		e.noteRelease(hold)
	}
	if e.isHeld(hold.System) != wasHeld {
		e.wakeAll()
	}
	return nil
}

// heldInstance returns nil if the cell has no such instance.
func (e *Engine) heldInstance(hold *wire.HoldCalls) *instance {
	name, instance, _ := strings.Cut(hold.System, "/")
	return e.directory.find(name, wire.InstanceID(instance))
}

// noteRelease leaves a mark that goes to the shims with every later vote.
func (e *Engine) noteRelease(hold *wire.HoldCalls) {
	if in := e.heldInstance(hold); in != nil {
		e.rouse(in)
		in.NoteRelease(e.state.NowMs)
	}
}

// reviewHolds is for each tick. The first hold is the first to lapse.
func (e *Engine) reviewHolds() {
	for len(e.state.Holds) > 0 && e.AllTicks() >= e.state.Holds[0].UntilTick {
		e.noteRelease(e.state.Holds[0])
		e.state.Holds = e.state.Holds[1:]
		e.wakeAll()
	}
}
