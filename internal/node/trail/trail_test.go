package trail_test

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	. "larchfield.example/unidose/internal/node/trail"
	"larchfield.example/unidose/pharmacy"
)

func file(c *enginetest.Cell, events ...*wire.Event) {
	c.Commit(&wire.Command{Kind: &wire.Command_Events{Events: &wire.Events{Replica: "a1", Id: rand.Uint64(), Events: events}}})
}

// search returns every page's entries.
func search(t *testing.T, c *enginetest.Cell, q Query) (entries []Entry) {
	t.Helper()
	for more := true; more; more = q.After != 0 {
		page, err := Search(pharmacy.Definition, "a", c.View(c.Disk), c.RunningAbout(q.Tenant, q.Subject), q)
		if err != nil {
			t.Fatal(err)
		}
		entries, q.After = append(entries, page.Entries...), page.Next
	}
	return entries
}

func want(t *testing.T, entries []Entry, lines ...string) {
	t.Helper()
	var got []string
	for _, e := range entries {
		got = append(got, strings.Join(strings.Fields(fmt.Sprintln(e.By, e.Action, e.What, e.ID)), " "))
	}
	if !slices.Equal(got, lines) {
		t.Errorf("got %q, want %q", got, lines)
	}
}

func TestAPatientsTrailHasWhatConcernsThatPatientAndNoOther(t *testing.T) {
	c := enginetest.New(t)
	c.Dispense(c.Order("o1", "ann", "d1"))
	c.Dispense(c.Order("o2", "bob", "d1"))
	c.Offer(c.Order("o3", "ann", "d2"))
	file(c,
		&wire.Event{By: "nurse", What: "doses", Tenant: "h1", Subject: "ann"},
		&wire.Event{By: "nurse", What: "doses", Tenant: "h1", Subject: "bob"},
		&wire.Event{By: "nurse", What: "doses", Tenant: "h2", Subject: "ann"},
		&wire.Event{By: "guest", Action: wire.Event_FORBIDDEN, Tenant: "h1", Id: "o3"},
		&wire.Event{By: "guest", Action: wire.Event_FORBIDDEN, Tenant: "h1", Id: "o2"},
		&wire.Event{By: "all", What: "export", Slots: &wire.Slots{Through: 2}},
		&wire.Event{By: "later", What: "export", Slots: &wire.Slots{After: 1, Through: 2}},
		&wire.Event{By: "foreign", What: "export", Slots: &wire.Slots{Through: 2, Tenants: []string{"h2"}}},
		&wire.Event{By: "mover", What: "move", Tenant: "h1", Slots: &wire.Slots{Through: 2}},
		&wire.Event{By: "mover", What: "move", Tenant: "h2", Slots: &wire.Slots{Through: 2}},
	)
	want(t, search(t, c, Query{Tenant: "h1", Subject: "ann"}),
		"placed order o1", "placed order o3", "nurse read doses", "guest refused o3", "all read export o1", "mover read move o1")
	want(t, search(t, c, Query{Tenant: "h2"}),
		"nurse read doses", "all read export", "later read export", "foreign read export", "mover read move")
}

func TestALongTrailIsFoundWholeAndExpiresWithTheRecords(t *testing.T) {
	c := enginetest.New(t)
	const reads = 2*MaxPageEntries + 500
	var events []*wire.Event
	for i := range reads {
		events = append(events, &wire.Event{Tenant: "h1", Subject: "ann", Id: fmt.Sprint(i)}, &wire.Event{Tenant: "h1", Subject: fmt.Sprint("p", i)})
	}
	events[0].AtMs = c.Now.AddDate(10, 0, 0).UnixMilli() // One replica's clock is wrong.
	file(c, events...)
	entries := search(t, c, Query{Tenant: "h1", Subject: "ann"})
	for i, entry := range entries {
		if entry.ID != fmt.Sprint(i) || len(entries) != reads {
			t.Fatalf("entry %d of %d is %+v", i, len(entries), entry)
		}
	}

	c.Tick(enginetest.Retention)
	for range reads / 16 {
		c.Tick(time.Millisecond)
	}
	want(t, search(t, c, Query{}))
	// The log's hashes are no part of the trail, and have a fixed number of pages.
	maps.DeleteFunc(c.Disk, func(key string, _ []byte) bool { return strings.HasPrefix(key, "l=") })
	if len(c.Disk) != 1 {
		t.Errorf("want only the id of the last batch, and the disk holds %d keys", len(c.Disk))
	}
}

