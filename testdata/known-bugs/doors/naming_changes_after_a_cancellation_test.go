// Copy to: pharmacy/hl7

package hl7

import (
	"context"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/settings"
)

// A cancellingDesk takes cancellations to the engine too.
type cancellingDesk struct{ *cellDesk }

func (d cancellingDesk) Cancel(_ context.Context, _ once.Grant, w pharmacy.Withdrawal, _ time.Duration) (*once.Cancellation, error) {
	cancel := &wire.Cancel{Tenant: w.Hospital, Id: w.OrderID}
	if d.cell.Commit(&wire.Command{Kind: &wire.Command_Cancel{Cancel: cancel}}).Refusal != engine.Accepted {
		return nil, once.ErrUnavailable
	}
	return &once.Cancellation{Settled: true}, nil
}

// Place dispenses an order unless it has failed on admission.
func (d cancellingDesk) Place(_ context.Context, _ once.Grant, order pharmacy.Order, _ time.Duration) (*pharmacy.Record, error) {
	if d.cell.Offer(order).Refusal != engine.Accepted {
		return nil, once.ErrUnavailable
	}
	if d.cell.Lookup(order.OrderID).State != pharmacy.Failed {
		d.cell.Reply("formulary", order.OrderID, et.Free)
		d.cell.Reply("cabinet", order.OrderID, et.Released)
	}
	state := d.cell.Lookup(order.OrderID).State
	if state == pharmacy.Dispensed {
		d.released++
	}
	return &pharmacy.Record{State: state}, nil
}

// In the control the naming stays as it is.
func TestAnEarlyCancellationMeetsItsOrderThoughTheNamingHasChanged(t *testing.T) {
	for name, later := range map[string]*settings.Tables{"control": byPlacer, "changed": byFiller} {
		t.Run(name, func(t *testing.T) {
			d, text := newCellDesk(t, namedBy(byPlacer)), with("ORC-3", "f1")
			send := func(tables *settings.Tables, text string) string {
				f := newConfiguredFixture(t, tables)
				f.service = cancellingDesk{d}
				return f.exchange(t, text)
			}
			if got := send(byPlacer, edit(text, "|NW|", "|DC|")); got != "AA" {
				t.Fatalf("the cancellation got %s", got)
			}
			if later != byPlacer {
				d.apply(t, later)
			}
			if got := send(later, text); d.released != 0 {
				t.Errorf("the cancelled order got %s, and its dose left", got)
			}
		})
	}
}
