// Copy to: internal/core/engine
package engine_test

import (
	"strconv"
	"testing"
)

// Billing is well, but drops the calls about one drug. On probation it is probed with one parked order at a
// time, so a hospital's other bills wait until each of those ahead has had its turn.
func TestABillIsNotHeldUpByThoseAheadOfItThatBillingDrops(t *testing.T) {
	q := awayFrom(t, 0)
	for n := range 500 {
		q.orderAs("h1", "dropped"+strconv.Itoa(n))
	}
	q.orderAs("h1", "other")
	q.drops = ":dropped"
	q.comeBack(true)
	for range 3000 {
		q.work(1000)
	}
	if q.unbilled() > 500 {
		t.Error("the order for another drug is unbilled after five minutes")
	}
}
