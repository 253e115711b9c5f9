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

// wantTold adds up the doses as a reader does, who drops repeats by their ids.
func wantTold(t *testing.T, c *et.Cell, units int64) {
	t.Helper()
	page, err := events.Read(c.ViewOfArchive().Entries, c.EventStanding(et.Hospital), nil, 99, func(*wire.TenantEvent) bool { return true })
	if err != nil {
		t.Fatal(err)
	}
	had := map[string]bool{}
	for _, kept := range page.Events {
		var event pharmacy.Event
		text, err := record.ShowEvent(pharmacy.Definition, c.Cell(), et.Hospital, kept)
		if err != nil || json.Unmarshal(text, &event) != nil || had[event.ID] {
			t.Fatalf("%s is no event, or has another's id (%v)", text, err)
		}
		if had[event.ID] = true; event.TellsOfADose() {
			units -= event.Quantity
		}
	}
	if units != 0 {
		t.Fatalf("the events tell of %d units too many: %v", -units, page.Events)
	}
}

func TestADoseThatItsOrderMayYetTakeIsToldOnce(t *testing.T) {
	for second, units := range map[string]int64{et.Void: 4, et.Empty: 4, final2: 8} {
		c := et.New(t)
		call := doubtFour(c)
		resolveAs(t, c, call, et.Void)
		c.Open("cabinet", et.Ordered)
		c.WantSent("cabinet", "o1")
		c.ReplyTo(call, final1)
		wantTold(t, c, 0)
		c.TimeOut()
		resolveAs(t, c, c.Call("cabinet", "o1", 2), second)
		wantTold(t, c, units)
	}
}

func TestADoseThatACorrectionShowsIsToldInAnyCell(t *testing.T) {
	a, b := twoCells(t)
	a.Place(a.Order("o1", "ann", "saline"), et.Free)
	a.WantSent("cabinet", "o1")
	call := a.Call("cabinet", "o1", 1)
	a.ReplyTo(call, final1)
	units := a.Order("o1", "ann", "saline").Quantity
	showLog(a, call, false, final1, empty2)
	move(t, a, b)
	wantTold(t, b, units)
	for range 2 {
		showLog(b, call, false, final1, final2)
		wantTold(t, b, 2*units)
	}
	move(t, b, a)
	wantTold(t, a, 2*units)
}
