package recovery_test

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
)

func TestAnOrderThatAReplayPassedOverIsStillTooOldOnceTheWindowIsWidened(t *testing.T) {
	w := newWard(t)
	backup := w.Backup()
	forgotten := w.dispense("forgotten", "ann", et.Free)
	w.Tick(et.Retention - 22*time.Hour)
	late := w.Order("late", "bob", "saline")
	w.Tick(23 * time.Hour)
	w.restore(backup)
	w.unfence()
	if got := w.Offer(late); got.Why != engine.MayHaveEnded {
		t.Errorf("a new order from within the window got %+v", got)
	}

	w.widen()
	if got := w.Offer(forgotten); got.Refusal != engine.TooOld || got.Why != "" {
		t.Errorf("the resend got %+v", got)
	}
}

func (w *ward) changeSettings(edit func(*wire.Settings)) error {
	settings := proto.CloneOf(w.Settings())
	edit(settings)
	return w.command(&wire.Command{Kind: &wire.Command_Act{Act: &wire.Act{Id: w.ActCount() + 1, Kind: &wire.Act_ChangeSettings{ChangeSettings: settings}}}})
}

func widen(s *wire.Settings) { s.WindowMs, s.RetentionMs = 2*s.RetentionMs, 3*s.RetentionMs }

func (w *ward) widen() {
	w.t.Helper()
	if err := w.changeSettings(widen); err != nil {
		w.t.Fatal(err)
	}
}

func TestAReplayMustBeRepeatedIfTheSettingsChangeUnderIt(t *testing.T) {
	w := newWard(t)
	backup := w.Backup()
	w.dispense("forgotten", "ann", et.Free)
	w.Tick(et.Retention + 2*time.Hour)
	w.restore(backup)
	r := w.newReplay()
	r.Say = func(format string, _ ...any) {
		if strings.HasPrefix(format, "replaying") {
			w.widen()
		}
	}
	if err := r.Run(t.Context()); err == nil {
		t.Fatal("the fence was lifted by a replay that had gone by the old retention")
	}
	w.unfence()
	w.wantCounted("ann", 1, 0)
}

func TestARestoredCellLetsNoRecordExpireByItsBackupsRetention(t *testing.T) {
	w := newWard(t)
	w.dispense("kept", "ann", et.Free)
	backup := w.Backup()
	w.widen()
	w.Tick(et.Retention + 2*time.Hour)
	w.restore(backup)
	w.widen()
	w.unfence()
	w.Want("kept", "dispensed")
	w.wantCounted("ann", 1, 0)
}

func TestAFencedCellWithAnOrderInFlightTakesEverySettingButTheOrdering(t *testing.T) {
	w := newWard(t)
	w.Offer(w.Order("waiting", "ann", "saline"))
	w.restore(w.Backup())
	err := w.changeSettings(func(s *wire.Settings) { s.Total, s.RetentionMs = true, 2*s.RetentionMs })
	if got := w.Settings(); err != nil || got.Total || got.RetentionMs != 2*et.Retention.Milliseconds() {
		t.Errorf("the settings are %v (%v)", got, err)
	}
}
