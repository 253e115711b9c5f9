// Copy to: internal/ops/recovery

package recovery_test

import (
	"testing"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
)

// In the control the retention stays as it was.
func TestAnIDThatWasUsedAgainComesBackAsItsLastOrderOnBlankDisks(t *testing.T) {
	for name, lengthened := range map[string]bool{"control": false, "longer": true} {
		t.Run(name, func(t *testing.T) {
			w := newWard(t)
			blank := w.Backup()
			w.expireOne()
			again := w.dispense("old", "cy", et.Priced)
			w.restore(blank)
			if lengthened {
				if err := w.changeSettings(lengthenRetention); err != nil {
					t.Fatal(err)
				}
			}
			w.unfence()
			if receipt := w.Offer(again); receipt.Record == nil {
				t.Errorf("its resend got %+v", receipt)
			}
			w.wantCounted("cy", 1, 0)
		})
	}
}
