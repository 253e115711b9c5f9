package replica

import "time"

// flowMemory outlasts an election, in which nothing is admitted.
const flowMemory = 2 * time.Second

// A flow is how fast the cell has lately admitted tasks, whichever replicas took them. It goes by
// the time in the log, so a replica that is catching up finds no more than the others did.
type flow struct {
	// admissions is the engine's count as of sinceMS.
	admissions uint64
	sinceMS    int64
	// perSecond fades over about flowMemory, unless the cell keeps it up.
	perSecond int64
}

func (f *flow) note(admissions uint64, nowMS int64) {
	passedMS, memoryMS := nowMS-f.sinceMS, flowMemory.Milliseconds()
	switch {
	case passedMS < 0 || passedMS > memoryMS || admissions < f.admissions:
		f.perSecond = 0
	case passedMS < TickInterval.Milliseconds():
		return
	default:
		f.perSecond = max(f.perSecond-f.perSecond*passedMS/memoryMS, int64(admissions-f.admissions)*1000/passedMS)
	}
	f.admissions, f.sinceMS = admissions, nowMS
}

// readyWindow keeps the window open for the whole cell's tasks, since their clients may come here at any moment.
// That is what the cell admits during a commit and overloadDelay more, so the engine has shown that it can work it off.
// A window that was cut of late is left to grow by itself.
func (r *Replica) readyWindow() {
	c := &r.controller
	c.flow.note(r.view.admissions, r.view.nowMS)
	if wasCut := c.cutAt != 0 && r.now-c.cutAt < flowMemory; !wasCut && !r.Overloaded() {
		ready := c.flow.perSecond * (overloadDelay + r.baseDelay()).Milliseconds() / 1000
		c.window = max(c.window, int(min(ready, maxWindow)))
	}
}
