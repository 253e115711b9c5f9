package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"

	"larchfield.example/unidose/client"
	"larchfield.example/unidose/internal/lab/load"
)

func (c *cell) events(replica, after string, headers ...string) (page client.EventPage) {
	c.t.Helper()
	got := insist(func() answer {
		return c.caller.send(replica, http.MethodGet, "/v1/hospitals/h900/events?after="+after, nil, headers...)
	})
	if err := json.Unmarshal(got.body, &page); err != nil || got.status != http.StatusOK || page.Next == "" {
		c.t.Errorf("the events are %v", got)
	}
	return page
}

func TestAWaitingReaderIsToldOfADoseThatBillingHasYetToHearOf(t *testing.T) {
	c := startCell(t)
	must(t, c.Pause("standin-billing"))
	first := c.events("a1", "")
	waited := make(chan client.EventPage)
	go func() { waited <- c.events("a2", first.Next, "Prefer", "wait=100") }()
	insist(func() answer { return c.caller.put("a3", newOrder("unbilled", "ann", "d0005", 4), "Prefer", "wait=0") })
	page := <-waited
	must(t, c.Resume("standin-billing"))
	excess := newOrder("excess", "ann", "d0005", 1)
	c.caller.place("a1", excess)
	c.caller.override("a1", excess)
	var told []string
	for _, event := range append(page.Events, c.events("a4", page.Next).Events...) {
		told = append(told, fmt.Sprint(event.Kind, " ", event.OrderID, " ", event.Quantity, " ", event.Reason, event.Override))
	}
	if want := []string{"released unbilled 4 ", "rejected excess 1 dose_limit", "released excess 1 excess~o"}; !slices.Equal(told, want) {
		t.Errorf("the events are %q, want %q", told, want)
	}
	for _, path := range []string{"h900/events?after=x", "h901/events?after=" + page.Next, "h900/events?limit=1001"} {
		if got := c.read("a4", "/v1/hospitals/"+path); got.status != http.StatusBadRequest {
			t.Errorf("%s got %v", path, got)
		}
	}
	showsIt := func(entry trailEntry) bool { return entry.What == "events" && entry.OrderID == "unbilled" }
	if entries := c.trail("--hospital", "h900", "--patient", "ann"); !slices.ContainsFunc(entries, showsIt) {
		t.Errorf("her trail is %+v", entries)
	}
}

func TestNoEventIsSkippedUnderLoadAsALeaderDiesAndAHospitalMoves(t *testing.T) {
	c := startCell(t)
	ehr, err := load.Connect(c.deployment, 1)
	must(t, err)
	defer ehr.Close()
	var told sync.Map
	ctx, stop := context.WithCancel(t.Context())
	var reading sync.WaitGroup
	defer reading.Wait()
	defer stop()
	for _, hospital := range []string{"h001", "h002"} {
		reading.Go(func() {
			for q := (client.EventQuery{Limit: 7, Wait: true}); ; {
				page, err := ehr.Events(ctx, hospital, q)
				if q.After = page.Next; err != nil {
					if ctx.Err() == nil {
						t.Errorf("the events of %s: %v", hospital, err)
					}
					return
				}
				for _, event := range page.Events {
					if id, again := told.Swap(hospital+event.OrderID+event.Kind, event.ID); again && (id != event.ID || hospital == "h002") {
						t.Errorf("%+v came before, as %s", event, id)
					}
				}
			}
		})
	}
	traffic := c.play()
	traffic.awaitAcknowledged()
	c.kill(c.byRank()[0])
	traffic.awaitAcknowledged()
	c.grow()
	eventually(t, func() error { _, err := c.command("move", "h001", "b"); return err })
	traffic.awaitAcknowledged()
	traffic.finish()

	kinds, demanded := map[client.State]string{client.Dispensed: "released", client.Rejected: "rejected"}, 0
	for _, attempt := range c.evidence().Attempts {
		record := answer{body: attempt.Body}.record()
		if kind := kinds[record.State]; kind != "" && (record.Hospital == "h001" || record.Hospital == "h002") {
			demanded++
			eventually(t, func() error {
				if _, found := told.Load(record.Hospital + record.OrderID + kind); !found {
					return fmt.Errorf("no event tells of %+v", record)
				}
				return nil
			})
		}
	}
	if demanded == 0 {
		t.Error("those hospitals had no order")
	}
}
