package engine_test

import (
	"fmt"
	"slices"
	"testing"

	"larchfield.example/unidose/internal/core/archive"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
)

func TestAnOrderAppendsOnlyItsOwnDoseToALongChart(t *testing.T) {
	c := et.New(t)
	for n := range 20 {
		c.Dispense(c.Order(fmt.Sprint("earlier-", n), "ann", fmt.Sprint("drug", n)))
	}
	c.Dispense(c.Order("next", "ann", "drug7"))
	if written := c.Disk.Archive().Reader(archive.Entries).Last(); written != 21+21 {
		t.Errorf("21 orders wrote %d entries, and not a dose and an event each", written)
	}
}

func TestAChartKeepsItsOrderAcrossDrugsAndMoves(t *testing.T) {
	a, b := twoCells(t)
	var want []string
	for _, step := range [][2]*et.Cell{{a, b}, {b, a}, {a, b}} {
		for _, drug := range []string{"saline", "aspirin", "zinc"} {
			id := fmt.Sprint("o", len(want))
			step[0].Dispense(step[0].Order(id, "ann", drug))
			want = append(want, id)
		}
		move(t, step[0], step[1])
		var got []string
		for _, dose := range step[1].Doses("ann", step[1].LastPosition()).Doses {
			got = append(got, dose.OrderID)
		}
		if !slices.Equal(got, want) {
			t.Fatalf("the chart has %q, want %q", got, want)
		}
	}
}

func TestAChartIsGoneWithItsLastRecord(t *testing.T) {
	c := et.New(t)
	for _, drug := range []string{"saline", "aspirin", "saline"} {
		c.Dispense(c.Order(fmt.Sprint("o", c.LastPosition()), "ann", drug))
	}
	c.Tick(et.Retention + et.Deadline)
	c.Tick(0)
	if held := c.Disk.Held(); len(held) > 0 {
		t.Errorf("%q are still stored", held)
	}
}
