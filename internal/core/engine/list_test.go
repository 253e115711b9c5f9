package engine_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
)

func pageOfList(t *testing.T, c *et.Cell, q engine.ListQuery) (ids []string, next *engine.ListPlace) {
	t.Helper()
	view := c.View(c.Disk)
	tasks, next := view.FinishList(c.BeginList(q))
	for _, encoded := range tasks {
		task := &wire.Task{}
		if err := task.UnmarshalVT(encoded); err != nil {
			t.Fatal(err)
		}
		ids = append(ids, task.Id)
	}
	if view.Err() != nil || len(ids) > q.Limit || next != nil && len(ids) < q.Limit || len(ids) == 0 && q.Below != engine.ListTop {
		t.Fatalf("%+v gave %q, then %v: %v", q, ids, next, view.Err())
	}
	return ids, next
}

func wantList(t *testing.T, c *et.Cell, patient, states, want string, limits ...int) {
	t.Helper()
	for _, limit := range append(limits, 100) {
		var got []string
		for below := &engine.ListTop; below != nil; {
			var ids []string
			ids, below = pageOfList(t, c, engine.ListQuery{Tenant: et.Hospital, Subject: patient, States: strings.Fields(states), Below: *below, Limit: limit})
			got = append(got, ids...)
		}
		if !slices.Equal(got, strings.Fields(want)) {
			t.Errorf("by pages of %d, the list of %q in %q is %q, want %q", limit, patient, states, got, want)
		}
	}
}

func cellThatParks(t *testing.T) *et.Cell {
	c := et.New(t, func(s *wire.Settings) { s.Deferrable, s.MaxDeferred = []string{"billing"}, 10_000 })
	c.Close("billing")
	c.TimeOut()
	c.TimeOut()
	return c
}

func parkForList(c *et.Cell, id, patient string) {
	c.Place(c.Order(id, patient, id), et.Priced)
	c.Reply("cabinet", id, et.Released)
}

func TestAListHasOrdersInEveryStateOnceTheLatestAdmittedFirst(t *testing.T) {
	c := cellThatParks(t)
	c.Place(c.Order("slow", "ann", "zinc"), et.Free)
	c.Place(c.Order("quick", "bob", "saline"), et.Free)
	c.Reply("cabinet", "quick", et.Released)
	c.Tick(time.Second)
	c.Place(c.Order("rejected", "ann", "snake-oil"), et.Unlisted)
	parkForList(c, "parked", "ann")
	cancelAs(c, "ward", "failed")
	c.Offer(c.Order("failed", "bob", "iron"))
	c.Reply("cabinet", "slow", et.Released)
	c.Place(c.Order("doubted", "bob", "aspirin"), et.Free)
	c.Close("cabinet")
	c.TimeOut()
	c.Offer(c.Order("new", "ann", "iodine"))
	cancelAs(c, "ward", "rejected") // That files its record again.
	cancelAs(c, "ward", "never-sent")
	elsewhere := c.Order("elsewhere", "ann", "iodine")
	elsewhere.Hospital = "other"
	c.Offer(elsewhere)
	if c.Parked() != 1 {
		t.Fatalf("%d orders are parked, and %d in flight", c.Parked(), c.InFlight())
	}

	wantList(t, c, "", "", "new doubted failed parked rejected quick slow", 1, 2, 7)
	wantList(t, c, "ann", "", "new parked rejected slow", 1, 3)
	wantList(t, c, "nobody", "", "")
	wantList(t, c, "", "pending", "new parked", 1)
	wantList(t, c, "", "in_doubt", "doubted")
	wantList(t, c, "", "dispensed", "quick slow", 1)
	wantList(t, c, "bob", "rejected failed", "failed")
	c.Tick(et.Retention + time.Second)
	wantList(t, c, "", "", "new doubted parked", 1)
}

func TestAListOfManyParkedOrdersFollowsTheirQueue(t *testing.T) {
	c := cellThatParks(t)
	var all, anns []string
	for n := range 600 {
		id, patient := fmt.Sprint("o", n), fmt.Sprint("p", n)
		if all = slices.Insert(all, 0, id); n%100 == 0 {
			patient, anns = "ann", slices.Insert(anns, 0, id)
			c.TimeOut()
			c.Open("formulary", et.Settle) // No shim says what it has forwarded, so a window would fill.
			c.Open("cabinet", et.Settle)
		}
		parkForList(c, id, patient)
	}
	if c.Parked() != len(all) {
		t.Fatalf("%d orders are parked, and %d in flight", c.Parked(), c.InFlight())
	}
	wantList(t, c, "", "", strings.Join(all, " "), 37)
	wantList(t, c, "ann", "pending", strings.Join(anns, " "), 2)
	c.Open("billing", et.Settle)
	c.Tick(time.Millisecond)
	c.Reply("billing", "o0", et.Done)
	c.Tick(time.Millisecond)
	wantList(t, c, "", "", strings.Join(all, " "), 37)
	wantList(t, c, "", "dispensed", "o0")
}

func TestAListGoesOnWhereItsHospitalHasMoved(t *testing.T) {
	a, b := twoCells(t)
	for _, id := range []string{"o1", "o2", "o3"} {
		a.Dispense(a.Order(id, "ann", "saline"))
	}
	q := engine.ListQuery{Tenant: et.Hospital, Below: engine.ListTop, Limit: 2}
	_, next := pageOfList(t, a, q)
	move(t, a, b)
	b.Dispense(b.Order("o4", "ann", "saline"))
	q.Below = *next
	if rest, _ := pageOfList(t, b, q); !slices.Equal(rest, []string{"o1"}) {
		t.Errorf("the second page has %q", rest)
	}
	move(t, b, a)
	wantList(t, a, "ann", "dispensed", "o4 o3 o2 o1", 1)
}

func TestALookupFindsWhatTheEngineDoesAndNeedsNoViewForAnOrderInFlight(t *testing.T) {
	c := et.New(t)
	ended := c.Order("ended", "ann", "saline")
	c.Dispense(ended)
	c.Offer(c.Order("running", "ann", "saline"))
	cancelAs(c, "ward", "overtaken")
	for _, id := range []string{"ended", "running", "overtaken", "unknown"} {
		lookup := c.BeginLookup(et.Hospital, id)
		if got := lookup.Record(c.ViewOfArchive()); !slices.Equal(got, c.Record(et.Hospital, id)) || id == "running" && lookup.NeedsView {
			t.Errorf("%s: %+v found %q", id, lookup, got)
		}
	}
}

func TestAPageOfLongRecordsEndsEarlyAndTheNextGoesOnFromIt(t *testing.T) {
	c, padding := et.New(t), `{"padding":"`+strings.Repeat("x", 60_000)+`",`
	const orders = 80
	for i := range orders {
		listing := `{"ref":"r","listed":false}`
		if i%20 == 0 {
			listing = et.Free // It stays in flight.
		}
		c.Place(c.Order(fmt.Sprint("o", i), fmt.Sprint("p", i), "d1"), padding+listing[1:])
	}
	var pages []int
	for below := &engine.ListTop; below != nil; {
		var tasks [][]byte
		tasks, below = c.View(c.Disk).FinishList(c.BeginList(engine.ListQuery{Tenant: et.Hospital, Below: *below, Limit: 1000}))
		pages = append(pages, len(tasks))
	}
	if !slices.Equal(pages, []int{70, 10}) {
		t.Errorf("the pages have %d", pages)
	}
}
