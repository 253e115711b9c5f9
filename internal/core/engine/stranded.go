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

// neverMade takes a person's word that no attempt at the call was performed. Unless an
// earlier call has changed something outside, neither has any later one.
func (c *call) neverMade() {
	c.Stranded = false
	if c.task.hasActed() {
		return
	}
	calls := c.task.calls
	for i := range calls {
		calls[i].Stranded = false
	}
}

// skipAttempts passes over the ids that a lost history may have used. The epoch's
// number serves because every lifted fence raises it far above what any witness saw.
func (c *call) skipAttempts() { c.Voids = max(c.Voids, uint32(c.system.Number)) }
