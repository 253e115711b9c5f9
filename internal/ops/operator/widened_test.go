package operator_test

import (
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
	if got := w.Offer(late).Refusal; got != engine.Accepted {
		t.Errorf("a new order from within the window got the refusal %d", got)
	}

	settings := proto.CloneOf(w.Settings())
	settings.WindowMs, settings.RetentionMs = 2*settings.RetentionMs, 3*settings.RetentionMs
	if err := w.command(&wire.Command{Kind: &wire.Command_Act{Act: &wire.Act{Id: 1, Kind: &wire.Act_ChangeSettings{ChangeSettings: settings}}}}); err != nil {
		t.Fatal(err)
	}
	if got := w.Offer(forgotten).Refusal; got != engine.TooOld {
		t.Errorf("the resend got the refusal %d", got)
	}
}
