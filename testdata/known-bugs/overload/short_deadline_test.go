// Copy to: internal/core/engine

package engine_test

import (
	"testing"

	"larchfield.example/unidose/internal/core/engine"
)

func TestAFloodAndAnOutageOfUnderHalfAShortDeadlineFailNoOrder(t *testing.T) {
	for name, newCell := range bottlenecks {
		t.Run(name, func(t *testing.T) {
			r := newCell(t)
			r.Settings().DeadlineMs = 5000 + engine.LagMS
			r.flood(140, 1000)
			r.stall(24)
			r.wantServed(4)
		})
	}
}
