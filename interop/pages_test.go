//go:build interop

package interop

import (
	"fmt"
	"testing"
)

func TestFhirpyPagesThroughAPatientsOrders(t *testing.T) {
	s := startCell(t, slackTiming)
	base := fhirBase(s.leader(t))
	for i, quantity := range []int{1, 1, 99, 1, 1} {
		order := fhirOrder(fmt.Sprint("o", i))
		order.Patient, order.Quantity = "ann", quantity
		insist(func() httpAnswer { return s.curl("POST", base+"/MedicationRequest", medicationRequest(order)) })
	}
	const want = "o4 o3 o2 o1 o0\no0 o1 o2 o3 o4\n5 o4 o2\n"
	if got := run(t, "python3", "-B", "testdata/pages.py", tools+"/python", base, s.token, s.caFile); got != want {
		t.Errorf("fhirpy found %q, want %q", got, want)
	}
}
