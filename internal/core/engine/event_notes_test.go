package engine_test

import (
	"encoding/json"
	"testing"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/engine/events"
	"larchfield.example/unidose/internal/core/record"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/pharmacy"
)

func TestTheEventsTellOfEachDoseOnceWhateverItsRemovalNames(t *testing.T) {
	c := et.New(t)
	same := movementOf(c, "same", pharmacy.Taken, 1, "o1")
	c.Dispense(c.Order("o1", same.Patient, same.Drug))
	offerMovement(t, c, same)
	offerMovement(t, c, movementOf(c, "own", pharmacy.Taken, 1, "no-such-order"))
	page, err := events.Read(c.ViewOfArchive().Entries, c.EventStanding(et.Hospital), nil, 9, func(*wire.TenantEvent) bool { return true })
	if err != nil || len(page.Events) != 3 {
		t.Fatalf("the events are %v (%v)", page.Events, err)
	}
	for _, kept := range page.Events {
		var event pharmacy.Event
		text, err := record.ShowEvent(pharmacy.Definition, "a", et.Hospital, kept)
		if err != nil || json.Unmarshal(text, &event) != nil || event.TellsOfADose() == (event.OrderID == "same~m") {
			t.Errorf("%s tells of a dose: %t (%v)", text, event.TellsOfADose(), err)
		}
	}
}
