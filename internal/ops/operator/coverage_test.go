package operator_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/ops/operator"
)

func TestAReplaySaysHowMuchOfALogItReadHoweverThatWasSaved(t *testing.T) {
	for _, end := range []string{"\n", "\r\n", "\r", "\r\n\r\n"} {
		w := newWard(t)
		w.dispense("kept", "ann", et.Free)
		backup := w.Backup()
		w.dispense("lost", "ann", et.Free)
		w.restore(backup)
		var said []string
		w.unfence(func(r *operator.Replay) {
			r.Logs["cabinet"] = file("\uFEFF", strings.ReplaceAll(strings.Join(w.logs["cabinet"], ""), "\n", end))
			r.Say = func(format string, args ...any) { said = append(said, fmt.Sprintf(format, args...)) }
		})
		if !slices.Contains(said, "cabinet: 2 lines read, 1 matched to calls") {
			t.Errorf("with %q it said %q", end, said)
		}
		w.wantCounted("ann", 2, 0)
	}
}
