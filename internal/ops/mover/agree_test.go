package mover_test

import (
	"errors"
	"io"
	"math/rand/v2"
	"strings"
	"testing"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/ops/mover"
	"larchfield.example/unidose/internal/ops/recovery"
	"larchfield.example/unidose/pharmacy"
)

func deployBusy(t *testing.T, edits ...func(*wire.Settings)) *busyDeployment {
	d := &busyDeployment{deployment: deploy(t, edits...), random: rand.New(rand.NewPCG(1, 0)), backups: map[string]*et.Cell{}, logs: map[string]string{}}
	for name, c := range d.byName {
		c.Stamps = true
		d.backups[name] = c.Backup()
	}
	return d
}

// forgetAMove moves the hospital from a to b, and has every cell forget that and serve again. It
// returns the disks that remember the move.
func forgetAMove(t *testing.T, idleStays ...string) (d *busyDeployment, remembering map[string]*et.Cell) {
	d, remembering = deployBusy(t), map[string]*et.Cell{}
	d.serve("before")
	for _, cell := range idleStays {
		d.move(cell)
	}
	d.move("b")
	d.serve("lost")
	for name, c := range d.byName {
		remembering[name] = c.Backup()
	}
	d.restoreAndReplay(d.Names()...)
	d.serve("since")
	return d, remembering
}

func (d *busyDeployment) serve(id string) {
	c := d.owner()
	c.Offer(c.Order(id, "ann", "saline"))
	for range 5 {
		d.work(100)
	}
	c.Want(id, "dispensed")
}

func (d *busyDeployment) tryUnfence(name string, say func(string, ...any)) error {
	r := recovery.Replay{App: pharmacy.Definition, Cells: d, Cell: name, Logs: map[string][]io.ReaderAt{}, Despite: d.idleSigns(), WholeSince: d.wholeSince, Say: say, LostAt: longAgo, Random: d.random.Uint64, Serial: true}
	for system := range replies {
		r.Logs[system] = []io.ReaderAt{strings.NewReader(d.logs[system])}
	}
	d.stepsLeft = 100
	if err := r.Run(d.t.Context()); err != nil {
		return err
	}
	for system := range d.byName[name].Systems() {
		d.byName[name].Open(system, et.Ordered|et.Settle)
	}
	return nil
}

func (d *busyDeployment) wantUnfence(name string, want error) {
	d.t.Helper()
	if err := d.tryUnfence(name, d.t.Logf); !errors.Is(err, want) {
		d.t.Fatalf("unfence of cell %s ended with %v, want %v", name, err, want)
	}
}

func TestDisksThatRememberAMoveWhichTheOtherEndHasForgottenLeaveOneOwner(t *testing.T) {
	for name, cells := range map[string][2]string{"the destination's": {"b", "a"}, "the source's": {"a", "b"}} {
		t.Run(name, func(t *testing.T) {
			restored, other := cells[0], cells[1]
			d, remembering := forgetAMove(t)
			d.restore(remembering[restored])
			d.wantUnfence(restored, mover.ErrFencedAnother)
			d.wantServedBy()
			d.wantUnfence(other, nil)
			d.wantUnfence(restored, nil)
			d.wantNoDispute()
			d.finish()
		})
	}
}

// Its logs may have been fetched while the other cell still served the hospital.
func TestAReplayThatFencedAnotherCellSaysSoAgainIfItIsRepeated(t *testing.T) {
	d, remembering := forgetAMove(t)
	d.restore(remembering["b"])
	d.wantUnfence("b", mover.ErrFencedAnother)
	d.wantUnfence("b", mover.ErrFencedAnother)
}

func TestAFenceStaysIfDisksThatRememberAMoveComeBackDuringTheReplay(t *testing.T) {
	d, remembering := forgetAMove(t)
	d.restore(d.backups["a"].Backup())
	if err := d.tryUnfence("a", func(string, ...any) { d.byName["b"] = remembering["b"] }); err == nil {
		t.Fatal("the fence was lifted")
	}
	d.wantServedBy("b")
	d.wantUnfence("a", nil)
	d.wantServedBy("b")
}

// Two moves have one count only if the first was forgotten with no witness, so that no fence was lifted.
func TestDisksThatRememberARivalOfTheLatestMoveAreRefused(t *testing.T) {
	d := deployBusy(t)
	d.serve("before")
	a := d.byName["a"].Backup()
	d.move("b")
	d.serve("lost")
	remembering := d.byName["b"]
	d.byName["a"], d.byName["b"], d.byName["c"] = a, d.backups["b"].Backup(), d.backups["c"].Backup()
	d.move("c")
	d.serve("since")
	d.restore(remembering)
	d.wantUnfence("b", mover.ErrOtherHistory)
	d.wantServedBy("c")
	d.restoreAndReplay("b")
	d.wantNoDispute()
	d.restoreAndReplay("c") // No replay has yet brought the lost order back.
	d.finish()
}

func TestDisksThatRememberAMoveWhichAReplayHasCountedGiveWayToTheNext(t *testing.T) {
	for _, idleStays := range [][]string{nil, {"b", "a"}} {
		d, remembering := forgetAMove(t, idleStays...)
		d.move("c")
		d.restore(remembering["b"])
		d.wantUnfence("b", nil)
		d.wantServedBy("c")
		d.wantNoDispute()
		d.move("b")
		d.finish()
		d.wantSeatsKept()
	}
}

func TestTheSourceOfAMoveThatWasUnderWayAtTheBackupCanBeUnfencedBeforeItsDestination(t *testing.T) {
	d := deployBusy(t)
	d.serve("before")
	d.moveUntil("b", isHandOver)
	backups := []*et.Cell{d.byName["a"].Backup(), d.byName["b"].Backup(), d.byName["c"].Backup()}
	d.move("b")
	d.serve("lost")
	for _, backup := range backups {
		d.restore(backup)
	}
	d.wantUnfence("a", nil)
	// Here a refusal is passed over. At a door it is a 503, which the command resends until it gives up.
	if known, _ := d.Tenancies(t.Context(), "b"); known.List[0].Move != nil {
		t.Fatalf("cell b refused to undo %v", known.List[0].Move)
	}
	d.wantUnfence("b", nil)
	d.wantServedBy("a")
	d.wantNoDispute()
	d.finish()
}
