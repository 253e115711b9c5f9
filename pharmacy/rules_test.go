package pharmacy_test

import (
	"strings"
	"testing"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/pharmacy"
)

func TestAControlledDrugCallsAllFourSystemsWithTheContractsRequests(t *testing.T) {
	c := et.New(t)
	wantRequest := func(system, fields string) {
		t.Helper()
		if got, want := c.WantSent(system, "o1")[0], `{"hospital":"h1","order_id":"o1",`+fields+`}`; got != want {
			t.Fatalf("%s was asked %s, want %s", system, got, want)
		}
	}
	order := c.Order("o1", "ann", "morphine")
	order.Quantity = 3
	c.Offer(order)
	wantRequest("formulary", `"drug":"morphine"`)
	c.WantSent("cabinet")
	c.Reply("formulary", "o1", et.Controlled)
	wantRequest("cabinet", `"cabinet":"c1","drug":"morphine","quantity":3,"patient":"ann","daily_total":3`)
	c.WantSent("billing")
	c.Reply("cabinet", "o1", et.Released)
	wantRequest("billing", `"patient":"ann","drug":"morphine","amount_cents":450`)
	wantRequest("register", `"cabinet":"c1","drug":"morphine","quantity":3,"patient":"ann","remaining":96`)
	c.Reply("register", "o1", et.Done)
	c.Want("o1", "pending")
	c.Reply("billing", "o1", et.Done)
	c.Want("o1", "dispensed")

	if record := c.Lookup("o1"); record.Order != order || record.DailyTotal != 3 || string(record.Replies.Cabinet) != et.Released {
		t.Errorf("the record is %+v", record)
	}
}

func TestAFreeUncontrolledDrugIsNeitherBilledNorRegistered(t *testing.T) {
	c := et.New(t)
	c.Dispense(c.Order("o1", "ann", "aspirin"))
	c.WantSent("billing")
	c.WantSent("register")
}

func TestAnUnlistedDrugIsRejected(t *testing.T) {
	c := et.New(t)
	c.Place(c.Order("o1", "ann", "snake-oil"), et.Unlisted)
	c.Want("o1", "rejected not_on_formulary")
	c.WantSent("cabinet")
}

func TestARecentDoseOfAnInteractingDrugRejectsThatPatientsOrderOnly(t *testing.T) {
	c := et.New(t)
	c.Dispense(c.Order("o1", "ann", "aspirin"))
	c.Place(c.Order("o2", "ann", "warfarin"), et.Clashing)
	c.Want("o2", "rejected interaction")
	c.Place(c.Order("o3", "bob", "warfarin"), et.Clashing)
	c.WantSent("cabinet", "o3")

	namesake := c.Order("o4", "ann", "warfarin")
	namesake.Hospital = "h2"
	c.Offer(namesake)
	c.ReplyTo("a:4:h2:o4:formulary:1", et.Clashing)
	c.WantSent("cabinet", "o4")
}

func TestTheDailyLimitMayBeReachedButNotPassed(t *testing.T) {
	c := et.New(t)
	order := func(id string, quantity int64) pharmacy.Order {
		order := c.Order(id, "ann", "aspirin")
		order.Quantity = quantity
		return order
	}
	c.Dispense(order("o1", 3))
	c.Place(order("o2", 2), et.Free)
	c.Want("o2", "rejected dose_limit")
	c.Dispense(order("o3", 1))
	if rejected, reached := c.Lookup("o2").DailyTotal, c.Lookup("o3").DailyTotal; rejected != 0 || reached != 4 {
		t.Errorf("the daily totals are %d and %d, want none and 4", rejected, reached)
	}
}

func TestAnEmptyBinRejectsTheOrderAndLeavesThePatientUnchanged(t *testing.T) {
	c := et.New(t)
	c.Place(c.Order("o1", "ann", "aspirin"), et.Controlled)
	c.WantSent("cabinet", "o1")
	c.Reply("cabinet", "o1", et.Empty)
	c.Want("o1", "rejected out_of_stock")
	c.WantSent("billing")
	c.WantSent("register")
	c.Place(c.Order("o2", "ann", "warfarin"), et.Clashing)
	c.WantSent("cabinet", "o2")
}

func TestAReadWaitsForTheCabinetButNotForBillingAndIgnoresLaterOrders(t *testing.T) {
	c := et.New(t)
	c.Place(c.Order("o1", "ann", "aspirin"), et.Priced)
	c.WantSent("cabinet", "o1")
	c.Dispense(c.Order("o2", "ann", "saline"))
	if doses := c.Doses("ann", 1); doses != nil {
		t.Fatalf("the read did not wait: %+v", doses)
	}
	c.Reply("cabinet", "o1", et.Released)
	if doses := c.Doses("ann", 1); doses == nil || len(doses.Doses) != 1 || doses.Doses[0].OrderID != "o1" {
		t.Fatalf("the read gave %+v", doses)
	}
}

func TestAReplyThatLacksAFieldIsNotActedOn(t *testing.T) {
	c := et.New(t)
	c.Place(c.Order("o1", "ann", "aspirin"), `{"listed":true,"max_daily":4,"controlled":false,"price_cents":0}`)
	c.WantSent("cabinet")
	c.Reply("formulary", "o1", et.Free)
	for _, vague := range []string{`{}`, `{"released":true}`, `{"released":"no"}`, `{"released":null}`} {
		c.Reply("cabinet", "o1", vague)
		c.Want("o1", "in_doubt")
		if reply := c.Lookup("o1").Replies.Cabinet; reply != nil {
			t.Fatalf("%s was agreed", reply)
		}
	}
	c.Reply("cabinet", "o1", et.Released)
	c.Want("o1", "dispensed")
}

func TestEverySpellingOfAnNDCHasOneChart(t *testing.T) {
	c := et.New(t)
	first := c.Order("o1", "ann", "0002-1433-80")
	first.Quantity = 4
	c.Dispense(first)
	for _, spelling := range []string{"00002143380", "00002-1433-80"} {
		c.Place(c.Order(spelling, "ann", spelling), et.Free)
		c.Want(spelling, "rejected dose_limit")
	}
	c.Place(c.Order("clash", "ann", "warfarin"), strings.Replace(et.Free, `[]`, `["00002-1433-80"]`, 1))
	c.Want("clash", "rejected interaction")
}

func TestEverySpellingOfAnNDCHasOneLaneAtItsBin(t *testing.T) {
	c := et.New(t)
	c.Open("cabinet", et.Neither)
	c.Place(c.Order("o1", "ann", "0002-1433-80"), et.Free)
	c.Place(c.Order("o2", "bob", "00002143380"), et.Free)
	c.WantSent("cabinet", "o1")
	c.Reply("cabinet", "o1", et.Released)
	c.WantSent("cabinet", "o2")
}

func TestAResendIsKnownUnderAnySpellingOfItsNDC(t *testing.T) {
	c := et.New(t)
	order := c.Order("o1", "ann", "0002-1433-80")
	c.Dispense(order)
	for spelling, resend := range map[string]bool{"00002143380": true, "00002-1433-80": true, "0002-1433-81": false} {
		order.Drug = spelling
		if got := c.Offer(order); (got.Record != nil) != resend {
			t.Errorf("as %s it got %+v", spelling, got)
		}
	}
}
