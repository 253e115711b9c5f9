package mover_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/ops/mover"
	"larchfield.example/unidose/pharmacy"
)

// A deployment has the cells a, b and c. The hospital begins in a.
type deployment struct {
	*cells
	t *testing.T
}

func deploy(t *testing.T, edits ...func(*wire.Settings)) deployment {
	d := deployment{&cells{byName: map[string]*et.Cell{}, around: func(_ *wire.MoveStep, take func()) { take() }}, t}
	for _, name := range []string{"a", "b", "c"} {
		d.byName[name] = et.NewIn(t, name, &wire.Placement{Cells: []string{"a"}}, edits...)
	}
	return d
}

func (d deployment) tryMove(to string) error {
	m := mover.Mover{App: pharmacy.Definition, Cells: d, Tenant: et.Hospital, Say: d.t.Logf, Copied: func(mover.Progress) {}, Untold: func(string, error) {}}
	return m.Move(d.t.Context(), to)
}

func (d deployment) move(to string) {
	d.t.Helper()
	if err := d.tryMove(to); err != nil {
		d.t.Fatal(err)
	}
}

// moveUntil plays a mover that dies just before the first step that is fatal.
func (d deployment) moveUntil(to string, fatal func(*wire.MoveStep) bool) (untaken *wire.MoveStep) {
	usual := d.around
	defer func() { d.around, _ = usual, recover() }()
	d.around = func(step *wire.MoveStep, take func()) {
		if untaken = step; fatal(step) {
			panic("killed")
		}
		take()
	}
	d.move(to)
	return nil
}

func isHandOver(step *wire.MoveStep) bool { return step.GetHandOver() != nil }

func isReceipt(step *wire.MoveStep) bool { return step.GetLearn() != nil }

// restore puts the backup in its cell's place, and has a witness fence it.
func (d deployment) restore(backup *et.Cell) {
	d.byName[backup.Cell()] = backup
	testimony := &wire.Testimony{Witness: "shim", Point: &wire.Point{Cell: backup.Cell(), Stretch: 99, Index: 150}}
	backup.Commit(&wire.Command{Kind: &wire.Command_Testimony{Testimony: testimony}})
}

// unfence takes the steps of the command, with logs that have those traces.
func (d deployment) unfence(cell string, traces ...*wire.Trace) {
	d.t.Helper()
	fence, err := mover.RecallHomes(d.t.Context(), d, cell, nil)
	if err != nil {
		d.t.Fatal(err)
	}
	d.begin(cell, fence)
	m := mover.Mover{App: pharmacy.Definition, Cells: d, Tenant: et.Hospital, Say: d.t.Logf, Copied: func(mover.Progress) {}}
	if err := m.CopyAgain(d.t.Context(), cell); err != nil {
		d.t.Fatal(err)
	}
	if len(traces) > 0 {
		d.byName[cell].Commit(&wire.Command{Kind: &wire.Command_Replay{Replay: &wire.ReplayStep{After: fence.Replay, Traces: traces}}})
		fence.Replay.Pages++
	}
	d.lift(cell, fence)
}

func (d deployment) begin(cell string, fence *wire.Fence) {
	fence.Replay = &wire.Replay{Run: d.byName[cell].ActCount() + 1}
	d.byName[cell].Commit(&wire.Command{Kind: &wire.Command_Replay{Replay: &wire.ReplayStep{After: fence.Replay, Homes: fence.Homes}}})
}

func (d deployment) lift(cell string, fence *wire.Fence) {
	d.t.Helper()
	if fence.Replay == nil {
		d.begin(cell, fence)
	}
	c := d.byName[cell]
	fence.LostAtMs = 1
	act := &wire.Act{Id: c.ActCount() + 1, Kind: &wire.Act_Unfence{Unfence: fence}}
	if receipt := c.Commit(&wire.Command{Kind: &wire.Command_Act{Act: act}}); receipt.Refusal != engine.Accepted {
		d.t.Fatalf("the fence was not lifted: %+v", receipt)
	}
	for system := range c.Systems() {
		c.Open(system, et.Ordered|et.Settle)
	}
}

