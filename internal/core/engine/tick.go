package engine

import (
	"slices"

	"larchfield.example/unidose/internal/core/engine/forecast"
	"larchfield.example/unidose/internal/core/engine/planning"
	"larchfield.example/unidose/internal/core/engine/present"
	"larchfield.example/unidose/internal/core/wire"
)

// tick moves the cell's time on, and does what is then due. A lagging tick brings
// deadlines nearer, and no timeout: the calls that are bound may not even have left yet.
func (e *Engine) tick(nowMS int64, lagging bool) {
	type failure struct {
		task    liveTask
		outcome Outcome
	}
	// Failures are all found before time moves or any takes effect. Otherwise a
	// task could go on past its deadline, and read a store that has been pruned.
	var failures []failure
	var tasks []liveTask
	rota := e.forecast.NextRota(lagging)
	if e.Halt() == "" {
		tasks = slices.DeleteFunc(e.due(nowMS, rota), liveTask.waits)
	}
	// One task's pass may wake another for nothing, and no outcome may depend on that.
	blocked, woken := blockedLanes{}, slices.Clone(e.woken)
	for _, task := range tasks {
		if outcome := e.overdue(task, nowMS, blocked, woken); outcome != pending {
			failures = append(failures, failure{task, outcome})
		}
	}
	e.state.NowMs = nowMS
	if lagging {
		e.state.LaggingTicks++
	} else {
		e.state.Ticks++
		for in := range e.pool.Awake() {
			e.pool.Watch(in)
		}
	}
	for _, failure := range failures {
		failure.task.decide(failure.outcome)
	}

	made := followUps{}
	for _, task := range tasks {
		for i := range task.callCount() {
			call := task.call(i)
			if call.isOut() && !call.inDoubt() && call.isUnanswered() {
				call.leavePlaceToOthers()
				call.change(call.becomeInDoubt)
				if task.Resumed != 0 {
					call.instance().Breaker.RestartDrain()
				}
			}
			if call.lacksReply() {
				call.noteRecipient()
			}
			e.followUp(call, made)
			e.trySettle(call)
		}
		if task.isDecided() && task.EndedMs == 0 {
			task.endIfDue()
		}
	}
	e.wakeAside()
	e.reviewPauses()
	e.pool.ReviewHolds()
	if e.forecast.Tick(rota, e.countBehindDoubts); !rota.OnlyDeadlines {
		e.pool.Lull()
	}
	e.pool.ReviewSwitchover()
	e.homes.Thaw(e.state.Ticks)
	e.queues.Review(func(tenant string) uint64 { return e.homes.Tenancy(tenant).GetMove().GetVersion() })
	e.expireIncidents()
	e.dockets.Expire()
	e.trail.Expire(expiriesPerTick, e.trailTime())
}

// due lists, in order of admission, the tasks that the next tick can affect: those
// past their deadline, and those with a call that is or is about to be in doubt.
// Looking at them all would slow a cell most just when it has a backlog to clear.
func (e *Engine) due(nowMS int64, rota forecast.Rota) (tasks []liveTask) {
	tasks = e.pastTheirEnds(nowMS)
	for task := range e.allTasks() {
		if !e.late(task, nowMS) || task.Resumed != 0 {
			break // Those behind it were admitted no earlier, or can't fail.
		}
		if rota.HasTurn(task.Admission) || task.isDecided() || task.canFail() {
			tasks = append(tasks, task)
		}
	}
	for in := range e.pool.Awake() {
		if rota.OnlyDeadlines {
			break
		}
		for attempt := range in.Out.Due(e.state.Ticks + 1) {
			if attempt.DueTick != 0 || rota.HasTurn(in.ID) || !e.pool.Strands(in) {
				tasks = append(tasks, e.taskOf(attempt.Call))
			}
		}
	}
	slices.SortFunc(tasks, compareNumbers)
	return slices.Compact(tasks)
}

// holdsOthersTooLong reports whether a call has been out for longer than an outage of half the deadline
// would explain, and could take the tasks behind it to their deadlines. A task with no position has
// none behind it, and so waits for all of its own: TCP may take as long again as a cut to deliver what it held.
func (e *Engine) holdsOthersTooLong(c call) bool {
	return c.task.Position != 0 && c.time().IsUp(c.Binding.Tick+e.now.BriefOutageTicks())
}

// overdue returns the failure of a task that has waited too long and may fail.
func (e *Engine) overdue(task liveTask, nowMS int64, blocked blockedLanes, woken []wokenTask) Outcome {
	late := e.late(task, nowMS)
	if !late && !task.inDoubt() || task.isDecided() || !task.canFail() {
		return pending
	}
	for i := range task.callCount() {
		// Only a harmless call can be in doubt here. Its task fails, since to settle such a call
		// is not worth a person's time.
		if call := task.call(i); call.inDoubt() && (late || call.beyondHope() || !call.canBeSettled() && e.holdsOthersTooLong(call)) {
			return unavailable(call.instance())
		}
	}
	// A task is still woken if a halt ended in this very entry. It could then go on and
	// make a call, so it must not be run here. resume will fail it.
	if _, wasWoken := slices.BinarySearchFunc(woken, task.number, wokenTask.compare); !late || wasWoken {
		return pending
	}
	task.run() // It can't go on: this only brings up to date what it waits for.
	switch awaited := e.pool.At(task.waitsForSystem); {
	case task.isDecided() || !task.canFail():
		return pending // Rules that are not deterministic went on after all.
	case awaited != nil && e.pool.ToBlame(awaited):
		return unavailable(awaited)
	case blocked.has(e, e.lanes.LaneOf(task.waitsInLane)):
		return Outcome{planning.Failed, "blocked"}
	}
	for i := range task.callCount() {
		// The oldest task that waits is the next to probe, so its call is often too young to be in doubt.
		if call := task.call(i); call.Stage == wire.Call_BOUND && e.pool.ToBlame(call.instance()) {
			return unavailable(call.instance())
		}
	}
	return Outcome{planning.Failed, "deadline"}
}

const tickMS = present.TickMS
