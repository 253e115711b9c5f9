// Copy to: internal/ops/operator

package operator_test

import (
	"strings"
	"testing"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
)

// Cell b had the hospital, released a dose that cell a never heard of, and has left the configuration.
func TestReconcileFindsAReleaseOfACellThatHasBeenRemoved(t *testing.T) {
	w := newWard(t)
	w.dispense("known", "ann", et.Free)
	w.logs["cabinet"] = append(w.logs["cabinet"], strings.NewReplacer(`"a:`, `"b:`, "known", "forgotten").Replace(w.logs["cabinet"][0]))
	w.reconcile("cabinet")
	w.wantCounted("ann", 2, 1)
}
