package mover_test

import (
	"testing"
	"time"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/pharmacy/pharmacytest"
)

// One slow machine among the only three holds the source back, by as much as it can without a halt.
func TestADoseThatWasDatedWhileTheSourceWasHeldBackCountsForAWholeDayWhereverItsHospitalIs(t *testing.T) {
	d, right := deploy(t), make(et.Clocks, 5)
	a, b := d.byName["a"], d.byName["b"]
	a.TickWith(0, right)
	a.Machines[3].Down, a.Machines[4].Down, a.Machines[0].Error = true, true, -3900*time.Millisecond
	a.TickWith(time.Hour, right)
	a.Dispense(a.Order("o1", "ann", "aspirin"))
	a.Machines[3].Down, a.Machines[4].Down = false, false
	a.TickWith(0, right)
	b.Tick(time.Hour)
	d.move("b")
	b.TickWith(24*time.Hour-time.Second, right)
	if chart, _ := pharmacytest.ReadDoses(b.Engine, et.Hospital, "ann", b.LastPosition()); chart == nil || len(chart.Doses) != 1 {
		t.Errorf("the chart in cell %s is %+v", b.Cell(), chart)
	}
}
