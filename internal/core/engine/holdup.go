package engine

import (
	"math"
	"slices"

	"larchfield.example/unidose/internal/core/engine/lanes"
	"larchfield.example/unidose/internal/core/engine/parking"
	"larchfield.example/unidose/internal/core/engine/waiting"
	"larchfield.example/unidose/internal/core/wire"
)

// A Holdup is one cause for which tasks have been waiting for longer than a call may take,
// or have been parked.
type Holdup struct {
	// System is the label of the instance that they wait for. It is empty if they wait for none, as behind a fault.
	System string
	// Call is the unanswered call that they wait behind. It is empty if they wait for the system itself.
	Call string
	// Slow says that the system is in reach, and only busy or slow to answer.
	Slow bool
	// Unsent names a field of facts' calls that its mapping lacks, if that is why they wait.
	Unsent string
	Tasks  int
}

// maxHoldups keeps the list short when every lane has a doubt.
const maxHoldups = 8

// Holdups lists the worst causes first. It changes nothing, and is only this replica's view.
func (e *Engine) Holdups() (holdups []Holdup) {
	places, causes := map[Holdup]int{}, map[lanes.Lane]Holdup{}
	count := func(cause Holdup, tasks int) {
		if _, known := places[cause]; !known {
			places[cause], holdups = len(holdups), append(holdups, cause)
		}
		holdups[places[cause]].Tasks += tasks
	}
	for task := range e.allTasks() {
		if e.state.NowMs < task.AdmittedMs+tickMS*int64(e.state.Settings.GetCallTicks()) {
			break
		}
		// A resumed task is old, though the backlog that it came from may be draining well.
		if cause := e.holdupOf(task, causes); !task.waits() && (task.Resumed == 0 || !cause.Slow) {
			count(cause, 1)
		}
	}
	for _, queue := range e.queues.All() {
		if waiting.Waits(e.state, queue.Tenant) {
			continue
		}
		if in, unsent := e.pool.AwaitedBy(queue); in != nil && parking.Owed(queue) > 0 {
			count(Holdup{System: in.Label, Unsent: unsent}, parking.Owed(queue))
		}
	}
	slices.SortStableFunc(holdups, func(a, b Holdup) int { return b.Tasks - a.Tasks })
	return holdups[:min(len(holdups), maxHoldups)]
}

// holdupOf follows the task's wait to its cause. Each lane's is found once, and kept in causes.
func (e *Engine) holdupOf(task liveTask, causes map[lanes.Lane]Holdup) Holdup {
	if first := e.firstTask(); task.isDecided() && first.exists() && e.state.Settings.GetTotal() {
		task = first
	}
	if doubt := task.firstDoubt(); doubt.exists() {
		return doubt.holdup()
	}
	if in := e.pool.At(task.waitsForSystem); in != nil {
		if owed := e.anyOwed(in); owed.exists() {
			return owed.holdup()
		}
		return Holdup{System: in.Label, Slow: !e.pool.OutOfReach(in)}
	}
	if lane := e.lanes.LaneOf(task.waitsInLane); lane != 0 {
		return e.holdupIn(lane, causes)
	}
	for i := range task.callCount() {
		if call := task.call(i); call.Stage == wire.Call_BOUND {
			return Holdup{System: call.instance().Label, Slow: !e.pool.OutOfReach(call.instance())}
		}
	}
	return Holdup{}
}

// holdupIn returns the lane's first call in doubt, or else what its first task waits for.
func (e *Engine) holdupIn(l lanes.Lane, causes map[lanes.Lane]Holdup) Holdup {
	if cause, looked := causes[l]; looked {
		return cause
	}
	causes[l] = Holdup{} // Its first task may wait in this very lane.
	for claim := range e.lanes.Queue(l) {
		if doubt := e.claimant(claim).firstDoubt(); doubt.exists() {
			causes[l] = doubt.holdup()
			return causes[l]
		}
	}
	if first := e.lanes.First(l); first != 0 {
		causes[l] = e.holdupOf(e.claimant(first), causes)
	}
	return causes[l]
}

func (c call) holdup() Holdup { return Holdup{System: c.instance().Label, Call: c.attemptID()} }

// Failing is zero unless most of the tasks that ended lately failed. It is only this replica's view.
func (e *Engine) Failing() Failing {
	if oldest := e.firstTask(); oldest.exists() {
		return e.ends.Failing(oldest.AdmittedMs)
	}
	return e.ends.Failing(math.MaxInt64)
}

// FailuresAfter says when each tenant's latest task failed, if that was after that time.
func (e *Engine) FailuresAfter(ms int64) Failures { return e.ends.FailuresAfter(ms) }

// Ends counts the tasks that have ended in this cell. It is nil until one has.
func (e *Engine) Ends() *wire.Ends { return e.ends.Totals() }
