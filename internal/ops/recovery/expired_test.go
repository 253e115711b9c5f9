package recovery_test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/ops/recovery"
)

func lengthenRetention(s *wire.Settings) { s.RetentionMs *= 3 }

// expireOne leaves the cell with the order "kept", and the logs with "old" too.
func (w *ward) expireOne() {
	w.dispense("old", "ann", et.Priced)
	for range 3 {
		w.Tick(et.Retention / 2)
	}
	w.dispense("kept", "bob", et.Priced)
}

func (w *ward) withoutTheFirstBill(r *recovery.Replay) {
	r.Logs["billing"] = file(w.logs["billing"][1:]...)
}

func TestAnOrderThatExpiredUnderAShorterRetentionIsNotBilledAgain(t *testing.T) {
	w := newWard(t)
	w.expireOne()
	if err := w.changeSettings(lengthenRetention); err != nil {
		t.Fatal(err)
	}
	w.restore(w.Backup())
	w.madeInB(1)
	w.unfence(w.withoutTheFirstBill, func(r *recovery.Replay) { r.Cells = besideB{replaying{ward: w}} })
	w.WantSent("billing")
}

func TestACellThatCannotKnowWhatHasExpiredRefusesALogThatBeginsAfterAnOldRelease(t *testing.T) {
	w := newWard(t, lengthenRetention)
	blank := w.Backup()
	w.expireOne()
	w.restore(blank)
	w.wantSign("billing: its log begins after", w.withoutTheFirstBill)
}

func TestAnExpiredDoseDoesNotCountAgainHoweverItsLinesAreDated(t *testing.T) {
	at := regexp.MustCompile(`"at_us":(\d+)(\d{3})`)
	for spelling, readable := range map[string]bool{`"at_us":"$1$2"`: true, `"at_us":$1$2.0`: true, `"at_us":$1`: false, `"at":0`: false} {
		w := newWard(t)
		w.expireOne()
		w.restore(w.Backup())
		for _, log := range w.logs {
			for i := range log {
				log[i] = at.ReplaceAllString(log[i], spelling)
			}
		}
		if !readable {
			w.wantSign("cabinet:untimed", all())
			continue
		}
		w.unfence()
		w.wantCounted("ann", 0, 0)
	}
}

func TestAFastClockDoesNotMakeAnExpiredOrderOweItsBill(t *testing.T) {
	w := newWard(t)
	w.expireOne()
	w.restore(w.Backup())
	for i, line := range w.logs["cabinet"] {
		at := gjson.Get(line, "at_us")
		w.logs["cabinet"][i] = strings.Replace(line, at.Raw, fmt.Sprint(at.Int()+2*et.Retention.Microseconds()), 1)
	}
	w.wantSign("billing: its log begins after", w.withoutTheFirstBill)
}
