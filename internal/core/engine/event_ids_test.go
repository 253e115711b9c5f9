package engine_test

import (
	"encoding/json"
	"testing"
	"time"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/engine/events"
	"larchfield.example/unidose/internal/core/record"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/pharmacy"
)

func TestNoTwoEventsShareAnIDThoughTheSameIDsAreUsedAgain(t *testing.T) {
	c, told := et.New(t), map[string]string{}
	for range 2 {
		c.Dispense(c.Order("o1", "ann", "saline"))
		c.Place(c.Order("o2", "ann", "snakeoil"), et.Unlisted)
		offerMovement(t, c, movementOf(c, "r1", pharmacy.Returned, 1, "nothing"))
		c.WantSent("formulary", "r1~m")
		c.Reply("formulary", "r1~m", et.Free)
		page, err := events.Read(c.ViewOfArchive().Entries, c.EventStanding(et.Hospital), nil, 9, func(*wire.TenantEvent) bool { return true })
		if err != nil || len(page.Events) != 4 {
			t.Fatalf("the events are %v (%v)", page.Events, err)
		}
		for _, kept := range page.Events {
			var event record.Event
			text, err := record.ShowEvent(pharmacy.Definition, "a", et.Hospital, kept)
			if err != nil || json.Unmarshal(text, &event) != nil || told[event.ID] != "" {
				t.Errorf("%s has the id of %s (%v)", text, told[event.ID], err)
			}
			told[event.ID] = string(text)
		}
		for _, incident := range c.Incidents() {
			closeCall(c, incident.Call)
		}
		for range et.Retention/time.Hour + 48 {
			c.Tick(time.Hour)
		}
	}
}

func TestAnOrderThatFailsAgainAfterARestoreHasTheSameEvent(t *testing.T) {
	c := et.New(t)
	order := c.Order("o1", "ann", "saline")
	c.Commit(&wire.Command{Kind: &wire.Command_Cancel{Cancel: &wire.Cancel{Tenant: et.Hospital, Id: "o1", By: "asha", Why: "a slip"}}})
	restored := c.Backup()
	forgetAndGoOn(t, restored)
	restored.Tick(10 * time.Minute)
	restored.Dispense(restored.Order("other", "bob", "saline"))
	var uses []uint64
	for _, cell := range []*et.Cell{c, restored} {
		cell.Offer(order)
		page, err := events.Read(cell.ViewOfArchive().Entries, cell.EventStanding(et.Hospital), nil, 9, func(e *wire.TenantEvent) bool { return e.Id == "o1" })
		if err != nil || len(page.Events) != 1 {
			t.Fatalf("the events are %v (%v)", page.Events, err)
		}
		uses = append(uses, page.Events[0].Use)
	}
	if uses[0] != uses[1] {
		t.Errorf("its uses are %x", uses)
	}
}