func TestOrdersAreFoundAcrossBlocksOfMarks(t *testing.T) {
	c := enginetest.New(t)
	for i := range 1100 {
		c.Place(c.Order(fmt.Sprint("o", i), fmt.Sprint("p", i%512), "d1"), `{"ref":"r","listed":false}`)
	}
	want(t, search(t, c, Query{Tenant: "h1", Subject: "p0"}), "placed order o0", "placed order o512", "placed order o1024")
	want(t, search(t, c, Query{Tenant: "h1", Subject: "p511"}), "placed order o511", "placed order o1023")
}

// A flakyNode applies every batch, and until answersAt says that it can't tell.
type flakyNode struct {
	*enginetest.Cell
	answersAt time.Time
}

func (n flakyNode) Do(_ context.Context, request *replica.Request, _ time.Duration) replica.Answer {
	n.Commit(request.Command)
	return replica.Answer{Unavailable: time.Now().Before(n.answersAt)}
}

func (n flakyNode) NowMS() int64 { return n.Now.UnixMilli() }

func TestAReadIsShownOnlyOnceItIsStoredAndNoEventIsStoredTwice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := enginetest.New(t)
		r := NewRecorder("a1", flakyNode{c, time.Now().Add(2*MaxWait + time.Second)})
		go r.Run(t.Context())
		for _, which := range []string{"a read", "its repeat"} {
			if r.StoreListed(t.Context(), &wire.Event{By: "nurse", What: "doses"}) {
				t.Errorf("%s may be shown, though the log has not answered", which)
			}
		}
		if !r.StoreListed(t.Context(), &wire.Event{By: "nurse", What: "doses"}) {
			t.Error("reads do not go on once the log is back")
		}
		want(t, search(t, c, Query{}), "nurse read doses")
	})
}

// A slowNode takes a second over each batch.
type slowNode struct{}

func (slowNode) Do(context.Context, *replica.Request, time.Duration) replica.Answer {
	time.Sleep(time.Second)
	return replica.Answer{}
}

func (slowNode) NowMS() int64 { return 0 }

func TestAReaderWhoFillsTheTrailWaitsAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := NewRecorder("a1", slowNode{})
		go r.Run(t.Context())
		var lists sync.WaitGroup
		for page := range 50 {
			var items []*wire.Event
			for i := range 1000 {
				items = append(items, &wire.Event{By: "reports", Id: fmt.Sprint(page, i)})
			}
			lists.Go(func() {
				if !r.StoreListed(t.Context(), items...) {
					t.Error("a list was refused while the log was taking its reader's events")
				}
			})
		}
		synctest.Wait()
		if began := time.Now(); !r.Store(t.Context(), &wire.Event{By: "nurse"}) || time.Since(began) > 2*time.Second {
			t.Errorf("another reader waited %v", time.Since(began))
		}
		lists.Wait()
	})
}

func TestNoSenderHidesAnothersRefusals(t *testing.T) {
	r := NewRecorder("a1", slowNode{})
	r.AddRefusedTask(&wire.Event{By: "own", Tenant: "h2", Id: "before"}, "malformed", false)
	for i := range 2100 {
		r.AddRefusedTask(&wire.Event{By: "stray", Tenant: fmt.Sprint("x", i)}, "forbidden", true)
		r.AddRefusedTask(&wire.Event{By: "stray", Tenant: "h2"}, "forbidden", true)
	}
	r.AddRefusedTask(&wire.Event{By: "own", Tenant: "h3", Id: "after"}, "malformed", false)
	for tenant, id := range map[string]string{"h2": "before", "h3": "after"} {
		listed := r.RecentlyRefused(func(wanted string) bool { return wanted == tenant })
		if !slices.ContainsFunc(listed, func(task RefusedTask) bool { return task.ID == id }) || r.RefusedCounts()[RefusedKind{tenant, "", "malformed"}] != 1 {
			t.Errorf("the refusal at %s is not among its %d, or is not counted", tenant, len(listed))
		}
	}
	if kept := len(r.RecentlyRefused(func(string) bool { return true })); kept > 2100 {
		t.Errorf("it keeps %d", kept)
	}
}

