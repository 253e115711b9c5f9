package engine

// A task that fails at once never waits, so no Holdup shows it.

// failingSeconds is how far back Failing looks.
const failingSeconds = 5

// Failing counts the tasks that have ended lately, with the reason of the latest that failed.
type Failing struct {
	Failed, Ended int
	Reason        string
}

// recentEnds has one count for each of the last seconds. It is not saved, and decides nothing.
type recentEnds [failingSeconds]struct {
	second int64
	Failing
}

func (r *recentEnds) add(task *Task, nowMS int64) {
	second := nowMS / 1000
	count := &r[uint64(second)%failingSeconds]
	if count.second != second {
		count.second, count.Failing = second, Failing{}
	}
	if count.Ended++; task.Result == Failed {
		count.Failed, count.Reason = count.Failed+1, task.Reason
	}
}

// Failing is zero unless most of the tasks that ended lately failed. It is only this replica's view.
func (e *Engine) Failing() (sum Failing) {
	now := e.state.NowMs / 1000
	for second := now - failingSeconds + 1; second <= now; second++ {
		count := e.recentEnds[uint64(second)%failingSeconds]
		if count.second != second {
			continue
		}
		if sum.Ended += count.Ended; count.Failed > 0 {
			sum.Failed, sum.Reason = sum.Failed+count.Failed, count.Reason
		}
	}
	if 2*sum.Failed <= sum.Ended {
		return Failing{}
	}
	return sum
}
