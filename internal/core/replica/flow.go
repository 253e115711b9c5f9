package replica

import "time"

// flowMemory outlasts an election, in which no task ends.
const flowMemory = 2 * time.Second

// A flow is how fast the cell has lately seen tasks through, whichever replicas took them. Admissions won't do, since most of a
// task's cost comes later. It goes by the time in the log, so a replica that is catching up finds no more than the others did.
type flow struct {
	// ended is the count as of sinceMS.
	ended   int64
	sinceMS int64
	// perSecond fades over about flowMemory, unless the cell keeps it up.
	perSecond int64
}

func (f *flow) note(ended, nowMS int64) {
	passedMS, memoryMS := nowMS-f.sinceMS, flowMemory.Milliseconds()
	switch {
	case passedMS < 0 || passedMS > memoryMS:
		f.perSecond = 0
	case passedMS < TickInterval.Milliseconds():
		return
	default:
		f.perSecond = max(f.perSecond-f.perSecond*passedMS/memoryMS, (ended-f.ended)*1000/passedMS)
	}
	f.ended, f.sinceMS = ended, nowMS
}

// readyWindow keeps the window open for the whole cell's tasks, since their clients may come here at any moment.
// That is what the cell ends during a commit and overloadDelay more, so the engine has shown that it can work it off.
// A window that is in full use, or was cut of late, is left to grow by itself.
func (r *Replica) readyWindow() {
	c := &r.controller
	c.flow.note(int64(r.view.admissions)-int64(r.view.inFlight), r.view.nowMS)
	if wasCut := c.cutAt != 0 && r.now-c.cutAt < flowMemory; !wasCut && c.held.Len() == 0 && !r.Overloaded() {
		ready := c.flow.perSecond * (overloadDelay + r.baseDelay()).Milliseconds() / 1000
		c.window = max(c.window, int(min(ready, maxWindow)))
	}
}
