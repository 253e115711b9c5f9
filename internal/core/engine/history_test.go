package engine_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
)

func TestAnOrderRewritesOnlyItsOwnDrugsPartOfALongChart(t *testing.T) {
	c := et.New(t)
	for n := range 20 {
		c.Dispense(c.Order(fmt.Sprint("earlier-", n), "ann", fmt.Sprint("drug", n)))
	}
	before := c.Backup().Disk
	c.Dispense(c.Order("next", "ann", "drug7"))
	for key, value := range c.Disk {
		if doses := strings.Count(string(value), "earlier-"); !slices.Equal(value, before[key]) && doses > 1 {
			t.Errorf("the order wrote %d earlier doses again, under %q", doses, key)
		}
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
	for key := range c.Disk {
		if strings.Contains(key, "ann") {
			t.Errorf("%q is still stored", key)
		}
	}
}
