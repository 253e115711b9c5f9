package engine_test

import (
	"testing"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/pharmacy"
)

func TestAMovementWhoseCopyHasLapsedMakesNoCallAgain(t *testing.T) {
	founding := &wire.Placement{Cells: []string{"a"}, Homes: []*wire.Home{{Tenant: "h2", Cell: "b"}}}
	a, b := et.NewIn(t, "a", founding), et.NewIn(t, "b", founding)
	m := movementOf(a, "t1", pharmacy.Taken, 1, "")
	wantMoved(t, a, m, et.Priced, "new_dose $150")
	sweep(a, 2*hour)
	sweep(b, 2*hour)
	// The copy's slot will expire only after this newer record's.
	b.Commit(&wire.Command{Kind: &wire.Command_Cancel{Cancel: &wire.Cancel{Tenant: "h2", Id: "newer"}}})
	move(t, a, b)
	sweep(b, et.Retention-hour)
	if b.Record(et.Hospital, "t1~m") != nil {
		t.Fatal("its record is still shown")
	}
	offerMovement(t, b, m)
	b.Want("t1~m", "recorded")
	if found := b.Incidents(); len(found) != 1 || found[0].Kind != "calls_not_made" {
		t.Errorf("its incidents are %v", found)
	}
	m.ID, m.At = "t2", stampOf(b.Now)
	wantMoved(t, b, m, et.Priced, "new_dose $150")
}
