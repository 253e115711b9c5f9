package mover_test

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/ops/mover"
	"larchfield.example/unidose/internal/ops/recovery"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/pharmacytest"
)

// A lostMove is a deployment whose hospital moved from cell a to cell b in ten hours that both then lost.
type lostMove struct{ *busyDeployment }

// Pause lets no tick pass.
func (lostMove) Pause(context.Context, time.Duration) error { return nil }

// resumeAfterAMove resumes both cells with their memory. Each of those hospitals had a dose from cell a
// just before the snapshot. If any systems are named, the one that moved then has an order for bob, which they answer.
func resumeAfterAMove(t *testing.T, hospitals []string, systems ...string) lostMove {
	d := lostMove{&busyDeployment{deployment: deploy(t), random: rand.New(rand.NewPCG(1, 0)), logs: map[string]string{}}}
	serve := func(order pharmacy.Order, systems ...string) {
		d.byName["a"].Offer(order)
		for _, system := range systems {
			d.answer(d.byName["a"], system)
		}
	}
	for _, hospital := range hospitals {
		order := d.byName["a"].Order("before-"+hospital, "ann", "saline")
		order.Hospital = hospital
		serve(order, everySystem...)
	}
	waiting := d.byName["a"].Order("behind", "bob", "saline")
	snapshots := []*et.Cell{d.byName["a"].Backup(), d.byName["b"].Backup()}
	d.move("b")
	d.byName["c"].Tick(10 * time.Hour)
	for _, resumed := range snapshots {
		stand(resumed, 10*time.Hour)
		d.byName[resumed.Cell()] = resumed
	}
	if len(systems) > 0 {
		serve(waiting, systems...)
	}
	for _, resumed := range snapshots {
		d.restore(resumed)
		confirmTime(resumed, len(systems) == 0)
	}
	return d
}

var everySystem = []string{"formulary", "cabinet", "register", "billing"}

func (d lostMove) replay(cell string) error {
	r := recovery.Replay{App: pharmacy.Definition, Cells: d, Cell: cell, Logs: map[string][]io.ReaderAt{}, Despite: d.idleSigns(), Say: d.t.Logf, LostAt: longAgo, Random: d.random.Uint64, Serial: true}
	for system := range replies {
		r.Logs[system] = []io.ReaderAt{strings.NewReader(d.logs[system])}
	}
	d.stepsLeft = 100
	return r.Run(d.t.Context())
}

func (d lostMove) wantReplayed(cell string) {
	d.t.Helper()
	if err := d.replay(cell); err != nil {
		d.t.Fatal(err)
	}
}

func (d lostMove) wantCountedAfter(by time.Duration, patient string, doses int) {
	d.t.Helper()
	b := d.byName["b"]
	b.Tick(by)
	if chart, _ := pharmacytest.ReadDoses(b.Engine, et.Hospital, patient, b.LastPosition()); chart == nil || len(chart.Doses) != doses {
		d.t.Errorf("the chart is %+v, want %d doses", chart, doses)
	}
}

func (d lostMove) wantBobsDoseNotToEndEarly() {
	d.t.Helper()
	d.wantReplayed("a")
	d.wantReplayed("b")
	d.wantCountedAfter(24*time.Hour-time.Minute, "bob", 1)
	d.wantCountedAfter(2*time.Minute, "bob", 0)
}

func TestADoseThatACellGaveWhileBehindToAHospitalThatHadLeftDoesNotEndEarlyInItsNewCell(t *testing.T) {
	resumeAfterAMove(t, []string{et.Hospital, "h2"}, everySystem...).wantBobsDoseNotToEndEarly()
}

func TestAnUnbilledDoseDoesNotEndEarlyIfItsCellHadServedOnlyTheHospitalThatLeft(t *testing.T) {
	resumeAfterAMove(t, []string{et.Hospital}, "formulary", "cabinet").wantBobsDoseNotToEndEarly()
}

func TestTheLostTimeAgesADoseThoughItsCellsLastCallWasForAHospitalThatHasLeft(t *testing.T) {
	d := resumeAfterAMove(t, []string{"h2", et.Hospital})
	d.wantReplayed("a")
	d.wantReplayed("b")
	d.wantCountedAfter(14*time.Hour-time.Minute, "ann", 1)
	d.wantCountedAfter(2*time.Minute, "ann", 0)
}

