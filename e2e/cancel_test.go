package e2e

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"larchfield.example/unidose/client"
	"larchfield.example/unidose/internal/lab/history"
	"larchfield.example/unidose/internal/setup/config"
)

const cancelRoute = "PUT " + orderRoute + "/cancellation"

func (c *caller) cancelOnce(replica string, order history.Request, headers ...string) answer {
	return c.cell.record("cancel", history.Request{Hospital: order.Hospital, OrderID: order.OrderID}, func() answer {
		return c.send(replica, http.MethodPut, pathOf(order)+"/cancellation", []byte(`{"why":"<b>discontinued</b>"}`), headers...)
	})
}

// cancel sends a cancellation until it is settled.
func (c *caller) cancel(replica string, order history.Request) answer {
	return insist(func() answer { return c.cancelOnce(replica, order) })
}

func TestACancellationStopsItsOrderOrIsToldThatItIsTooLate(t *testing.T) {
	c := startCell(t, func(d *config.Deployment) { d.Timing.Call.Duration = 5 * time.Second })
	d := c.description()
	wantCancelled := func(order history.Request) {
		t.Helper()
		d.check("PUT "+orderRoute, 424, c.caller.place("a2", order))
		got := d.check("GET "+orderRoute, 200, insist(func() answer { return c.caller.get("a3", order) })).record()
		if got.State != client.Failed || got.Reason != "cancelled" || got.Cancellation == nil || got.Cancellation.Why != "<b>discontinued</b>" {
			t.Errorf("the record is %+v", got)
		}
	}

	dispensed, rejected := newOrder("dispensed", "ann", "d0003", 1), newOrder("rejected", "ann", "d0099", 1)
	c.caller.place("a1", dispensed)
	before := c.caller.place("a1", rejected)
	d.check(cancelRoute, 409, c.caller.cancel("a2", dispensed))
	d.check(cancelRoute, 200, c.caller.cancel("a2", rejected))
	if after := c.caller.place("a3", rejected); !bytes.Equal(before.body, after.body) {
		t.Errorf("a final record changed from %v to %v", before, after)
	}
	for body, field := range map[string]string{
		`{}`: "why", `{"why":" "}`: "why", `{"why":7}`: "why", `{"why":"a","why":"b"}`: "why", `[]`: "body", `{"why":"a"`: "body",
		`{"why":"a","patient":"bob"}`: "patient", `{"why":"` + strings.Repeat("a", 1001) + `"}`: "why",
	} {
		if got := d.ask(cancelRoute, newOrder("spared", "bob", "d0003", 1), body, 400); !bytes.Contains(got.body, []byte(`"field":"`+field+`"`)) {
			t.Errorf("%.40s got %v", body, got)
		}
	}
	wantProblem(t, "a why in Latin-1", d.ask(cancelRoute, newOrder("spared", "bob", "d0003", 1), "{\"why\":\"M\xfcller\"}", 400), 400, "not UTF-8")
	d.check("PUT "+orderRoute, 200, c.caller.place("a1", newOrder("spared", "bob", "d0003", 1)))

	overtaken := newOrder("overtaken", "ann", "d0003", 1)
	d.check(cancelRoute, 200, c.caller.cancel("a1", overtaken))
	c.kill("a1", "a2", "a3", "a4", "a5")
	c.restart("a1", "a2", "a3", "a4", "a5")
	c.awaitServing()
	wantCancelled(overtaken)

	held := newOrder("held", "cy", "d0003", 1)
	c.leaveInDoubt(held)
	d.check(cancelRoute, 202, c.caller.cancelOnce("a2", held, "Prefer", "wait=0"))
	d.check(cancelRoute, 202, c.caller.cancelOnce("a2", held, "Prefer", "wait=0.2"))
	if output, err := c.outputOf("cancel", "--hospital", "h900", "--order-id", "held", "--why", "again", "--patience", "12s"); err == nil || !strings.Contains(output, "is stored, but") {
		t.Errorf("the command says %q (%v)", output, err)
	}
	waited := make(chan answer, 1)
	go func() { waited <- c.caller.cancelOnce("a3", held, "Prefer", "wait=100") }()
	// Killed while paused, the stand-in never performs the call, and says so when it is back.
	c.kill("standin-cabinet")
	c.restart("standin-cabinet")
	d.check(cancelRoute, 200, <-waited)
	wantCancelled(held)

	if output := c.mustRun("cancel", "--hospital", "h900", "--order-id", "held", "--why", "again"); !strings.Contains(output, "discontinued") {
		t.Errorf("the command says %q", output)
	}
	if output, err := c.outputOf("cancel", "--hospital", "h900", "--order-id", "dispensed", "--why", "oops"); err == nil || !strings.Contains(output, "too late") {
		t.Errorf("the command says %q (%v)", output, err)
	}
	if entries := c.trail("--hospital", "h900", "--patient", "ann"); !slices.ContainsFunc(entries, func(e trailEntry) bool {
		return e.What == "cancellation" && e.OrderID == "overtaken" && e.By != "" && e.Door == "json" && e.Why == "<b>discontinued</b>"
	}) {
		t.Errorf("the trail has %+v", entries)
	}
	if fhir := c.caller.send("a1", http.MethodGet, "/fhir/h900/MedicationRequest/held", nil); !bytes.Contains(fhir.body, []byte(`"status":"cancelled"`)) {
		t.Errorf("FHIR shows %v", fhir)
	}
	c.awaitProbe("a2", "/metrics", 200, `unidose_orders_ended_total{cell="a",node="a2",outcome="cancelled",zone="z1"} 2`+"\n")
	c.awaitProbe("a2", "/metrics", 200, `unidose_last_failure_timestamp_seconds{cell="a",node="a2",zone="z1"} 0`+"\n")
	c.audit()
}

func TestCancellationsThatRaceTheirOrdersThroughACrashAreAllTrue(t *testing.T) {
	c := startCell(t)
	ranked := c.byRank()
	var clients sync.WaitGroup
	answers := make([]int, 120)
	for i := range answers {
		order := newOrder(fmt.Sprint("o", i), fmt.Sprint("p", i), fmt.Sprintf("d%04d", i%20*100), 1)
		sent := time.Duration(i) * 20 * time.Millisecond
		clients.Go(func() {
			time.Sleep(sent + 50*time.Millisecond)
			c.caller.place(ranked[1], order)
		})
		clients.Go(func() {
			time.Sleep(sent + time.Duration(i%12)*50*time.Millisecond)
			answers[i] = c.caller.cancel(ranked[2], order).status
		})
	}
	time.Sleep(time.Second)
	c.kill(ranked[0])
	clients.Wait()
	counts := c.audit()
	told := map[int]int{}
	for _, status := range answers {
		told[status]++
	}
	if told[200] != counts.Failed || told[409] != counts.Dispensed || counts.Failed+counts.Dispensed != len(answers) {
		t.Errorf("the cancellations got %v, and the orders are %+v", told, counts)
	}
	t.Logf("the cancellations got %v", told)
}
