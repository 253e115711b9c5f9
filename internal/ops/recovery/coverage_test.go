package recovery_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/ops/actionlog"
	"larchfield.example/unidose/internal/ops/operator"
	"larchfield.example/unidose/internal/ops/recovery"
	"larchfield.example/unidose/pharmacy"
)

func TestAReplaySaysHowMuchOfALogItReadHoweverThatWasSaved(t *testing.T) {
	for _, end := range []string{"\n", "\r\n", "\r", "\r\n\r\n"} {
		w := newWard(t)
		w.dispense("kept", "ann", et.Free)
		backup := w.Backup()
		w.dispense("lost", "ann", et.Free)
		w.restore(backup)
		var said []string
		w.unfence(func(r *recovery.Replay) {
			r.Logs["cabinet"] = file("\uFEFF", strings.ReplaceAll(strings.Join(w.logs["cabinet"], ""), "\n", end))
			r.Say = func(format string, args ...any) { said = append(said, fmt.Sprintf(format, args...)) }
		})
		if !slices.Contains(said, "cabinet: 2 lines read, 1 matched to calls") {
			t.Errorf("with %q it said %q", end, said)
		}
		w.wantCounted("ann", 2, 0)
	}
}

func TestAReconciliationThatCheckedNothingFails(t *testing.T) {
	w := newWard(t)
	w.dispense("first", "ann", et.Free)
	w.dispense("second", "ann", et.Free)
	for _, c := range []struct {
		system, log string
		fails       bool
	}{{"cabinet", "", true}, {"cabinet", w.logs["cabinet"][0], false}, {"register", "", false}} {
		var failed error
		r := operator.Reconciliation{App: pharmacy.Definition, System: c.system, Log: strings.NewReader(c.log), Cells: []string{"a"}}
		r.Covered = func(found actionlog.Coverage) { failed = found.Err() }
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(time.Until(w.Now.Add(time.Minute)))
			if _, err := r.Run(t.Context(), reconciling{ward: w}); err != nil || (failed != nil) != c.fails {
				t.Errorf("%s's log %q gave %v and %v", c.system, c.log, err, failed)
			}
		})
	}
}
