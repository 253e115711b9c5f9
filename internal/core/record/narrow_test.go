package record_test

import (
	"fmt"
	"maps"
	"testing"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/record"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/pharmacy"
)

func TestANarrowListingHasTheHospitalsThatHaveEverHadTheInstance(t *testing.T) {
	c := et.New(t)
	assign := func(own ...string) {
		instances := &wire.Instances{List: []*wire.Instance{{System: "cabinet", Rest: true}, {System: "cabinet", Name: "own", Tenants: own}}}
		act := &wire.Act{Id: c.ActCount() + 1, Why: "a test", Kind: &wire.Act_Assign{Assign: instances}}
		if receipt := c.Commit(&wire.Command{Kind: &wire.Command_Act{Act: act}}); receipt.Refusal != engine.Accepted {
			t.Fatal(receipt)
		}
	}
	assign("h2", "h3")
	assign("h2", "h4")
	for i := range 15 {
		order := c.Order(fmt.Sprint("o", i), fmt.Sprint("p", i), "saline")
		order.Hospital = fmt.Sprint("h", 1+i%5)
		c.Offer(order)
	}
	for _, vote := range c.Epoch("formulary").Stream()[:10] {
		c.ReplyTo(vote.Call, `{"listed":false}`)
	}
	if c.InFlight() != 5 {
		t.Fatalf("%d orders are in flight", c.InFlight())
	}
	for _, test := range []struct {
		label  string
		others []string
		want   map[string]int
	}{
		{"cabinet/own", nil, map[string]int{"h2": 2, "h3": 2, "h4": 2}},
		{"cabinet/own", []string{"h5", "h2"}, map[string]int{"h2": 2, "h3": 2, "h4": 2, "h5": 2}},
	} {
		tenants, _ := c.Engine.Instances().CallersOf(test.label)
		got, last := map[string]int{}, uint64(0)
		ended := c.View(c.Disk).EndedOf(append(tenants, test.others[:len(test.others)/2]...), 0)
		for i, slot := range ended.Slots {
			if got[ended.Tenants[i]]++; slot <= last {
				t.Errorf("slot %d follows %d", slot, last)
			}
			last = slot
		}
		page := record.BeginNarrowListing(c.Engine, test.label, 0, "", test.others)
		if err := page.Fill(pharmacy.Definition, c.View(c.Disk), func(string) bool { return true }); err != nil {
			t.Fatal(err)
		}
		if !maps.Equal(got, test.want) || !page.Narrowed || len(page.Unfinished) != len(test.want) || page.Through != page.Last {
			t.Errorf("%+v: the records are of %v, and the page is %+v", test, got, page)
		}
	}
	if record.BeginNarrowListing(c.Engine, "cabinet", 0, "", nil).Narrowed {
		t.Error("the instance of all the rest is narrowed")
	}
}
