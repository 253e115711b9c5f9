// Copy to: internal/ops/mover

package mover_test

import (
	"testing"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
)

// The order is still in flight when the replay begins, so cell a discards it, and no longer lists its calls.
func TestAnUnbilledDoseThatACellGaveWhileBehindToAHospitalThatHadLeftDoesNotEndEarlyInItsNewCell(t *testing.T) {
	resumeAfterAMove(t, []string{et.Hospital, "h2"}, "formulary", "cabinet").wantBobsDoseNotToEndEarly()
}
