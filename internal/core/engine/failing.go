package engine

import "larchfield.example/unidose/internal/core/engine/planning"

// A task that fails at once never waits, so no Holdup shows it.

// failingSeconds is how far back Failing looks.
const failingSeconds = 5

// Failing counts the tasks that have ended lately, with the reason of the latest that failed.
type Failing struct {
	Failed, Ended int
	Reason        string
}

func (f *Failing) add(outcome Outcome) {
	if f.Ended++; outcome.Result == planning.Failed {
		f.Failed, f.Reason = f.Failed+1, outcome.Reason
	}
}

func (f *Failing) mostFailed() bool { return 2*f.Failed > f.Ended }

// recentEnds is not saved, and decides nothing.
type recentEnds struct {
	// seconds has one count for each of the last seconds.
	seconds [failingSeconds]struct {
		second int64
		Failing
	}
	// sinceSuccess counts from the first failure since a task last got through. The latest was at failedMS.
	sinceSuccess Failing
	failedMS     int64
	failures     Failures
}

func (r *recentEnds) add(outcome Outcome, nowMS int64) {
	if outcome == cancelled {
		return // It shows neither that tasks fail nor that they get through.
	}
	second := nowMS / 1000
	count := &r.seconds[uint64(second)%failingSeconds]
	if count.second != second {
		count.second, count.Failing = second, Failing{}
	}
	count.add(outcome)
	switch {
	case outcome.Result == planning.Failed:
		r.failedMS = nowMS
		r.sinceSuccess.add(outcome)
	case outcome.Result == planning.Rejected && r.sinceSuccess.Failed > 0:
		r.sinceSuccess.add(outcome)
	default:
		r.sinceSuccess = Failing{}
	}
}

// Failing is zero unless most of the tasks that ended lately failed. It is only this replica's view.
//
// Those failures are not forgotten while a task that came soon after them still waits, and none has got
// through. That task may be too young to be a Holdup, and the cell would seem well for a moment.
func (e *Engine) Failing() (sum Failing) {
	r, now := &e.recentEnds, e.state.NowMs/1000
	for second := now - failingSeconds + 1; second <= now; second++ {
		count := r.seconds[uint64(second)%failingSeconds]
		if count.second != second {
			continue
		}
		if sum.Ended += count.Ended; count.Failed > 0 {
			sum.Failed, sum.Reason = sum.Failed+count.Failed, count.Reason
		}
	}
	if sum.mostFailed() {
		return sum
	}
	if oldest := e.firstTask(); oldest.exists() && oldest.AdmittedMs < r.failedMS+1000*failingSeconds && r.sinceSuccess.mostFailed() {
		return r.sinceSuccess
	}
	return Failing{}
}
