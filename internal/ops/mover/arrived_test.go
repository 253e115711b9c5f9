package mover_test

import (
	"math/rand/v2"
	"testing"
	"time"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
)

func deployWithLogs(t *testing.T) *busyDeployment {
	return &busyDeployment{deployment: deploy(t), random: rand.New(rand.NewPCG(1, 1)), backups: map[string]*et.Cell{}, logs: map[string]string{}}
}

func (d *busyDeployment) dispenseIn(cell, hospital, id string) {
	order := d.byName[cell].Order(id, "ann", "saline")
	order.Hospital = hospital
	d.byName[cell].Offer(order)
	for range 4 {
		d.work(100)
	}
}

func TestARestoreKeepsThePositionsOfAHospitalThatHasMovedIn(t *testing.T) {
	for name, backupHasTheMove := range map[string]bool{"before the backup": true, "after it": false} {
		t.Run(name, func(t *testing.T) {
			d := deployWithLogs(t)
			moveToB := func(hospital string) {
				m := d.mover(100)
				m.Tenant = hospital
				if err := m.Move(t.Context(), "b"); err != nil {
					t.Fatal(err)
				}
			}
			moveToB("other")
			d.backups["b"] = d.byName["b"].Backup()
			d.dispenseIn("a", et.Hospital, "brought")
			if moveToB(et.Hospital); backupHasTheMove {
				d.backups["b"] = d.byName["b"].Backup()
			}
			d.dispenseIn("b", et.Hospital, "first")
			d.dispenseIn("b", "other", "second")
			before := d.byName["b"].Lookup("first").Position
			d.restoreAndReplay("b")
			if after := d.byName["b"].Lookup("first").Position; after != before {
				t.Errorf("its position was %d, and is %d", before, after)
			}
		})
	}
}

func TestAMoveBringsTheRecordsThatAnUnfinishedOneWasAllowedToDrop(t *testing.T) {
	for name, undone := range map[string]bool{"undone": true, "only interrupted": false} {
		t.Run(name, func(t *testing.T) {
			d := deploy(t)
			d.byName["b"] = deploy(t, func(s *wire.Settings) { s.RetentionMs, s.WindowMs = 3_600_000, 60_000 }).byName["b"]
			a, b := d.byName["a"], d.byName["b"]
			a.Dispense(a.Order("old", "ann", "saline"))
			a.Tick(2 * time.Hour)
			b.Tick(2 * time.Hour)
			move := &wire.Move{Tenant: et.Hospital, Version: 1, From: "a", To: "b", ShortensRetention: true}
			take := func(cell string, step *wire.MoveStep) {
				if err := d.Step(t.Context(), cell, et.Hospital, step); err != nil {
					t.Fatal(err)
				}
			}
			take("a", &wire.MoveStep{Kind: &wire.MoveStep_Offer{Offer: move}})
			take("b", &wire.MoveStep{Kind: &wire.MoveStep_Copy{Copy: a.Page(et.Hospital, 0)}})
			if undone {
				take("a", &wire.MoveStep{Kind: &wire.MoveStep_Undo{Undo: move}})
			}
			d.move("b")
			b.Want("old", "dispensed")
		})
	}
}
