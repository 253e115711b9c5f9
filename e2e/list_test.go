package e2e

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"larchfield.example/unidose/client"
	"larchfield.example/unidose/internal/lab/load"
)

func TestAWardPagesThroughItsOrdersAndTheTrailShowsIt(t *testing.T) {
	c := startCell(t)
	ward, err := load.Connect(c.deployment, 1)
	must(t, err)
	defer ward.Close()
	c.caller.place("a1", newOrder("first", "ann", "d0003", 1))
	c.caller.place("a2", newOrder("unlisted", "ann", "d0099", 1))
	c.caller.place("a3", newOrder("bobs", "bob", "d0001", 1))
	c.leaveInDoubt(newOrder("held", "ann", "d0002", 1))

	for query, want := range map[client.Query][]string{
		{}:                         {"held", "bobs", "unlisted", "first"},
		{Patient: "ann", Limit: 1}: {"held", "unlisted", "first"},
		{State: client.Rejected}:   {"unlisted"},
		{State: client.InDoubt}:    {"held"},
		{Patient: "nobody"}:        nil,
	} {
		var got []string
		for more := true; more; more = query.After != "" {
			page, err := ward.Orders(c.context(), "h900", query)
			must(t, err)
			for _, record := range page.Records {
				got = append(got, record.OrderID)
			}
			query.After = page.Next
		}
		if !slices.Equal(got, want) {
			t.Errorf("%+v lists %q, want %q", query, got, want)
		}
	}
	for _, query := range []string{"limit=0", "limit=1001", "limit=x", "state=done", "after=first", "after=1-2-3-4", "patient=a/b"} {
		if got := c.read("a4", "/v1/hospitals/h900/orders?"+query); got.status != http.StatusBadRequest {
			t.Errorf("%s got %v", query, got)
		}
	}
	showsTheList := func(entry trailEntry) bool { return entry.Action == "read" && entry.What == "orders" }
	eventually(t, func() error {
		if entries := c.trail("--hospital", "h900", "--patient", "bob"); !slices.ContainsFunc(entries, showsTheList) {
			return fmt.Errorf("the trail of a patient who was listed is %+v", entries)
		}
		return nil
	})
}

func TestAnExportThatHasCaughtUpWaitsIfItsClientPrefers(t *testing.T) {
	c := startCell(t)
	if got := c.read("a1", "/v1/export"); !bytes.Contains(got.body, []byte(`"orders":[]`)) {
		t.Fatalf("a new cell exports %v", got)
	}
	waited := make(chan answer)
	go func() { waited <- c.caller.send("a1", http.MethodGet, "/v1/export", nil, "Prefer", "wait=20") }()
	time.Sleep(300 * time.Millisecond)
	c.caller.place("a2", newOrder("awaited", "ann", "d0003", 1))
	if got := <-waited; !bytes.Contains(got.body, []byte(`"order_id":"awaited"`)) {
		t.Errorf("the export that waited got %v", got)
	}
}

func TestAResendOfARecordOnTheDiskGetsTheSameAnswers(t *testing.T) {
	c := startCell(t)
	order := newOrder("old", "ann", "d0003", 1)
	first := c.caller.place("a1", order)
	c.stopReplicas()
	c.restart("a1", "a2", "a3", "a4", "a5")
	if again := insist(func() answer { return c.caller.put("a2", order, "Prefer", "wait=0") }); again.status != http.StatusOK || !bytes.Equal(again.body, first.body) {
		t.Errorf("the resend got %v, and the order %v", again, first)
	}
	order.Quantity++
	if other := c.caller.place("a3", order); other.status != http.StatusUnprocessableEntity {
		t.Errorf("another order with its id got %v", other)
	}
	c.wantDoses("ann", 1)
}
