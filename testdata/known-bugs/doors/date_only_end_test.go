// Copy to: pharmacy/fhir
package fhir

import (
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/pharmacy/settings"
)

// A sender in Sydney writes UTC. Its order is written at noon on its last day, and is held up until 03:00 on the next.
func TestADayDoesNotLastUntilMidnightInUTCJustBecauseTheSenderWritesUTC(t *testing.T) {
	body := strings.Replace(adding(performer, `"validityPeriod":{"end":"2027-01-05"}`).body(), goodOrder.OrderedAt, "2027-01-05T01:00:00Z", 1)
	arrives := time.Date(2027, 1, 5, 16, 0, 0, 0, time.UTC)
	if order, err := wholeOrderOf(body, settings.FHIR{}); err == nil && order.Validity.NotAfterNS >= arrives.UnixNano() {
		t.Errorf("it may be admitted until %v", time.Unix(0, order.Validity.NotAfterNS).UTC())
	}
}
