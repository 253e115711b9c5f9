// Copy to: pharmacy/hl7

package hl7

import (
	"context"
	"testing"
	"time"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/settings"
)

// An overtakenDesk lets something happen between a door's reads and its order's admission.
type overtakenDesk struct {
	*cellDesk
	meanwhile func()
}

func (d overtakenDesk) Place(ctx context.Context, grant once.Grant, order pharmacy.Order, wait time.Duration) (*pharmacy.Record, error) {
	d.meanwhile()
	return d.cellDesk.Place(ctx, grant, order, wait)
}

// The control is TestAnOrderThatGainsItsFirstChoiceOfIDIsNotPlacedAgain, which sends the same two in turn.
func TestTwoNumberingsOfAnOrderInFlightAtOnceReleaseOneDose(t *testing.T) {
	d, tables := newCellDesk(t), siteOf(settings.Site{Fields: map[string][]string{"order_id": {"ORC-2", "ORC-3"}}})
	f := newConfiguredFixture(t, tables)
	f.service = overtakenDesk{d, func() { d.want(t, tables, with("ORC-2", "", "ORC-3", "f1"), "AA") }}
	if got := f.exchange(t, with("ORC-2", "o1", "ORC-3", "f1")); d.released != 1 {
		t.Errorf("the sending with both numbers got %s, and %d doses left", got, d.released)
	}
}
