// Copy to: internal/core/engine

package engine_test

import (
	"fmt"
	"testing"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
)

// The register would serve all of these orders within their deadline.
func TestAQueueAtASystemThatFewOrdersNeedGetsNoneRefused(t *testing.T) {
	r := newRush(t, false, map[string]uint32{"register": 1})
	r.listing = func(order int) string {
		if order%10 == 0 {
			return et.Controlled
		}
		return et.Free
	}
	for range 200 {
		for range 10 {
			if !r.offer("h", fmt.Sprint(r.orders)) {
				t.Fatalf("order %d was refused", r.orders)
			}
		}
		r.step()
	}
}
