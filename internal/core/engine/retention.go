package engine

import (
	"larchfield.example/unidose/internal/core/engine/identity"
	"larchfield.example/unidose/internal/core/engine/ondisk"
	"larchfield.example/unidose/internal/core/engine/planning"
	"larchfield.example/unidose/internal/core/wire"
)

// A record's life is its own. It lasts for the retention under which it was written, in whichever cell, and
// for no longer. But slots expire in order (see package records), so a copy may lie in one that outlasts it.

// RetentionMS is how long a record is now kept.
func (e *Engine) RetentionMS() int64 { return e.ages.RetentionMS() }

// mayRepeatLapsed stands in for the forgotten date that a lapsed copy will raise once its slot expires.
func (e *Engine) mayRepeatLapsed(at ondisk.Stored, plan *planning.Plan) bool {
	if at.Lapsed == nil || plan.Undated {
		return at.Lapsed != nil && plan.Fact
	}
	record, program := e.decodeRecord(at.Lapsed)
	return plan.DatedNS <= ondisk.DateMS(e.state.Settings, record, program.Plan())*ondisk.NsPerMS
}

// renewCancellation lets the answer to a repeated cancellation speak for a retention of its own.
func (e *Engine) renewCancellation(key taskKey, record *wire.Task) {
	record.KeptFromMs = identity.RenewedMS(e.state.NowMs, e.state.Settings.GetRetentionMs())
	e.refile(key, record, programOf(e.rules, record))
}
