// Copy to: internal/core/engine

package engine_test

import (
	"fmt"
	"testing"
)

// The orders all come before the cell has seen how slowly it will serve them, so none is refused.
func TestAFloodThatComesAtOnceIsRefusedOrServed(t *testing.T) {
	for name, r := range map[string]*rush{
		"conflicts under total ordering": newRush(t, true, nil),
		"a narrow cabinet":               newRush(t, false, map[string]uint32{"cabinet": 4}),
	} {
		for range 1000 {
			r.offer("h", fmt.Sprint("p", len(r.admitted)/4))
		}
		if failures := r.failures(); len(failures) > 0 {
			t.Errorf("with %s, %d orders were admitted, and %v failed", name, len(r.admitted), failures)
		}
	}
}
