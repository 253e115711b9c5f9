package ends

import "larchfield.example/unidose/internal/core/engine/planning"

// A task that fails at once never waits, so no Holdup shows it.

// failingSeconds is how far back Failing looks.
const failingSeconds = 5

// Failing counts the tasks that have ended lately, with the reason of the latest that failed.
type Failing struct {
	Failed, Ended int
	Reason        string
}

func (f *Failing) add(end outcome) {
	if f.Ended++; end.Result == planning.Failed {
		f.Failed, f.Reason = f.Failed+1, end.Reason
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

func (r *recentEnds) add(end outcome, nowMS int64) {
	if end.isCancelled() {
		return // It shows neither that tasks fail nor that they get through.
	}
	second := nowMS / 1000
	count := &r.seconds[uint64(second)%failingSeconds]
	if count.second != second {
		count.second, count.Failing = second, Failing{}
	}
	count.add(end)
	switch {
	case end.Result == planning.Failed:
		r.failedMS = nowMS
		r.sinceSuccess.add(end)
	case end.Result == planning.Rejected && r.sinceSuccess.Failed > 0:
		r.sinceSuccess.add(end)
	default:
		r.sinceSuccess = Failing{}
	}
}

// Failing is zero unless most of the tasks that ended lately failed. It is only this replica's view.
//
// Those failures are not forgotten while a task that came soon after them still waits, and none has got
// through. That task may be too young to be a Holdup, and the cell would seem well for a moment.
// So it is told when the oldest that waits was admitted, or the end of time.
func (t *Tally) Failing(oldestMS int64) (sum Failing) {
	r, now := &t.recent, t.now.MS()/1000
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
	if oldestMS < r.failedMS+1000*failingSeconds && r.sinceSuccess.mostFailed() {
		return r.sinceSuccess
	}
	return Failing{}
}
