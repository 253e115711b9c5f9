// Copy to: internal/ops/recovery

package recovery_test

import (
	"testing"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
)

func TestNoPositionIsShownTwiceThoughALogCameLate(t *testing.T) {
	w, _ := loseOverrides(t)
	shown := map[uint64]bool{}
	for _, hospital := range []string{elsewhere, et.Hospital} {
		for _, id := range []string{"over", "between", "over~o"} {
			position := taskIn(t, w.Cell, hospital, id).Position
			if shown[position] {
				t.Errorf("%s/%s is at position %d, as another order is", hospital, id, position)
			}
			shown[position] = true
		}
	}
}