func (d deployment) dispense(cell string, ids ...string) {
	d.t.Helper()
	for _, id := range ids {
		d.byName[cell].Dispense(d.byName[cell].Order(id, "patient-"+id, "saline"))
	}
}

func (d deployment) wantServedBy(want ...string) {
	d.t.Helper()
	serving := slices.DeleteFunc(d.Names(), func(cell string) bool { return d.byName[cell].Serves(et.Hospital) != engine.Accepted })
	if !slices.Equal(serving, want) {
		d.t.Fatalf("the hospital is served by %v, want %v", serving, want)
	}
}

func (d deployment) wantDispensed(cell string, ids ...string) {
	d.t.Helper()
	d.wantServedBy(cell)
	for _, id := range ids {
		c := d.byName[cell]
		if c.Record(et.Hospital, id) == nil {
			d.t.Fatalf("cell %s has no record of %s", cell, id)
		}
		c.Want(id, "dispensed")
		if doses := c.Doses(c.Lookup(id).Patient, c.LastPosition()); len(doses.Doses) != 1 {
			d.t.Fatalf("the patient of %s has the doses %v", id, doses.Doses)
		}
	}
}

func TestARestoredSourceLetsGoOfAHospitalThatLeftInTheLostTime(t *testing.T) {
	for _, total := range []bool{false, true} {
		t.Run(fmt.Sprint("total ordering ", total), func(t *testing.T) {
			d := deploy(t, func(s *wire.Settings) { s.Total = total })
			a := d.byName["a"]
			a.Place(a.Order("out", "ann", "saline"), et.Free)
			backup := a.Backup()
			a.Reply("cabinet", "out", et.Released)
			d.move("b")
			d.restore(backup)
			d.unfence("a")
			d.wantDispensed("b", "out")
			if backup.InFlight() > 0 {
				t.Error("an order that has ended is in flight again, where nobody can resolve it")
			}
			d.move("a")
			d.wantDispensed("a", "out")
		})
	}
}

func TestAHandOverCountsThoughTheRestoredSourceHasTimedItOut(t *testing.T) {
	d := deploy(t)
	d.dispense("a", "o1")
	d.moveUntil("b", isHandOver)
	backup := d.byName["a"].Backup()
	d.move("b")
	d.restore(backup)
	for range 50 {
		backup.Tick(100 * time.Millisecond)
	}
	d.unfence("a")
	d.wantDispensed("b", "o1")
}

func TestAReceiptFromTheLostTimeMakesNoSecondOwner(t *testing.T) {
	d := deploy(t)
	d.dispense("a", "o1")
	backup := d.byName["a"].Backup()
	receipt := d.moveUntil("b", isReceipt)
	d.restore(backup)
	d.unfence("a")
	_ = d.Step(t.Context(), "b", et.Hospital, receipt) // It may be refused.
	d.wantServedBy("a")
}

func TestAHospitalThatArrivedInTheLostTimeGetsItsRecordsBack(t *testing.T) {
	for name, c := range map[string]struct {
		restored string
		route    []string
	}{
		"from where it began": {"b", []string{"b"}},
		"by way of another":   {"b", []string{"c", "b"}},
		"after it had left":   {"a", []string{"b", "a"}},
	} {
		t.Run(name, func(t *testing.T) {
			d := deploy(t)
			backup, owner := d.byName[c.restored].Backup(), "a"
			var ids []string
			for _, next := range c.route {
				d.dispense(owner, "in-"+owner)
				d.move(next)
				ids, owner = append(ids, "in-"+owner), next
			}
			d.restore(backup)
			d.unfence(owner)
			d.wantDispensed(owner, ids...)
		})
	}
}

