package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"larchfield.example/unidose/client"
	"larchfield.example/unidose/internal/lab/history"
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
	ctx, stop := context.WithCancel(t.Context())
	var reading sync.WaitGroup
	defer reading.Wait()
	defer stop()
	followers := []*follower{{hospital: "h001", told: map[string]bool{}}, {hospital: "h002", told: map[string]bool{}}}
	for _, f := range followers {
		reading.Go(func() { f.follow(ctx, t, ehr, true) })
	}
	traffic := c.play()
	traffic.awaitAcknowledged()
	c.kill(c.byRank()[0])
	traffic.awaitAcknowledged()
	c.grow()
	eventually(t, func() error { _, err := c.command("move", "h001", "b"); return err })
	traffic.awaitAcknowledged()
	traffic.finish()
	stop()
	reading.Wait()

	for _, f := range followers {
		if f.follow(t.Context(), t, ehr, false); len(f.told) == 0 {
			t.Errorf("%s had no event", f.hospital)
		}
		c.attempts = append(c.attempts, f.pages...)
	}
	c.audit()
}

// A follower keeps its pages for the audit.
type follower struct {
	hospital, after string
	told            map[string]bool
	pages           []history.Attempt
}

// follow goes on until the context ends if it waits, and else until it has caught up.
func (f *follower) follow(ctx context.Context, t *testing.T, ehr *client.Client, wait bool) {
	for {
		line := history.Attempt{Op: "events", Request: history.Request{Hospital: f.hospital, After: f.after}, StartUS: time.Now().UnixMicro(), HTTP: http.StatusOK}
		page, err := ehr.Events(ctx, f.hospital, client.EventQuery{After: f.after, Limit: 7, Wait: wait})
		if err == nil {
			line.Body, err = json.Marshal(page)
		}
		if err != nil {
			if ctx.Err() == nil {
				t.Errorf("the events of %s: %v", f.hospital, err)
			}
			return
		}
		line.EndUS = time.Now().UnixMicro()
		f.after, f.pages = page.Next, append(f.pages, line)
		for _, event := range page.Events {
			if f.told[event.ID] {
				t.Errorf("%+v came before", event)
			}
			f.told[event.ID] = true
		}
		if !wait && len(page.Events) == 0 {
			return
		}
	}
}
