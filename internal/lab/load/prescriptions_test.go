package load

import (
	"math"
	"slices"
	"testing"
)

func TestAWardsMixStoresEachPrescriptionBeforeItsOrders(t *testing.T) {
	traffic := someTraffic()
	traffic.Prescribing = Prescribing{Share: 0.6, Rate: 10_000}
	events := slices.Collect(traffic.Events())
	if !slices.IsSortedFunc(events, byTime) {
		t.Error("the events are out of order")
	}
	stored, orders, prescribed := map[string]Event{}, 0.0, 0.0
	for _, e := range events {
		if e.Change != nil && e.Change.Status == "" {
			stored[e.Prescription] = e
		}
		if !e.isOrder() {
			continue
		}
		if orders++; e.Prescription == "" {
			continue
		}
		if prescribed++; stored[e.Prescription].Hospital != e.Hospital || stored[e.Prescription].Change.Patient != e.Patient || stored[e.Prescription].Change.Drug != e.Drug {
			t.Fatalf("%+v comes under %+v", e, stored[e.Prescription])
		}
	}
	if share := prescribed / orders; math.Abs(share-0.6) > 0.01 {
		t.Errorf("%.3f of the orders are under prescriptions", share)
	}
}
