package desk

import (
	"context"

	"unidose/internal/access"
	"unidose/internal/engine"
	"unidose/internal/pharmacy"
	"unidose/internal/wire"
)

// Attempts is one page of the attempts that a cell has made at one system's calls.
type Attempts struct {
	Cell     string             `json:"cell"`
	Attempts []pharmacy.Attempt `json:"attempts"`
	// These are slots, as in an Export.
	Through uint64 `json:"through"`
	Last    uint64 `json:"last"`
	// NowUS is the leader's clock.
	NowUS int64 `json:"now_us"`
}

// Attempts returns those of the grant's hospitals' orders that ended after that slot.
// The page after slot 0 also has those of the orders in flight.
func (d Desk) Attempts(ctx context.Context, grant access.Grant, system string, after uint64) (*Attempts, error) {
	if !grant.Has(access.Pharmacist) {
		return nil, ErrForbidden
	}
	page := &Attempts{Attempts: []pharmacy.Attempt{}}
	var inFlight [][]byte
	look := func(e *engine.Engine) {
		if page.Cell, page.NowUS = e.Cell(), e.StampUS(); after == 0 {
			inFlight = e.Tasks()
		}
	}
	err := d.scan(ctx, grant, "", look, func(view *engine.View) error {
		ended := view.Export(after)
		page.Through, page.Last = ended.Through, ended.Last
		for _, encoded := range append(inFlight, ended.Records...) {
			var task wire.Task
			if err := task.UnmarshalVTUnsafe(encoded); err != nil {
				return err
			}
			if grant.Covers(task.Group) {
				page.Attempts = append(page.Attempts, pharmacy.Attempts(&task, system)...)
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return page, nil
}
