package engine

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/wire"
)

// typingMS is how far the time that an operator states may be from the one that it confirms.
const typingMS = 5 * 60_000

// confirmTime sets the cell's time on an operator's word, and ends a halt for the clock.
// A step of over an hour also needs three clocks, so that neither a mistyped year nor a
// bad time server can make one alone.
func (e *Engine) confirmTime(statedMS int64) error {
	k, nowMS := e.state.Timekeeping, e.state.NowMs
	stepMS := min(max(statedMS, 0), maxClockMS) - nowMS
	offsetMS, agreed := agreedOffsetMS(k)
	// A typed time is never exact. So it only chooses between the clocks and the cell's own
	// time, unless it is near neither.
	switch {
	case agreed && abs(stepMS-offsetMS) <= min(typingMS, abs(stepMS)):
		stepMS = offsetMS
	case abs(stepMS) <= typingMS:
		stepMS = 0
	case far(stepMS):
		return fmt.Errorf("that is over an hour from the cell's time, %s, and no three of its clocks are within five minutes of it", formatMS(nowMS))
	// Or many short steps would make a long one. At the very edge, one late reading would let the clocks be overruled.
	case agreed && !far(offsetMS) && far(abs(offsetMS-stepMS)+toleranceMS):
		return fmt.Errorf("that is an hour or more from %s, on which three of the cell's clocks agree", formatMS(nowMS+offsetMS))
	}
	if -toleranceMS <= stepMS && stepMS < 0 {
		stepMS = 0 // The clocks agree with the cell, and to set it back would fail its tasks.
	}
	if forgottenMS := max(e.state.ForgottenMs, e.state.PassedOverMs); stepMS < 0 && forgottenMS > nowMS+stepMS-e.state.Settings.GetWindowMs() {
		return errors.New("the cell has already forgotten requests that would still count at that time; it can be set back once the true time is past " +
			formatMS(forgottenMS+e.state.Settings.GetWindowMs()))
	}

	var passedMS int64
	switch k.Gap {
	case wire.Timekeeping_FOUNDING:
		passedMS = stepMS
	case wire.Timekeeping_OUTAGE:
		_, provenMS, _ := outageMS(k)
		passedMS = min(provenMS, max(0, stepMS))
	}
	if k.Gap != wire.Timekeeping_NONE {
		endGap(k, passedMS)
	}
	e.state.NowMs += passedMS
	e.correct(stepMS - passedMS)
	for _, clock := range k.Clocks {
		clock.Overruled = far(clock.OffsetMs)
	}
	k.MajorityOffsetMs = majorityOffsetMS(k)
	e.setHalt(HaltClock, false)
	e.wakeAll() // Some may now be late, even if the cell was not halted.
	return nil
}

// correct moves the cell's time because it was wrong, and not because time has passed.
//
// Forward, that must let nothing expire. Say a cell has run ten hours behind since it was
// founded. An entry of a history from 15 hours ago would look 25 hours old once that is
// put right. Deadlines do pass, since a task that fails early harms nobody.
//
// Backward, it brings back nothing that has expired. What is left lasts longer, except for
// the tasks in flight: their deadlines can no longer be told, so they count as past.
func (e *Engine) correct(byMS int64) {
	k, toMS := e.state.Timekeeping, e.state.NowMs+byMS
	if byMS > 0 {
		k.Corrections = append(k.Corrections, &wire.Correction{FromMs: e.state.NowMs, ToMs: toMS})
	} else if byMS < 0 {
		k.OverdueAdmission = e.state.LastAdmission
		k.Corrections = slices.DeleteFunc(k.Corrections, func(c *wire.Correction) bool {
			c.ToMs = min(c.ToMs, toMS)
			return c.ToMs <= c.FromMs
		})
	}
	e.state.NowMs = toMS
	moveAgainstClocks(k, byMS)
}

