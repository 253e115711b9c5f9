// Copy to: internal/lab/audit

package audit_test

import (
	"testing"
	"time"

	"larchfield.example/unidose/internal/lab/audit"
)

func TestTheAuditAllowsADoseToCountForAStalledCellsMargin(t *testing.T) {
	r := newRun()
	r.Window = time.Hour
	r.place("first", "ann", "plain", 3)
	r.wait(time.Hour + 2*time.Second)
	r.place("second", "ann", "plain", 4)
	if report := audit.Check(r.Evidence); !report.OK() {
		t.Error(report)
	}
}
