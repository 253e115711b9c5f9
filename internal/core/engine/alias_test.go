package engine_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/pharmacy"
)

// numbered returns an order with the first number as its id, and the rest as aliases.
func numbered(c *et.Cell, numbers ...string) pharmacy.Order {
	order, names := c.Order(numbers[0], "ann", "aspirin"), []pharmacy.Name(nil)
	for _, number := range numbers {
		names = append(names, pharmacy.Name{Value: number})
	}
	order.Names = pharmacy.NamesOf(names, nil)
	return order
}

func meantBy(c *et.Cell, name string) (ids []string, all bool) {
	return c.NamesakesMeantBy(&wire.Cancel{Tenant: et.Hospital, Id: name, Particulars: []string{"ann"}})
}

func TestAnAliasMovesWithItsHospitalAndIsShownToNobody(t *testing.T) {
	a, b := twoCells(t)
	withOneNumber := numbered(a, "f")
	a.Dispense(numbered(a, "p", "f"))
	for _, way := range [][2]*et.Cell{{a, b}, {b, a}} {
		move(t, way[0], way[1])
		home := way[1]
		if got := home.Offer(withOneNumber); got.Refusal != engine.Taken || got.Why != engine.Renamed {
			t.Errorf("the order with one number got %+v", got)
		}
		if ids, _ := meantBy(home, "f"); !slices.Equal(ids, []string{"p"}) {
			t.Errorf("the alias leads to %q", ids)
		}
		if got := home.View(home.Disk).ExportWithCopies(0).Records; len(got) != 1 {
			t.Errorf("the export has %d records", len(got))
		}
	}
}

func TestANameThatManyShareLeadsToTheLatestAndSaysSo(t *testing.T) {
	c := et.New(t)
	for i := range 20 {
		c.Offer(numbered(c, fmt.Sprint("p", i), "f"))
	}
	if ids, all := meantBy(c, "f"); all || len(ids) != 16 || ids[15] != "p19" {
		t.Errorf("got %q and %t", ids, all)
	}
}

func TestOnlyADoseThatMayLeaveUnderAnAliasBarsANewOrder(t *testing.T) {
	for name, row := range map[string]struct {
		end  func(*et.Cell)
		want engine.Refusal
	}{
		"waiting":     {func(*et.Cell) {}, engine.Taken},
		"overridable": {func(c *et.Cell) { c.Reply("formulary", "f", et.Free) }, engine.Taken},
		"unlisted":    {func(c *et.Cell) { c.Reply("formulary", "f", et.Unlisted) }, engine.Accepted},
		"failed":      {func(c *et.Cell) { c.Tick(time.Minute) }, engine.Accepted},
	} {
		c := et.New(t)
		first, next := numbered(c, "f"), numbered(c, "p", "f")
		first.Quantity, next.Quantity = 5, 5
		c.Offer(first)
		if row.end(c); c.Offer(next).Refusal != row.want {
			t.Errorf("after one that is %s, want refusal %d", name, row.want)
		}
	}
}

func TestAFailedOrderBarsItsRenumberedResendIfAnIncidentShowsItsDose(t *testing.T) {
	c := et.New(t)
	again := numbered(c, "p", "o1")
	again.Quantity = 4
	call := doubtFour(c)
	c.Tick(time.Minute)
	resolveAs(t, c, call, et.Void)
	showLog(c, call, false, et.Released)
	if state := c.Lookup("o1").State; state != engine.Failed {
		t.Fatalf("the first is %s", state)
	}
	wantRefusal(t, c, again, engine.Taken)
}

func withdrawAnns(c *et.Cell, id string, holds bool) engine.Receipt {
	cancel := &wire.Cancel{Tenant: et.Hospital, Id: id, Particulars: []string{"ann", "", "hl7", "CPOE"}, Holds: holds}
	return c.Commit(&wire.Command{Kind: &wire.Command_Cancel{Cancel: cancel}})
}

func fromCPOE(order pharmacy.Order) pharmacy.Order {
	order.Drug, order.Origin = "warfarin", pharmacy.Origin{Door: "hl7", Sender: "CPOE"}
	return order
}

func TestASuccessorMovesWithItsHospital(t *testing.T) {
	a, b := twoCells(t)
	a.Offer(fromCPOE(numbered(a, "f")))
	withdrawAnns(a, "f", true)
	a.Offer(fromCPOE(numbered(a, "p", "f")))
	a.Tick(time.Minute)
	move(t, a, b)
	if got := withdrawAnns(b, "f", false); got.Why != engine.MeansOthers {
		t.Errorf("the cancellation stopped at the held order: %+v", got)
	}
}

func TestACancellationThatAnOrderDisplacedMovesWithItsHospital(t *testing.T) {
	a, b := twoCells(t)
	a.Commit(&wire.Command{Kind: &wire.Command_Cancel{Cancel: &wire.Cancel{Tenant: et.Hospital, Id: "f"}}})
	withdrawAnns(a, "f", false)
	a.Offer(a.Order("f", "bob", "aspirin"))
	move(t, a, b)
	b.Offer(fromCPOE(numbered(b, "p", "f")))
	b.Want("p", "failed cancelled")
}
