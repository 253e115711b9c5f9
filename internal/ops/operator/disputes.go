package operator

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"golang.org/x/sync/errgroup"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/once/onceclient"
)

// maxSubmitting is low because each piece of evidence costs its cell a read of the disk.
const maxSubmitting = 32

// submitDisputed shows the cells all that the log says of the disputed calls. It is the
// cell that decides whether there has been an incident, as it does for a late reply.
func (r Reconciliation) submitDisputed(ctx context.Context, service Service, disputed map[uint64]bool) error {
	if len(disputed) == 0 {
		return nil
	}
	found, err := r.rereadLog(disputed)
	if err != nil {
		return err
	}
	var submitting errgroup.Group // One tenant's full share must not stop the evidence of the others.
	submitting.SetLimit(maxSubmitting)
	for call, evidence := range found {
		tenant, id, system := engine.ParseCall(call)
		if system != r.System || app.CheckName("tenant", tenant) != nil || app.CheckName("id", id) != nil {
			continue // The system has other callers too.
		}
		for i, reply := range evidence.Replies {
			evidence.Replies[i] = asEvidence(r.App, call, reply)
		}
		submitting.Go(func() error {
			ctx, cancel := r.patiently(ctx)
			defer cancel()
			err := service.SubmitEvidence(ctx, tenant, id, *evidence)
			if problem, ok := errors.AsType[*onceclient.Problem](err); err == nil || ok && problem.Status == http.StatusForbidden {
				return nil // Like doubts, the calls of tenants that the token lacks are left out.
			}
			return fmt.Errorf("%s: %w", call, err)
		})
	}
	return submitting.Wait()
}

func (r Reconciliation) countIncidents(ctx context.Context, service Service) (count int, err error) {
	ctx, cancel := r.patiently(ctx)
	defer cancel()
	incidents, err := service.Incidents(ctx, false)
	for _, incident := range incidents {
		if incident.System == r.System {
			count++
		}
	}
	return count, err
}
