package engine

import (
	"slices"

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
	Slow  bool
	Tasks int
}

// maxHoldups keeps the list short when every lane has a doubt.
const maxHoldups = 8

// Holdups lists the worst causes first. It changes nothing, and is only this replica's view.
func (e *Engine) Holdups() (holdups []Holdup) {
	places, lanes := map[Holdup]int{}, map[*lane]Holdup{}
	count := func(cause Holdup, tasks int) {
		if _, known := places[cause]; !known {
			places[cause], holdups = len(holdups), append(holdups, cause)
		}
		holdups[places[cause]].Tasks += tasks
	}
	for task := range e.tasks.all() {
		if e.state.NowMs < task.AdmittedMs+tickMS*int64(e.state.Settings.GetCallTicks()) {
			break
		}
		// A resumed task is old, though the backlog that it came from may be draining well.
		if cause := e.holdupOf(task, lanes); task.Resumed == 0 || !cause.Slow {
			count(cause, 1)
		}
	}
	for _, queue := range e.state.Parking.Queues {
		route := e.directory.routeOf(queue.Tenant)
		if i := slices.IndexFunc(route, func(in *instance) bool { return slices.Contains(queue.Systems, in.System) && e.outOfReach(in) }); i >= 0 && owed(queue) > 0 {
			count(Holdup{System: route[i].label}, owed(queue))
		}
	}
	slices.SortStableFunc(holdups, func(a, b Holdup) int { return b.Tasks - a.Tasks })
	return holdups[:min(len(holdups), maxHoldups)]
}

// holdupOf follows the task's wait to its cause. Each lane's is found once, and kept in lanes.
func (e *Engine) holdupOf(task *Task, lanes map[*lane]Holdup) Holdup {
	if first := e.tasks.first(); task.Result != "" && task != first { // Only total ordering keeps a task that is decided.
		task = first
	}
	if doubt := task.firstDoubt(); doubt != nil {
		return doubt.holdup()
	}
	if in := task.waitsForSystem; in != nil {
		if probe := e.probeCall(in); probe != nil {
			return probe.holdup()
		}
		return Holdup{System: in.label, Slow: !e.outOfReach(in)}
	}
	if ahead := task.waitsInLane; ahead != nil && ahead.lane != nil {
		return e.holdupIn(ahead.lane, lanes)
	}
	for i := range task.calls {
		if call := &task.calls[i]; call.Stage == wire.Call_BOUND {
			return Holdup{System: call.instance.label, Slow: !e.outOfReach(call.instance)}
		}
	}
	return Holdup{}
}

// holdupIn returns the lane's first call in doubt, or else what its first task waits for.
func (e *Engine) holdupIn(l *lane, lanes map[*lane]Holdup) Holdup {
	if cause, looked := lanes[l]; looked {
		return cause
	}
	lanes[l] = Holdup{} // Its first task may wait in this very lane.
	for claim := range l.all() {
		if doubt := claim.task.firstDoubt(); doubt != nil {
			lanes[l] = doubt.holdup()
			return lanes[l]
		}
	}
	if l.first != nil {
		lanes[l] = e.holdupOf(l.first.task, lanes)
	}
	return lanes[l]
}

func (c *call) holdup() Holdup { return Holdup{System: c.instance.label, Call: c.attemptID()} }