func TestAHospitalIsCopiedAgainFromASourceThatMissedALaterMoveBeingUndone(t *testing.T) {
	d := deploy(t)
	d.dispense("a", "o1")
	backup := d.byName["b"].Backup()
	d.move("b")
	d.moveUntil("c", isHandOver)
	d.restore(backup)
	d.unfence("b")
	m := mover.Mover{App: pharmacy.Definition, Cells: d, Tenant: et.Hospital, Say: t.Logf, Copied: func(mover.Progress) {}, Untold: func(string, error) {}}
	if err := m.Undo(t.Context(), "c"); err != nil {
		t.Fatal(err)
	}
	d.wantDispensed("b", "o1")
}

func TestAHospitalThatWasLeftOutOfAReplayIsServedOnlyAfterAnother(t *testing.T) {
	for name, copied := range map[string]bool{"with none of its records": false, "with all of them": true} {
		t.Run(name, func(t *testing.T) {
			d := deploy(t)
			d.dispense("a", "o1")
			if copied {
				d.moveUntil("b", isHandOver)
			}
			backup := d.byName["b"].Backup()
			d.move("b")
			d.restore(backup)
			d.lift("b", &wire.Fence{Unasked: []string{"a"}})
			if err := d.tryMove("b"); !errors.Is(err, mover.ErrNeedsReplay) {
				t.Fatalf("the move ended with %v", err)
			}
			d.wantServedBy()
			d.unfence("b")
			d.wantDispensed("b", "o1")
		})
	}
}

func TestAMoveFencesASourceThatWasUnfencedWithoutAsking(t *testing.T) {
	for _, to := range []string{"a", "b", "c"} {
		t.Run("to "+to, func(t *testing.T) {
			d := deploy(t)
			backup := d.byName["a"].Backup()
			d.move("b")
			d.restore(backup)
			d.lift("a", &wire.Fence{})
			if err := d.tryMove(to); !errors.Is(err, mover.ErrTwoOwners) {
				t.Fatalf("the move ended with %v", err)
			}
			d.wantServedBy("b")
			d.unfence("a")
			d.move(to)
			d.wantServedBy(to)
		})
	}
}

func TestACellThatCannotBeAskedIsNamed(t *testing.T) {
	d := deploy(t)
	backup := d.byName["a"].Backup()
	d.move("b")
	d.restore(backup)
	d.byName["b"] = nil
	fence, err := mover.RecallHomes(t.Context(), d, "a", nil)
	if !errors.Is(err, mover.ErrUnasked) || !slices.Equal(fence.Unasked, []string{"b"}) || len(fence.Homes) != 1 {
		t.Errorf("it found %v (%v), though cell c knows of the move", fence, err)
	}
}

func TestACopyDoesNotResumeFromASlotOfTheLostHistory(t *testing.T) {
	for name, unfence := range map[string]func(deployment){
		"having asked":   func(d deployment) { d.unfence("a") },
		"without asking": func(d deployment) { d.lift("a", &wire.Fence{}) },
	} {
		t.Run(name, func(t *testing.T) {
			d := deploy(t)
			backup := d.byName["a"].Backup()
			d.dispense("a", "lost1", "lost2")
			d.moveUntil("b", isHandOver)
			d.restore(backup)
			unfence(d)
			d.dispense("a", "new1", "new2", "new3")
			d.move("b")
			d.wantDispensed("b", "new1", "new2", "new3")
		})
	}
}

func deferBilling(s *wire.Settings) { s.Deferrable, s.MaxDeferred = []string{"billing"}, 100 }

func (d deployment) tick(cell string) {
	for range 5 {
		d.byName[cell].Tick(100 * time.Millisecond)
	}
}

// owe leaves a dose released and not yet billed.
func (d deployment) owe(cell, id string) {
	c := d.byName[cell]
	c.Close("billing")
	d.tick(cell)
	c.Place(c.Order(id, "patient-"+id, "saline"), et.Priced)
	c.Reply("cabinet", id, et.Released)
}

func TestARestoredSourceDoesNotBillWhatItHandedOverInTheLostTime(t *testing.T) {
	d := deploy(t, deferBilling)
	d.owe("a", "owed")
	backup := d.byName["a"].Backup()
	d.move("b")
	d.restore(backup)
	d.unfence("a")
	d.tick("a")
	d.byName["b"].WantSent("billing", "owed")
	if backup.WantSent("billing"); backup.InFlight()+backup.Parked() > 0 {
		t.Error("the restored cell still means to bill the order")
	}
}

