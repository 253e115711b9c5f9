package audit_test

import (
	"testing"
	"time"

	"larchfield.example/unidose/internal/lab/audit"
	"larchfield.example/unidose/internal/lab/correction"
)

func TestADoseCountsForExactlyAsMuchLongerAsTheTimeWasCorrectedSince(t *testing.T) {
	// The window is an hour, and the second order comes ten minutes after that.
	for name, c := range map[string]struct {
		from, to     time.Duration
		shouldShield bool
	}{
		"a correction of over ten minutes":  {time.Minute, 12 * time.Minute, true},
		"a correction of under ten minutes": {time.Minute, 10 * time.Minute, false},
		"a correction before the dose":      {-20 * time.Minute, -time.Minute, false},
	} {
		for _, counted := range []bool{true, false} {
			r := newRun()
			r.Window = time.Hour
			r.Corrections = correction.Spans{{FromUS: r.nowUS + c.from.Microseconds(), ToUS: r.nowUS + c.to.Microseconds()}}
			r.place("first", "ann", "plain", 3)
			r.wait(70 * time.Minute)
			if !counted {
				clear(r.doses)
			}
			r.place("second", "ann", "plain", 4)
			if report := audit.Check(r.Evidence); report.OK() != (counted == c.shouldShield) {
				t.Errorf("%s, and the dose counted is %v:\n%v", name, counted, report)
			}
		}
	}
}
