package bench

import (
	"context"
	"fmt"
	"time"

	"larchfield.example/unidose/internal/lab/audit"
	"larchfield.example/unidose/internal/lab/load"
)

const searchLimit = 5 * time.Minute

// audit returns an error unless every promise was kept. A rival has no report, and nor has a cell that was restored.
func (r *run) audit(ctx context.Context) (*audit.Report, error) {
	if r.rival != nil {
		return nil, r.countDuplicates()
	}
	if r.twoLives {
		return nil, nil
	}
	r.logf("auditing")
	report, err := load.Audit(ctx, r.deployment, r.histories, nil, searchLimit, 0, load.PartBytes)
	if err == nil && !report.OK() {
		err = fmt.Errorf("the audit is not clean:\n%v", report)
	}
	return &report, err
}
