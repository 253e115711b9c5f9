package mover_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
)

func TestWhatAReplayPassedOverMovesWithItsHospitalAndExcusesNoLineThatHasNoTime(t *testing.T) {
	d := lostMove{&busyDeployment{deployment: deploy(t), random: rand.New(rand.NewPCG(1, 0)), logs: map[string]string{}}}
	old := d.byName["a"].Order("old", "bob", "saline")
	for _, c := range d.byName {
		c.Tick(et.Retention + time.Hour)
	}
	backup := d.byName["a"].Backup()
	missed := release(d.byName["a"], "missed").Attempts[1]
	d.restore(backup)
	d.wantReplayed("a")
	for system := range backup.Systems() {
		backup.Open(system, et.Ordered|et.Settle)
	}
	d.move("b")

	b := d.byName["b"]
	if b.Commit(&wire.Command{Kind: &wire.Command_Evidence{Evidence: missed}}); b.OpenIncidents() != 1 {
		t.Errorf("a release that the replay missed raised %v", b.Incidents())
	}
	wider := proto.CloneOf(b.Settings())
	wider.WindowMs, wider.RetentionMs = 2*wider.RetentionMs, 3*wider.RetentionMs
	b.Commit(&wire.Command{Kind: &wire.Command_Act{Act: &wire.Act{Id: 1, Kind: &wire.Act_ChangeSettings{ChangeSettings: wider}}}})
	if got := b.Offer(old).Refusal; got != engine.TooOld {
		t.Errorf("an order from before the replay's reach got the refusal %d", got)
	}
}
