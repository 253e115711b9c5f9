package recovery_test

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/ops/actionlog"
	"larchfield.example/unidose/internal/ops/operator"
	"larchfield.example/unidose/internal/ops/recovery"
)

// settling gives every system settle, and every log the fence's mark.
func (w *ward) settling(r *recovery.Replay) {
	r.Settling = map[string]bool{}
	for system := range w.Systems() {
		r.Settling[system], r.Logs[system] = true, file(append(slices.Clip(w.logs[system]), w.markLine(system))...)
	}
}

func giving(system string, lines ...string) func(*recovery.Replay) {
	return func(r *recovery.Replay) { r.Logs[system] = file(lines...) }
}

func despite(sign string) func(*recovery.Replay) {
	return func(r *recovery.Replay) { r.Despite = append(r.Despite, sign) }
}

func TestALogIsWholeOnlyWithItsOwnMarkOfThisFence(t *testing.T) {
	w := newWard(t)
	w.dispense("kept", "ann", et.Free)
	backup, stale := w.Backup(), slices.Clone(w.logs["cabinet"])
	w.dispense("lost", "bob", et.Free)
	w.restore(backup)
	void := func(call string) string { return `{"call":"` + call + `","void":true}` + "\n" }
	for _, last := range []string{
		"",
		void(callid.Mark("a", w.Mark()+2, "cabinet", 0)),
		void(callid.Mark("a", w.Mark(), "cabinet", 7)),
		void(callid.Mark("b", w.Mark(), "cabinet", 0)),
	} {
		w.wantSign("cabinet:unmarked", all(w.settling, giving("cabinet", stale[0], last)))
	}
	w.wantSign("cabinet:unmarked", all(w.settling, giving("cabinet")))
	w.unfence(w.settling)
	w.Want("lost", "dispensed")
}

func TestALogWithNoMarkIsTakenOnAShimsWordOrTheOperators(t *testing.T) {
	for name, vouch := range map[string]func(*ward) func(*recovery.Replay){
		"the operator's": func(*ward) func(*recovery.Replay) { return despite("cabinet:unmarked") },
		"a shim's": func(w *ward) func(*recovery.Replay) {
			w.testify("cabinet", 1, 1)
			return func(r *recovery.Replay) { r.Shims = map[string][]string{"cabinet": {"shim-cabinet"}} }
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWard(t)
			backup := w.Backup()
			w.dispense("lost", "bob", et.Free)
			w.restore(backup)
			w.unfence(w.settling, vouch(w), giving("cabinet", w.logs["cabinet"]...))
			w.Want("lost", "dispensed")
		})
	}
}

func TestALogWithNoActionIsRefusedIfItMayLackACall(t *testing.T) {
	for system, listing := range map[string]string{"formulary": et.Unlisted, "cabinet": et.Free, "billing": et.Priced, "register": et.Controlled} {
		w := newWard(t)
		backup := w.Backup()
		w.dispense("lost", "ann", listing)
		w.restore(backup)
		w.wantSign(system+":empty", giving(system))
		if isOwed := system == "billing" || system == "register"; isOwed {
			w.wantSign(system+":empty", all(w.settling, giving(system, w.markLine(system)))) // That is a blank spare's.
		}
		w.unfence()
	}
}

func TestAnIdleCabinetsLogPassesByItsMarkThoughOrdersWereRejectedForTheirDoses(t *testing.T) {
	w := newWard(t)
	backup := w.Backup()
	w.reject(30, et.Free)
	w.restore(backup)
	w.wantSign("cabinet:empty", func(*recovery.Replay) {})
	w.unfence(w.settling)
}

func TestReconcileTakesAMarkForNoCall(t *testing.T) {
	w := newWard(t)
	w.dispense("kept", "ann", et.Free)
	w.restore(w.Backup())
	log := strings.Join(w.logs["cabinet"], "") + w.markLine("cabinet")
	w.unfence()
	var coverage actionlog.Coverage
	r := operator.Reconciliation{App: w.newReplay().App, System: "cabinet", Log: strings.NewReader(log), Cells: []string{"a"}, Covered: func(c actionlog.Coverage) { coverage = c }}
	if _, err := r.Run(t.Context(), reconciling{ward: w}); err != nil || coverage.Lines != coverage.Matched || w.submitted != 0 {
		t.Errorf("it ended with %v after %v, and %d pieces of evidence", err, coverage, w.submitted)
	}
}

func TestAPersonIsAskedForEachLogThatNothingShowsWholeAndTheActRecordsIt(t *testing.T) {
	w := newWard(t)
	w.dispense("kept", "ann", et.Priced)
	backup, stale := w.Backup(), w.newReplay().Logs
	w.dispense("lost", "bob", et.Priced)
	w.restore(backup)
	r, said := w.newReplay(), ""
	r.Logs, r.Confirm = stale, func([]string) error { return errors.New("no") }
	r.Say = func(format string, args ...any) { said += fmt.Sprintf(format, args...) }
	if err := r.Run(t.Context()); err == nil || w.Halt() == "" || !strings.Contains(said, "cabinet: only your word shows that this log is whole; this cell's last call in it is of 20") {
		t.Fatalf("the replay ended with %v, the halt is %q, and it said %q", err, w.Halt(), said)
	}
	w.unfence(func(r *recovery.Replay) { r.Confirm = func([]string) error { return nil } })
	w.wantCounted("bob", 1, 0)
	acts, _, err := engine.DecodeActs(w.ActsAfter(0), math.MaxInt)
	if err != nil || !slices.ContainsFunc(acts, func(act *wire.Act) bool { return slices.Contains(act.GetUnfence().GetOnWord(), "cabinet") }) {
		t.Errorf("the acts are %v (%v)", acts, err)
	}
}

func TestAWordIsNeededForJustTheLogsThatMayLackAnAct(t *testing.T) {
	for name, c := range map[string]struct {
		edit func(*ward) func(*recovery.Replay)
		want []string
	}{
		"no system has settle": {func(*ward) func(*recovery.Replay) { return all() }, []string{"billing", "cabinet", "register"}},
		"each log is marked":   {func(w *ward) func(*recovery.Replay) { return w.settling }, nil},
		"the cabinet's is a blank spare's": {func(w *ward) func(*recovery.Replay) {
			return all(w.settling, giving("cabinet", w.markLine("cabinet")))
		}, []string{"cabinet"}},
	} {
		w := newWard(t)
		backup := w.Backup()
		w.dispense("lost", "ann", et.Free)
		w.restore(backup)
		var asked []string
		w.unfence(c.edit(w), func(r *recovery.Replay) {
			r.Confirm = func(risky []string) error { asked = risky; return nil }
		})
		if slices.Sort(asked); !slices.Equal(asked, c.want) {
			t.Errorf("%s: a word was needed for %q", name, asked)
		}
	}
}
