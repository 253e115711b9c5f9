package mover_test

import (
	"testing"
	"time"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/pharmacy/pharmacytest"
)

// One slow machine among the only three holds the source back. A dose is dated then, and the time is made up.
func TestADoseThatWasDatedWhileTheSourceWasHeldBackCountsForAWholeDayWhereverItsHospitalIs(t *testing.T) {
	d, right := deploy(t), make(et.Clocks, 5)
	a, b := d.byName["a"], d.byName["b"]
	a.TickWith(0, right)
	a.Machines[3].Down, a.Machines[4].Down, a.Machines[0].Error = true, true, -20*time.Minute
	a.TickWith(time.Hour, right)
	a.Dispense(a.Order("o1", "ann", "aspirin"))
	a.Machines[3].Down, a.Machines[4].Down = false, false
	a.TickWith(0, right)
	b.Tick(time.Hour)
	home := a
	if d.tryMove("b") == nil {
		home = b
	}
	home.TickWith(24*time.Hour-time.Minute, right)
	if chart, _ := pharmacytest.ReadDoses(home.Engine, et.Hospital, "ann", home.LastPosition()); chart == nil || len(chart.Doses) != 1 {
		t.Errorf("the chart in cell %s is %+v", home.Cell(), chart)
	}
}
