// Copy to: internal/ops/mover

package mover_test

import (
	"io"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/ops/operator"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/pharmacytest"
)

// Every time is right until the cell to which the dose has moved is restored with its memory. It has made no call of its own.
func TestTheLostTimeAgesAMovedDoseInACellThatHasMadeNoCall(t *testing.T) {
	d := &busyDeployment{deployment: deploy(t), random: rand.New(rand.NewPCG(1, 0)), logs: map[string]string{}}
	a, b := d.byName["a"], d.byName["b"]
	a.Offer(a.Order("moved", "ann", "saline"))
	for range 4 {
		d.work(100)
	}
	a.Want("moved", "dispensed")
	d.move("b")
	stand(b, 10*time.Hour)
	d.restore(b)
	confirmTime(b)
	r := operator.Replay{App: pharmacy.Definition, Cells: d, Cell: "b", Logs: map[string][]io.ReaderAt{}, Say: t.Logf, Random: d.random.Uint64, Serial: true}
	for system := range replies {
		r.Logs[system] = []io.ReaderAt{strings.NewReader(d.logs[system])}
	}
	if d.stepsLeft = 100; r.Run(t.Context()) != nil {
		t.Fatal("the fence was not lifted")
	}
	for i, by := range []time.Duration{14*time.Hour - time.Minute, 2 * time.Minute} {
		b.Tick(by)
		if chart, _ := pharmacytest.ReadDoses(b.Engine, et.Hospital, "ann", b.LastPosition()); chart == nil || len(chart.Doses) != 1-i {
			t.Errorf("the chart is %+v, want %d doses", chart, 1-i)
		}
	}
}
