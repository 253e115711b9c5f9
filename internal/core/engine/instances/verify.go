package instances

import "larchfield.example/unidose/internal/core/engine/outbound"

// A Recount is what an instance's calls add up to.
type Recount struct {
	outbound.Totals
	Resumed, Repeated int
	Out               map[outbound.Attempt]bool
}

// Verify panics unless the instance agrees with the recount and with itself.
func (p *Pool) Verify(in *Instance, r *Recount) {
	p.table.Assert(r.Totals == in.Totals && r.Resumed == in.Resumed && r.Repeated == in.Repeated, "an instance's totals equal a recount")
	p.table.Assert(in.isQueuedFor || in.queued() == 0, "an instance knows that tasks wait for it")
	p.table.Assert(in.Out.Len() == len(r.Out), "a call that is out is in its instance's ring")
	for attempt := range in.Out.All() {
		p.table.Assert(r.Out[attempt], "every call in a ring is out")
	}
	p.table.Assert(in.IsSound(), "an epoch has votes only while it is open, and their places equal a recount")
	_, ready := p.firstReadyAt(in)
	p.table.Assert(ready == nil || in.stirred, "no task waits for an instance that would let it go on")
	awake, _ := p.awake.Get(in.Index)
	p.table.Assert(in.awake == (awake == in) && (in.awake || in.Unfinished == 0), "an instance that has calls is awake")
	if !in.awake && in.Instance != nobody {
		p.table.Assert(in.EqualVT(p.newInstance(in.Of, in.Instance, nil).Epoch), "an instance that is asleep is as the table has it")
	}
}