func TestAStrangerAddsLittleToTheTrailAndHidesNobodyElse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := enginetest.New(t)
		r := NewRecorder("a1", flakyNode{Cell: c})
		go r.Run(t.Context())
		const attempts = 100_000
		for range attempts {
			r.AddRefusal(&wire.Event{Action: wire.Event_UNAUTHORIZED, Door: "fhir", Tenant: "h1", Subject: strings.Repeat("x", 1000)})
		}
		r.AddRefusal(&wire.Event{Action: wire.Event_FORBIDDEN, By: "guest", Door: JSON, Tenant: "h1", Subject: "ann"})
		time.Sleep(Period + time.Second)
		synctest.Wait()

		entries := search(t, c, Query{})
		if len(entries) != MaxDetailed+2 || entries[0].Subject != "" || entries[MaxDetailed+1].Count != attempts-MaxDetailed {
			t.Errorf("got %d entries, from %+v to %+v", len(entries), entries[0], entries[len(entries)-1])
		}
		want(t, search(t, c, Query{Tenant: "h1", Subject: "ann"}), "guest refused")
		if failures := r.FailedAuthentications(); failures["fhir"] != attempts || failures[JSON] != 0 {
			t.Errorf("the metric has %v", failures)
		}
	})
}

func moveHospital(t *testing.T, from, to *enginetest.Cell) {
	t.Helper()
	step := func(c *enginetest.Cell, step *wire.MoveStep) {
		if refusal := c.Commit(&wire.Command{Kind: &wire.Command_Move{Move: step}}).Refusal; refusal != 0 {
			t.Fatalf("%v met the refusal %d", step, refusal)
		}
	}
	move := &wire.Move{Tenant: "h1", Version: from.Moves("h1") + 1, From: from.Cell(), To: to.Cell(), Stage: wire.Move_COPIED}
	step(from, &wire.MoveStep{Kind: &wire.MoveStep_Offer{Offer: move}})
	step(from, &wire.MoveStep{Kind: &wire.MoveStep_Freeze{Freeze: move}})
	step(to, &wire.MoveStep{Kind: &wire.MoveStep_Copy{Copy: from.Page("h1", 0)}})
	step(from, &wire.MoveStep{Kind: &wire.MoveStep_HandOver{HandOver: move}})
	step(to, &wire.MoveStep{Kind: &wire.MoveStep_Learn{Learn: from.Moved()[0]}})
}

func TestAnOrderThatLeftUnbilledAndCameBackWasPlacedOnce(t *testing.T) {
	founding := &wire.Placement{Cells: []string{"a"}}
	deferBilling := func(s *wire.Settings) { s.Deferrable, s.MaxDeferred = []string{"billing"}, 10 }
	a, b := enginetest.NewIn(t, "a", founding, deferBilling), enginetest.NewIn(t, "b", founding, deferBilling)
	a.Close("billing")
	a.Place(a.Order("o1", "ann", "d1"), enginetest.Priced)
	a.Reply("cabinet", "o1", enginetest.Released)
	a.TimeOut()
	a.TimeOut()
	moveHospital(t, a, b)
	a.TimeOut()
	b.TimeOut()
	b.ReplyTo(b.Epoch("billing").Stream()[0].Call, enginetest.Done)
	moveHospital(t, b, a)
	file(a, &wire.Event{By: "all", What: "export", Slots: &wire.Slots{Through: a.LastSlot()}})
	want(t, search(t, a, Query{Tenant: "h1", Subject: "ann"}), "placed order o1")
}

func TestAClosedTrailHasStoredEveryReadThatItTookAndTakesNoMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := enginetest.New(t)
		r := NewRecorder("a1", flakyNode{Cell: c})
		go r.Run(t.Context())
		if !r.Store(t.Context(), &wire.Event{By: "early", What: "doses"}) {
			t.Error("an open trail refused a read")
		}
		r.Close(t.Context())
		want(t, search(t, c, Query{}), "early read doses")
		if late := (&wire.Event{By: "late", What: "doses"}); r.Store(t.Context(), late) || r.StoreListed(t.Context(), late) {
			t.Error("it took a read that it may never store")
		}
	})
}

func TestAnOrderThatWasResentThroughAnotherDoorWasPlacedAndExportedOnce(t *testing.T) {
	c := enginetest.New(t)
	order := c.Order("o1", "ann", "d1")
	c.Dispense(order)
	order.Door = "hl7"
	c.Offer(order)
	file(c, &wire.Event{By: "all", What: "export", Slots: &wire.Slots{Through: c.LastSlot()}})
	want(t, search(t, c, Query{Tenant: "h1", Subject: "ann"}), "placed order o1", "all read export o1")
}
