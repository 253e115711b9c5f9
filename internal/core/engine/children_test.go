package engine_test

import (
	"fmt"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/pharmacy"
)

func doseOf(c *et.Cell, course, id, patient string) pharmacy.Order {
	order := c.Order(id, patient, "aspirin")
	order.Cabinet = "c-" + patient
	order.Names = order.Names.WithCourses(id, []pharmacy.Name{{Value: course}})
	return order
}

func withdraw(c *et.Cell, cancel *wire.Cancel) engine.Refusal {
	cancel.Tenant = et.Hospital
	return c.Commit(&wire.Command{Kind: &wire.Command_Cancel{Cancel: cancel}}).Refusal
}

func TestAChildWhoseCallIsOutKeepsItsParentsCancellationUnsettled(t *testing.T) {
	c, cancel := et.New(t), &wire.Cancel{Id: "rx"}
	c.Offer(doseOf(c, "rx", "o1", "ann"))
	c.Reply("formulary", "o1", et.Free)
	withdraw(c, cancel)
	if _, settled := c.SettledCancel(cancel); settled {
		t.Error("it is settled while the call is out")
	}
	c.Reply("cabinet", "o1", et.Released)
	if receipt, settled := c.SettledCancel(cancel); !settled || receipt.Refusal != engine.TooLate {
		t.Errorf("once the dose has left it gets %+v", receipt)
	}
}

func TestACancelledParentMovesWithItsHospital(t *testing.T) {
	a, b := twoCells(t)
	a.Dispense(doseOf(a, "rx", "o1", "ann"))
	withdraw(a, &wire.Cancel{Id: "rx", KnownAs: []string{pharmacy.OtherName("filler", "f")}})
	move(t, a, b)
	b.Offer(doseOf(b, "rx", "o2", "ann"))
	b.Want("o2", "failed cancelled")
	b.Offer(doseOf(b, pharmacy.OtherName("filler", "f"), "o3", "ann"))
	b.Want("o3", "failed cancelled")
}

func TestAParentHasOnlySoManyChildrenInFlight(t *testing.T) {
	c := et.New(t, func(s *wire.Settings) { s.MaxInFlight = 10_000 })
	for i := range 256 {
		wantRefusal(t, c, doseOf(c, "rx", fmt.Sprint("o", i), fmt.Sprint("p", i)), engine.Accepted)
	}
	wantRefusal(t, c, doseOf(c, "rx", "last", "ann"), engine.Overloaded)
	c.Reply("formulary", "o0", et.Unlisted)
	wantRefusal(t, c, doseOf(c, "rx", "last", "ann"), engine.Accepted)
	withdraw(c, &wire.Cancel{Id: "rx"})
	c.Want("o1", "failed cancelled")
	c.Want("last", "failed cancelled")
}

func TestASecondNumberOfFormat12OnlyRefusesAndThenExpires(t *testing.T) {
	named, founding := func(s *wire.Settings) { s.Agreed = "old" }, &wire.Placement{Cells: []string{"a"}}
	a, b := et.NewIn(t, "a", founding, named), et.NewIn(t, "b", founding, named)
	a.Dispense(a.Order("p", "ann", "aspirin"))
	a.FileSecondNumber(et.Hospital, "f", "p")
	a.Keep(a.Save())
	a.Commit(&wire.Command{Kind: &wire.Command_Act{Act: &wire.Act{Id: 1, Kind: &wire.Act_ChangeSettings{ChangeSettings: a.Settings().WithAgreed("new")}}}})
	resend := a.Order("f", "ann", "aspirin")
	for _, way := range [][2]*et.Cell{{a, b}, {b, a}} {
		move(t, way[0], way[1])
		home := way[1]
		resend.Naming = home.Terms(nil).Agreed.Mark
		wantRefusal(t, home, resend, engine.Renamed)
		if got := withdraw(home, &wire.Cancel{Id: "f", ReadBy: resend.Naming}); got != engine.NoTask {
			t.Errorf("a cancellation by that number got %d", got)
		}
		if got := home.View(home.Disk).ExportWithCopies(0).Records; len(got) != 1 {
			t.Errorf("the export has %d records", len(got))
		}
	}
	a.Tick(time.Hour)
	later := a.Order("f", "bob", "aspirin")
	later.Naming = resend.Naming
	wantRefusal(t, a, later, engine.Accepted)
	a.Tick(time.Minute)
	a.Tick(8 * 24 * time.Hour)
	a.Tick(time.Second)
	if got := withdraw(a, &wire.Cancel{Id: "f", ReadBy: resend.Naming}); got != engine.Accepted {
		t.Errorf("after the retention it got %d", got)
	}
}
