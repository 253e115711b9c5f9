package instances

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

// IsHeld is given an instance's label.
func (p *Pool) IsHeld(system string) bool {
	return slices.ContainsFunc(*p.holds, func(hold *wire.HoldCalls) bool { return hold.System == system })
}

// HoldCalls begins, renews or releases a hold.
func (p *Pool) HoldCalls(hold *wire.HoldCalls) error {
	if p.heldInstance(hold) == nil {
		return errors.New("the cell calls no such system")
	}
	wasHeld := p.IsHeld(hold.System)
	*p.holds = slices.DeleteFunc(*p.holds, func(old *wire.HoldCalls) bool { return old.System == hold.System })
	if !hold.Release {
		*p.holds = append(*p.holds, &wire.HoldCalls{System: hold.System, UntilTick: p.now.AllTicks() + HoldTicks})
	}
	if hold.Release && wasHeld {
		p.noteRelease(hold)
	}
	if p.IsHeld(hold.System) != wasHeld {
		p.tasks.WakeAll()
	}
	return nil
}

// heldInstance returns nil if the cell has no such instance.
func (p *Pool) heldInstance(hold *wire.HoldCalls) *Instance {
	name, instance, _ := strings.Cut(hold.System, "/")
	return p.directory.find(name, wire.InstanceID(instance))
}

// noteRelease leaves a mark that goes to the shims with every later vote.
func (p *Pool) noteRelease(hold *wire.HoldCalls) {
	if in := p.heldInstance(hold); in != nil {
		p.Rouse(in)
		in.NoteRelease(p.now.MS())
	}
}

// ReviewHolds is for each tick. The first hold is the first to lapse.
func (p *Pool) ReviewHolds() {
	for len(*p.holds) > 0 && p.now.AllTicks() >= (*p.holds)[0].UntilTick {
		p.noteRelease((*p.holds)[0])
		*p.holds = (*p.holds)[1:]
		p.tasks.WakeAll()
	}
}

// Distrust takes the sorted labels of all that are to be distrusted. If one of them is its system's only instance, none is. It reports whether any is.
func (p *Pool) Distrust(distrusted []string) bool {
	if slices.ContainsFunc(distrusted, p.directory.servesAll) {
		distrusted = nil
	}
	if !slices.Equal(distrusted, *p.distrusted) {
		*p.distrusted = distrusted
		p.tasks.WakeAll()
	}
	return distrusted != nil
}

// NeedsDistrusted reports whether one of the tenant's instances is distrusted.
func (p *Pool) NeedsDistrusted(tenant string) bool {
	return len(*p.distrusted) > 0 && slices.ContainsFunc(p.directory.RouteOf(tenant), func(in *Instance) bool {
		_, found := slices.BinarySearch(*p.distrusted, in.Label)
		return found
	})
}
