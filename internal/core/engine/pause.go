package engine

// A call that its system has turned away, or that is to be repeated, waits before its next attempt.

const (
	// The waits double from firstBackoffMS. They stay within a call's time until the task's
	// deadline, and then grow to maxBackoffMS.
	firstBackoffMS = 2 * tickMS
	maxBackoffMS   = 60_000
	// maxPauseMS is the most that a system may ask for.
	maxPauseMS = 5 * 60_000
)

// backoffMS is the wait that follows that many tries, counted from 1.
func (c call) backoffMS(tries uint32) int64 {
	e := c.task.engine
	wait := min(int64(firstBackoffMS)<<min(tries-1, 16), maxBackoffMS)
	if e.late(c.task, e.state.NowMs) {
		return wait
	}
	return min(wait, e.pool.CallMS(c.instance()))
}

// pause adds a tick, since the cell's time may be that old.
func (c call) pause(forMS int64) {
	c.ownRare().PausedUntilMs = c.task.engine.state.NowMs + min(forMS+tickMS, maxPauseMS)
}

// stepWaits follows a step of the cell's time, so that a pause or a wait between questions keeps its length.
func (e *Engine) stepWaits(stepMS int64) {
	for task := range e.allTasks() {
		for i := range task.rare().calls {
			call := &task.rare().calls[i]
			for _, timeMS := range [...]*int64{&call.PausedUntilMs, &call.SettleMs} {
				if *timeMS != 0 {
					*timeMS += stepMS
				}
			}
		}
	}
}

// isAhead is false for a time that is further off than any pause. A task that was parked may have missed a step.
func (e *Engine) isAhead(untilMS int64) bool {
	return e.state.NowMs < untilMS && untilMS <= e.state.NowMs+maxPauseMS
}

// retryLater ends an attempt that was turned away, or that changes nothing.
func (c call) retryLater(retryAfterMS uint32) {
	c.pause(max(int64(retryAfterMS), c.backoffMS(c.Voids+1)-tickMS))
	c.void()
}

// wasTurnedAway reports whether the call has had to pause.
func (c call) wasTurnedAway() bool { return c.rare().PausedUntilMs != 0 }

func (c call) mustPause() bool {
	if c.awaitsOthersTurn() {
		return true
	}
	return c.wasTurnedAway() && (c.task.engine.isAhead(c.rare().PausedUntilMs) || c.isTenantResting())
}

// outlastsDeadline reports whether the task would fail before its paused call could be made.
func (c call) outlastsDeadline() bool { return c.task.canFail() && c.pausesPastDeadline() }

func (c call) pausesPastDeadline() bool {
	return c.rare().PausedUntilMs >= c.task.engine.deadlineMS(c.task)
}

// isPaused is for a call that is about to be bound. A task with no time left gives up, and lets its lanes go on.
func (t liveTask) isPaused(call call) bool {
	switch {
	case t.isFact && t.engine.pool.TakesNoFact(call.instance()):
		t.waitsForSystem, t.isListed = call.servedBy, true
		t.noteWaitFor(call.spec.Name, call.instance())
		call.instance().AwaitTurnOfFacts(t.number)
	case !call.mustPause():
		return false
	case call.outlastsDeadline():
		t.engine.pass.hopeless = call.instance()
	default:
		t.waitsForSystem = call.servedBy
		t.noteWaitFor(call.spec.Name, call.instance())
		t.engine.paused.Set(t.number*MaxCalls+uint64(call.spec.index), call)
	}
	return true
}

// forgetPause is for a task that stops waiting. It finds the pause again when it is next run.
func (c call) forgetPause() {
	if c.task.engine.paused.Len() > 0 {
		c.task.engine.paused.Delete(c.task.number*MaxCalls + uint64(c.spec.index))
	}
}

// endPause is for a call that has finished.
func (c call) endPause() {
	if c.forgetPause(); c.wasTurnedAway() {
		c.ownRare().PausedUntilMs = 0
	}
}

// reviewPauses is for each tick.
func (e *Engine) reviewPauses() {
	for _, call := range e.paused.Values() {
		if !call.mustPause() || call.outlastsDeadline() {
			call.forgetPause()
			e.wake(call.task)
		}
	}
}
