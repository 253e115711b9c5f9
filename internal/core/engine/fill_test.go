package engine_test

import (
	"fmt"
	"testing"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
)

func TestAChartMovesOnceThoughItsNewestRecordIsFiledAgainMeanwhile(t *testing.T) {
	t.Parallel()
	a, b := twoCells(t)
	a.Dispense(a.Order("first", "ann", "saline"))
	for i := range 512 { // They fill a page.
		a.Place(a.Order(fmt.Sprint("o", i), "bob", "unknown"), et.Unlisted)
	}
	newest := a.Order("newest", "ann", "aspirin")
	a.Dispense(newest)

	m := begin(t, a, b)
	first := a.Page(et.Hospital, 0)
	if step(t, b, copyOf(first), engine.Accepted); len(first.Values) > 0 {
		t.Errorf("the first page brings %v, which the next will bring again", first.Values)
	}
	wantRefusal(t, a, overHL7(newest, "EPIC"), engine.Accepted)
	step(t, a, freeze(m), engine.Accepted)
	step(t, b, copyOf(a.Page(et.Hospital, first.Through)), engine.Accepted)
	step(t, a, handOver(b), engine.Accepted)
	step(t, b, learnFrom(a), engine.Accepted)
	if doses := b.Doses("ann", b.LastPosition()).Doses; len(doses) != 2 {
		t.Errorf("the doses are %v", doses)
	}
}