// measureLag is for a replay. Machines that are restored with their memory go on from the
// snapshot's time, so all the lost time is taken for an error, and ages nothing. But the lines of
// the cell's latest calls show how far behind it was at most when it made them. The rest has passed.
func (e *Engine) measureLag(latest []*wire.Evidence) {
	var lagMS, admittedMS int64
	for _, line := range latest {
		tenant, id, _ := ParseCall(line.GetCall())
		if task := e.held(tenant, id); task != nil {
			if callNamed(task, CallName(line.GetCall())).GetLoggedAttempt() != 0 {
				return // An earlier replay brought it back and dated it by its line, so it shows no lag, and hides the cell's own calls.
			}
			lagMS, admittedMS = max(lagMS, e.timeOf(line)-task.AdmittedMs), max(admittedMS, task.AdmittedMs)
		} else if encoded := e.storedRecord(indexKey(tenant, id)); encoded != nil {
			// A task that was left behind may yet be copied from here, with its date. It can only add to the lag.
			if left, _ := e.decodeRecord(encoded); left.Parked {
				lagMS = max(lagMS, e.timeOf(line)-left.AdmittedMs)
			}
		}
	}
	for _, incident := range e.state.Incidents {
		// Evidence is dated no later than the cell's time. If that held its date back, the cell may have been any way behind.
		if incident.AdmittedMs >= max(incident.AtMs, admittedMS) {
			lagMS = max(lagMS, e.state.NowMs-incident.AdmittedMs)
		}
	}
	if admittedMS != 0 || len(latest) == 0 && e.hasDatedNoEntry() {
		e.noteLag(admittedMS, lagMS)
	}
}

// hasDatedNoEntry is for a cell that remembers no call. It reports whether no history has an entry, nor can get
// one from a task that has acted. A move may have brought tasks that another cell dated by a wrong time.
func (e *Engine) hasDatedNoEntry() bool {
	for task := range e.tasks.all() {
		if !task.Suspended {
			return false
		}
	}
	return len(e.state.Tenants)+len(e.state.Incidents)+e.Parked() == 0 && len(e.table.keys(string(partPrefix), string(partPrefix+1), 1)) == 0
}

// noteLag marks the corrections since sinceMS to be cut to lagMS. The cut waits for the fence to be
// lifted, since the command may die, and the next run's logs may show more lag.
func (e *Engine) noteLag(sinceMS, lagMS int64) {
	for _, c := range e.state.Timekeeping.Corrections {
		if !c.Slewed && sinceMS <= c.FromMs {
			needMS := max(c.GetLagMs(), lagMS)
			c.LagMs = &needMS
		}
	}
}

// allowForLag is for a task that keeps a date which is lagMS before its line's.
func (e *Engine) allowForLag(lagMS int64) {
	for _, c := range e.state.Timekeeping.Corrections {
		if c.LagMs != nil {
			*c.LagMs = max(*c.LagMs, lagMS)
		}
	}
}

// cutCorrections shortens each marked one to its lag. A step may have gone too far, on an operator's
// word. So each also keeps what three clocks don't bear out. That part is its end, since what the
// replay dates within the lost time needs it too.
func (e *Engine) cutCorrections() {
	k := e.state.Timekeeping
	offsets := heardOffsetsMS(k)
	var kept []*wire.Correction
	for _, c := range k.Corrections {
		if c.LagMs != nil && len(offsets) >= majority {
			if aheadMS := max(0, -offsets[len(offsets)-majority]); *c.LagMs+aheadMS < c.ToMs-c.FromMs {
				kept = append(kept, &wire.Correction{FromMs: c.FromMs, ToMs: c.FromMs + *c.LagMs})
				c.FromMs = c.ToMs - aheadMS
			}
		}
		c.LagMs = nil
		kept = append(kept, c)
	}
	k.Corrections = slices.DeleteFunc(kept, func(c *wire.Correction) bool { return c.ToMs <= c.FromMs })
}

// before returns what the cell's time was durationMS of real time before it was atMS.
// That is not a plain subtraction if the time was corrected in between.
func (e *Engine) before(atMS, durationMS int64) int64 {
	thenMS := atMS - durationMS
	for _, c := range slices.Backward(e.state.Timekeeping.Corrections) {
		if c.Slewed {
			thenMS -= max(0, min(c.ToMs, atMS)-max(c.FromMs, thenMS)) / 1000
		} else if thenMS < c.ToMs && c.ToMs <= atMS {
			thenMS -= c.ToMs - c.FromMs
		}
	}
	return thenMS
}

func (e *Engine) dropOldCorrections() {
	k, oldestMS := e.state.Timekeeping, e.expiredMS()
	k.Corrections = slices.DeleteFunc(k.Corrections, func(c *wire.Correction) bool { return c.ToMs <= oldestMS })
}

func formatMS(ms int64) string { return time.UnixMilli(ms).UTC().Format(time.RFC3339) }
