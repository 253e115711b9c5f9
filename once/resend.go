package once

import (
	"errors"
	"time"

	"larchfield.example/unidose/internal/core/engine"
)

// Admission is what [App.CheckResend] is told of when the first request was admitted.
type Admission struct {
	// Latest is the latest date, or start, that the request could then have had.
	Latest time.Time
	// Skew is how much too early that may be if a restore rebuilt the task, and so went by the outside systems' clocks.
	Skew time.Duration
}

func (p *program[R]) CheckResend(other engine.Program, latestMS, skewMS int64) engine.Refusal {
	defer contain("CheckResend", nil)
	if p.rules.App.CheckResend == nil {
		return engine.Accepted
	}
	return refusalOf(p.rules.App.CheckResend(p.lend(), other.(*program[R]).lend(), admissionOf(latestMS, skewMS)))
}

func admissionOf(latestMS, skewMS int64) Admission {
	return Admission{time.UnixMilli(latestMS).UTC(), time.Duration(skewMS) * time.Millisecond}
}

func refusalOf(err error) engine.Refusal {
	switch {
	case err == nil:
		return engine.Accepted
	case errors.Is(err, ErrCannotTell):
		return engine.CannotTell
	}
	return engine.Taken
}
