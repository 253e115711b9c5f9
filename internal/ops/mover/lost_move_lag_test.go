package mover_test

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/ops/mover"
	"larchfield.example/unidose/internal/ops/operator"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/pharmacytest"
)

// A lostMove is a deployment whose hospital moved from cell a to cell b in ten hours that both then lost.
type lostMove struct{ *busyDeployment }

// Pause lets no tick pass, since a cell takes a correction back only while it hears three clocks.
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
		confirmTime(resumed)
	}
	return d
}

var everySystem = []string{"formulary", "cabinet", "register", "billing"}

func (d lostMove) replay(cell string) error {
	r := operator.Replay{App: pharmacy.Definition, Cells: d, Cell: cell, Logs: map[string][]io.ReaderAt{}, Say: d.t.Logf, Random: d.random.Uint64, Serial: true}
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

// wantBobsDoseNotToEndEarly allows cell b to wait for its copy until the dose's day is over.
func (d lostMove) wantBobsDoseNotToEndEarly() {
	d.t.Helper()
	d.wantReplayed("a")
	if err := d.replay("b"); err == nil {
		d.wantCountedAfter(24*time.Hour-time.Minute, "bob", 1)
		return
	} else if !errors.Is(err, mover.ErrTimesDiffer) {
		d.t.Fatal(err)
	}
	for _, c := range d.byName {
		c.Tick(24*time.Hour + time.Minute)
	}
	d.wantReplayed("b")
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

// An order whose release had no reply yet has stored nothing, and so leaves no copy to show the lag.
func TestAnUnbilledDoseDoesNotEndEarlyThoughALaterReleaseLeftNoCopy(t *testing.T) {
	d := resumeAfterAMove(t, []string{et.Hospital, "h2"}, "formulary", "cabinet")
	for _, system := range []string{"formulary", "cabinet"} {
		lines := slices.Collect(strings.Lines(d.logs[system]))
		d.logs[system] += strings.NewReplacer("behind", "later", "bob", "cy").Replace(lines[len(lines)-1])
	}
	d.wantBobsDoseNotToEndEarly()
}
