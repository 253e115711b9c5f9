package operator

import (
	"context"
	"fmt"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/outside"
	"larchfield.example/unidose/internal/ops/actionlog"
)

// heirs are the surveyed cells, which weigh the calls of a cell that has left the configuration.
//
// That cell may still be the home of some tenants. Nobody would take their evidence, which would be
// resent for as long as the patience lasts. So each heir is first asked which tenants are its own.
type heirs struct {
	submitting *submitter
	survey     *actionlog.Survey
	// homes has the placement of each cell that has been asked, or nil if it did not answer.
	homes map[string]func(tenant string) (cell string)
}

// inherit reports whether one of them has the line's tenant, and a retention that covers the line.
func (h *heirs) inherit(ctx context.Context, action *outside.Action) bool {
	tenant, _, _ := callid.Parse(action.Call)
	for name, cell := range h.survey.Cells {
		if cell.IsRecent(action) && h.owns(ctx, name, tenant) {
			return true
		}
	}
	return false
}

// owns goes by that cell's own word, since another may not have heard of the tenant's last move.
func (h *heirs) owns(ctx context.Context, cell, tenant string) bool {
	homeOf, asked := h.homes[cell]
	if !asked {
		ctx, cancel := h.submitting.patiently(ctx)
		defer cancel()
		var err error
		if homeOf, err = h.submitting.service.Homes(ctx, h.survey.URLs[cell]); err != nil {
			// As with evidence that is not taken, the rest goes on, and the command fails at its end.
			h.submitting.Go(func() error { return fmt.Errorf("cell %s was not shown the calls of a removed cell: %w", cell, err) })
		}
		h.homes[cell] = homeOf
	}
	return homeOf != nil && homeOf(tenant) == cell
}