func TestAnOwedCallThatArrivedAndWasMadeInTheLostTimeIsNotMadeAgain(t *testing.T) {
	for name, fatal := range map[string]func(*wire.MoveStep) bool{
		"before the copy": func(step *wire.MoveStep) bool { return step.GetCopy() != nil },
		"during it":       func(step *wire.MoveStep) bool { return step.GetFreeze() != nil },
		"after it":        isHandOver,
	} {
		t.Run(name, func(t *testing.T) {
			d := deploy(t, deferBilling)
			d.owe("a", "owed")
			d.moveUntil("b", fatal)
			backup := d.byName["b"].Backup()
			d.move("b")
			d.restore(backup)
			d.unfence("b", &wire.Trace{Attempts: []*wire.Evidence{{Call: "a:1:h1:owed:billing:1", Replies: [][]byte{[]byte(et.Done)}}}})
			d.tick("b")
			backup.WantSent("billing")
			d.wantDispensed("b", "owed")
		})
	}
}

// Two cells may each await a hospital from the other, so neither may need the other to be serving.
func TestAHospitalIsCopiedAgainFromASourceThatIsItselfInAReplay(t *testing.T) {
	d := deploy(t, deferBilling)
	d.owe("a", "owed")
	a, b := d.byName["a"].Backup(), d.byName["b"].Backup()
	d.move("b")
	d.restore(a)
	d.restore(b)
	d.begin("a", &wire.Fence{Homes: []*wire.Home{{Tenant: et.Hospital, Cell: "b", Version: 1, From: "a", Arrived: 1}}})
	if d.tick("a"); !a.Page(et.Hospital, 0).Last {
		t.Fatal("the copy would never end")
	}
	d.unfence("b")
	b.Tick(100 * time.Millisecond)
	b.WantSent("billing", "owed")
}

// The cell lost its witnesses with its disks, so the source is the only one to know that it has forgotten anything.
func TestAMoveFencesADestinationThatLostAHospitalAndWasNeverFenced(t *testing.T) {
	d := deploy(t, deferBilling)
	d.owe("a", "owed")
	backup := d.byName["b"].Backup()
	d.move("b")
	d.dispense("b", "forgotten")
	d.byName["b"] = backup
	if err := d.tryMove("b"); !errors.Is(err, mover.ErrNeedsReplay) {
		t.Errorf("the move ended with %v", err)
	}
	d.tick("b")
	backup.WantSent("billing")
	d.wantServedBy()
}

func TestAReplayGoesOnIfAMoverFinishesItsCopyForIt(t *testing.T) {
	d := deploy(t)
	d.dispense("a", "o1")
	backup := d.byName["b"].Backup()
	d.move("b")
	d.restore(backup)
	overtaken := false
	d.around = func(step *wire.MoveStep, take func()) {
		if step.GetCopy() != nil && !overtaken {
			overtaken = true
			d.move("b")
		}
		take()
	}
	d.unfence("b")
	d.wantDispensed("b", "o1")
}

// A mover that was paused all through a restore brings the receipt of a hand-over that has since been undone.
func TestAReceiptFromTheLostTimeCostsAReplayAndNoOrder(t *testing.T) {
	d := deploy(t)
	d.dispense("a", "before")
	backup := d.byName["a"].Backup()
	receipt := d.moveUntil("b", isReceipt)
	d.restore(backup)
	d.unfence("a")
	_ = d.Step(t.Context(), "b", et.Hospital, receipt) // It may be refused.
	d.dispense("a", "after")
	for _, fenced := range []string{"a", "b"} {
		if d.tryMove("b") == nil {
			t.Fatalf("the move went through, though cell %s has had no replay", fenced)
		}
		d.unfence(fenced)
	}
	d.wantDispensed("b", "before", "after")
}
