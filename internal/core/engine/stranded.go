package engine

import "larchfield.example/unidose/internal/core/wire"

// A task that is in flight when a fence is lifted is stranded. The lost history took it
// further, and nobody knows how far: it may have made the task's calls, or told the
// client that the task had failed. So the task may neither make its calls nor fail by
// itself.
//
// Instead, each call that changes something outside goes straight into doubt, unsent,
// under the id that the lost history would have used, and a person says what became of
// it. The system's own word that this attempt is void is not enough, since the lost
// history may have gone on to the next.

// strandedFailure ends a task that a person says has changed nothing outside. It is not
// tried again, because its client may have been told that it failed.
var strandedFailure = Outcome{Failed, Fenced}

func (t *Task) strand() {
	t.Stranded = true
	for i := range t.calls {
		switch call := &t.calls[i]; {
		case !call.unfinished():
		case !call.spec.Harmless:
			call.Stranded = true
			if call.Stage == wire.Call_BOUND {
				call.change(func() { call.Binding.InDoubt, call.Binding.DoubtTick = true, t.engine.state.Ticks })
			}
		case call.Stage == wire.Call_BOUND:
			call.void()
		default:
			call.skipAttempts()
		}
	}
}

// doubtUnsent puts a call straight into doubt. It takes the place of bind, and casts no
// vote.
func (c *call) doubtUnsent() {
	ticks := c.task.engine.state.Ticks
	c.change(func() {
		c.Stage = wire.Call_BOUND
		c.binding = wire.Binding{Tick: ticks, InDoubt: true, DoubtTick: ticks}
		c.Binding = &c.binding
	})
}

// withheld reports whether the call must not be made, though a person has said that it never
// was. Only a task that has changed something outside may go on, since the lost history
// can't have told its client that it failed.
func (c *call) withheld() bool {
	return c.task.Stranded && !c.Stranded && !c.spec.Harmless && c.Stage == wire.Call_NEEDED && !c.task.hasActed()
}

// neverActed follows a pass, and reports whether the lost history can't have changed
// anything outside either. It made no call beyond the one that the rules wait for, but it
// may have made those that they started before they waited, each of which a person is asked about.
func (t *Task) neverActed() bool {
	awaited := t.engine.pass.awaited
	if awaited == nil || !awaited.withheld() {
		return false
	}
	for i := range t.calls {
		if t.calls[i].changesOutside() {
			return false
		}
	}
	return true
}

func (t *Task) failStranded() {
	for i := range t.calls {
		t.calls[i].Stranded = false
	}
	t.decide(strandedFailure)
}

// skipAttempts passes over the ids that a lost history may have used. The epoch's
// number serves because every lifted fence raises it far above what any witness saw.
func (c *call) skipAttempts() { c.Voids = max(c.Voids, uint32(c.system.Number)) }
