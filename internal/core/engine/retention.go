package engine

import (
	"math"

	"larchfield.example/unidose/internal/core/wire"
)

// A record's life is its own. It lasts for the retention under which it was written, in whichever cell, and
// for no longer. But slots expire in order (see expire.go), so a copy may lie in one that outlasts it.

// retentionMS is how long things are kept just now. A shorter retention must not destroy
// what was written before it. Things expire in the order that they were written, so it
// waits until all of that has had its time.
func (e *Engine) retentionMS() int64 {
	s := e.state
	if e.hasTimeLeft(s.FormerRetentionMs, s.ShortenedAtMs) {
		return max(s.FormerRetentionMs, s.Settings.GetRetentionMs())
	}
	return s.Settings.GetRetentionMs()
}

// RetentionMS is how long a record is now kept.
func (e *Engine) RetentionMS() int64 { return e.retentionMS() }

func (e *Engine) hasTimeLeft(retentionMS, writtenMS int64) bool {
	return e.clock().Before(e.state.NowMs, retentionMS) < writtenMS
}

// retentionsFor returns what the destination of a move must keep to.
func (e *Engine) retentionsFor(move *wire.Move) []*wire.Retention {
	if !e.hasLibrary(1) || move.ShortensRetention {
		return nil
	}
	s := e.state
	return []*wire.Retention{
		{LengthMs: s.Settings.GetRetentionMs(), ThroughMs: s.NowMs},
		{LengthMs: s.FormerRetentionMs, ThroughMs: s.ShortenedAtMs},
	}
}

// honour takes another cell's longer retention as one that this cell has had, and shortened.
func (e *Engine) honour(promised *wire.Retention) {
	s, lengthMS := e.state, min(promised.LengthMs, maxSettingMS)
	if lengthMS <= s.Settings.GetRetentionMs() || !e.hasTimeLeft(lengthMS, promised.ThroughMs) {
		return
	}
	if !e.hasTimeLeft(s.FormerRetentionMs, s.ShortenedAtMs) {
		s.FormerRetentionMs, s.ShortenedAtMs = 0, 0
	}
	s.FormerRetentionMs, s.ShortenedAtMs = max(s.FormerRetentionMs, lengthMS), max(s.ShortenedAtMs, promised.ThroughMs)
}

// isExpiring is false while a restored cell's retention may be out of date, until the replay that checks it has begun.
func (e *Engine) isExpiring() bool {
	awaitsReplay := e.state.Fence != nil && e.state.Replay.GetRun() == 0
	return e.state.RollCall == nil && !awaitsReplay
}

// lapsedMS is the latest that a copy can be kept from and count as gone, though its slot has yet to expire.
func (e *Engine) lapsedMS() int64 {
	if !e.hasLibrary(1) || !e.isExpiring() {
		return math.MinInt64
	}
	return e.expiredMS()
}

// hasLapsed is told an encoded wire.Task, and the engine's lapsedMS.
func hasLapsed(encoded []byte, lapsedMS int64) bool {
	record, err := decodeStored(encoded) // Damage is left for whoever reads it.
	return err == nil && record.EndedMs != 0 && keptFromMS(record) <= lapsedMS
}

// mayRepeatLapsed stands in for the forgotten date that a lapsed copy will raise once its slot expires.
func (e *Engine) mayRepeatLapsed(at stored, plan *Plan) bool {
	if at.lapsed == nil || plan.Undated {
		return false
	}
	record, program := e.decodeRecord(at.lapsed)
	return plan.DatedNS <= dateMS(e.state.Settings, record, program.Plan())*nsPerMS
}

// isCancelledAsOfNow reports whether the task has a cancellation that will last for a whole retention more.
func (e *Engine) isCancelledAsOfNow(task *wire.Task) bool {
	switch {
	case task.Cancellation == nil:
		return false
	case task.EndedMs == 0, !e.hasLibrary(1):
		return true
	}
	return keptFromMS(task) >= e.state.NowMs
}

// A renewal reaches a little ahead, so that a sender which keeps repeating itself takes few slots.
const maxRenewalLeadMS, renewalsPerRetention = 60_000, 1000

// renewCancellation lets the answer to a repeated cancellation speak for a retention of its own.
func (e *Engine) renewCancellation(key taskKey, record *wire.Task) {
	record.KeptFromMs = e.state.NowMs + min(maxRenewalLeadMS, e.state.Settings.GetRetentionMs()/renewalsPerRetention)
	e.refile(key, record, programOf(e.rules, record))
}
