package mover_test

import (
	"io"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/ops/recovery"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/pharmacytest"
)

// stand lets time pass that the cell's machines don't count, as when they are restored with their memory.
func stand(c *et.Cell, lost time.Duration) {
	c.Now = c.Now.Add(lost)
	for i := range c.Machines {
		c.Machines[i].Error -= lost
	}
}

// confirmTime follows the mending of the wall clocks.
func confirmTime(c *et.Cell, passed bool) {
	c.MonotonicError += c.Machines[0].Error
	for i := range c.Machines {
		c.Machines[i].Error = 0
	}
	c.TickWith(0, make(et.Clocks, 5))
	confirm := &wire.Act_ConfirmTime{ConfirmTime: &wire.ConfirmTime{TimeMs: c.Now.UnixMilli(), Passed: passed}}
	c.Commit(&wire.Command{Kind: &wire.Command_Act{Act: &wire.Act{Id: c.ActCount() + 1, Kind: confirm}}})
}

func TestAMovedDoseThatLeftWhileBothCellsWereBehindCountsForAWholeDayAfterAReplay(t *testing.T) {
	for name, rotated := range map[string]bool{"the logs are whole": false, "they begin after the dose": true} {
		t.Run(name, func(t *testing.T) {
			d := &busyDeployment{deployment: deploy(t), random: rand.New(rand.NewPCG(1, 0)), logs: map[string]string{}}
			a, b := d.byName["a"], d.byName["b"]
			early := a.Order("early", "ann", "saline")
			stand(a, 10*time.Hour)
			stand(b, 10*time.Hour)
			dispense := func(order pharmacy.Order) {
				a.Offer(order)
				for range 4 {
					d.work(100)
				}
				a.Want(order.OrderID, "dispensed")
			}
			dispense(early)
			confirmTime(a, false)
			if rotated {
				clear(d.logs)
			}
			dispense(a.Order("later", "bob", "saline"))
			d.move("b")
			b.Tick(11 * time.Hour)
			d.restore(b)
			confirmTime(b, true)
			r := recovery.Replay{App: pharmacy.Definition, Cells: d, Cell: "b", Logs: map[string][]io.ReaderAt{}, Despite: []string{recovery.DespiteLostAt}, Say: t.Logf, LostAt: longAgo, Random: d.random.Uint64, Serial: true}
			for system := range replies {
				r.Logs[system] = []io.ReaderAt{strings.NewReader(d.logs[system])}
			}
			if d.stepsLeft = 100; r.Run(t.Context()) != nil {
				t.Fatal("the fence was not lifted")
			}
			for i, by := range []time.Duration{13*time.Hour - time.Minute, 2 * time.Minute} {
				b.Tick(by)
				if chart, _ := pharmacytest.ReadDoses(b.Engine, et.Hospital, "ann", b.LastPosition()); chart == nil || len(chart.Doses) != 1-i {
					t.Errorf("the chart is %+v, want %d doses", chart, 1-i)
				}
			}
		})
	}
}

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
	confirmTime(b, true)
	r := recovery.Replay{App: pharmacy.Definition, Cells: d, Cell: "b", Logs: map[string][]io.ReaderAt{}, Despite: []string{recovery.DespiteLostAt}, Say: t.Logf, LostAt: longAgo, Random: d.random.Uint64, Serial: true}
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
