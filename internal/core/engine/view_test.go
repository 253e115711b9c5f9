package engine_test

import (
	"maps"
	"testing"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
)

func TestAViewSeesEverythingBeforeItAndNothingAfter(t *testing.T) {
	c := et.New(t)
	c.Dispense(c.Order("before", "p1", "d1"))
	view := c.View(maps.Clone(c.Disk))
	c.Dispense(c.Order("after", "p2", "d1"))
	if view.Record(et.Hospital, "before") == nil || view.Record(et.Hospital, "after") != nil {
		t.Error("the view is not of its moment")
	}
	if export := view.Export(0); len(export.Records) != 1 || export.Last != 1 || view.Err() != nil {
		t.Errorf("it exported %+v: %v", export, view.Err())
	}
}