// The order is still in flight when the replay begins, so cell a discards it, and no longer lists its calls.
func TestAnUnbilledDoseThatACellGaveWhileBehindToAHospitalThatHadLeftDoesNotEndEarlyInItsNewCell(t *testing.T) {
	resumeAfterAMove(t, []string{et.Hospital, "h2"}, "formulary", "cabinet").wantBobsDoseNotToEndEarly()
}

// An order whose release had no reply yet has stored nothing, and so leaves no copy.
func TestAnUnbilledDoseDoesNotEndEarlyThoughALaterReleaseLeftNoCopy(t *testing.T) {
	d := resumeAfterAMove(t, []string{et.Hospital, "h2"}, "formulary", "cabinet")
	for _, system := range []string{"formulary", "cabinet"} {
		lines := slices.Collect(strings.Lines(d.logs[system]))
		d.logs[system] += strings.NewReplacer("behind", "later", "bob", "cy").Replace(lines[len(lines)-1])
	}
	d.wantBobsDoseNotToEndEarly()
}

func TestAnUnbilledDoseDoesNotEndEarlyThoughAThousandLaterReleasesLeftNoCopy(t *testing.T) {
	d := resumeAfterAMove(t, []string{et.Hospital, "h2"}, "formulary", "cabinet")
	for _, system := range []string{"formulary", "cabinet"} {
		lines := slices.Collect(strings.Lines(d.logs[system]))
		for i := range 1024 {
			d.logs[system] += strings.NewReplacer("behind", fmt.Sprint("later", i), "bob", fmt.Sprint("cy", i)).Replace(lines[len(lines)-1])
		}
	}
	d.wantBobsDoseNotToEndEarly()
}

// Cell c remembers both moves. Each of the others has had its time corrected.
func TestTwoCellsThatSwappedHospitalsInTheLostTimeCanBothBeginTheirReplays(t *testing.T) {
	d := deploy(t)
	moverOf := func(hospital string) mover.Mover {
		return mover.Mover{App: pharmacy.Definition, Cells: d, Tenant: hospital, Say: t.Logf, Copied: func(mover.Progress) {}, Untold: func(string, error) {}}
	}
	move := func(hospital, to string) {
		if err := moverOf(hospital).Move(t.Context(), to); err != nil {
			t.Fatal(err)
		}
	}
	d.dispense("a", "kept")
	move("h2", "b")
	order := d.byName["b"].Order("other", "bob", "saline")
	order.Hospital = "h2"
	d.byName["b"].Offer(order)
	for _, cell := range d.byName {
		cell.Tick(time.Minute)
	}
	snapshots := []*et.Cell{d.byName["a"].Backup(), d.byName["b"].Backup()}
	move("h1", "b")
	move("h2", "a")
	d.byName["c"].Tick(10 * time.Hour)
	now := d.byName["c"].Now
	for _, resumed := range snapshots {
		resumed.Now, resumed.MonotonicError = now, resumed.Now.Sub(now)
		d.restore(resumed)
		resumed.TickWith(time.Second, make(et.Clocks, 5))
		confirm := &wire.Act_ConfirmTime{ConfirmTime: &wire.ConfirmTime{TimeMs: resumed.Now.UnixMilli()}}
		resumed.Commit(&wire.Command{Kind: &wire.Command_Act{Act: &wire.Act{Id: 77, Kind: confirm}}})
	}
	begin := func(cell, awaited string) error {
		fence, err := mover.RecallHomes(t.Context(), d, cell, nil)
		if err != nil {
			t.Fatal(err)
		}
		d.begin(cell, fence)
		return moverOf(awaited).CopyAgain(t.Context(), cell)
	}
	_ = begin("b", "h1") // Cell a has yet to learn of the moves.
	if errA, errB := begin("a", "h2"), begin("b", "h1"); errA != nil || errB != nil {
		t.Errorf("a copy is refused:\n%v\n%v", errA, errB)
	}
}
