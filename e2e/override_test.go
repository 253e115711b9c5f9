package e2e

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"larchfield.example/unidose/client"
	"larchfield.example/unidose/internal/lab/history"
)

const (
	overrideRoute = "PUT " + orderRoute + "/override"
	outlookRoute  = "GET " + orderRoute + "/override"
)

// override sends one until it has a final answer.
func (c *caller) override(replica string, order history.Request) answer {
	return insist(func() answer {
		return c.cell.record("override", history.Request{Hospital: order.Hospital, OrderID: order.OrderID}, func() answer {
			return c.send(replica, http.MethodPut, pathOf(order)+"/override", []byte(`{"why":"<b>sepsis</b>"}`))
		})
	})
}

func TestAPharmacistOverridesEachCheckInTurn(t *testing.T) {
	c := startCell(t)
	d, order := c.description(), newOrder("o1", "ann", "d0011", 9)
	d.check(overrideRoute, 404, c.caller.override("a1", order))
	c.caller.place("a1", newOrder("earlier", "ann", "d0010", 1))
	d.check(overrideRoute, 409, c.caller.override("a1", newOrder("earlier", "ann", "d0010", 1)))
	if got := d.check("PUT "+orderRoute, 200, c.caller.place("a1", order)).record(); *got.Rejection != (client.Rejection{OrderID: "earlier", Drug: "d0010"}) {
		t.Errorf("the order is %+v", got)
	}
	if got := d.check(overrideRoute, 200, c.caller.override("a2", order)).record(); *got.Rejection != (client.Rejection{Total: 9, MaxDaily: 8}) {
		t.Errorf("its override is %+v", got)
	}
	if output, err := c.outputOf("override", "--hospital", "h900", "--order-id", "o1", "--why", "again"); err == nil || !strings.Contains(output, "o1~o is rejected (dose_limit)") {
		t.Errorf("the command says %q (%v)", output, err)
	}
	order.OrderID = "o1~o"
	if got := d.check(overrideRoute, 200, c.caller.override("a3", order)).record(); got.State != client.Dispensed || got.Overrides != "o1~o" || got.Override.By != got.PlacedBy {
		t.Errorf("the second override is %+v", got)
	}
	if output := c.mustRun("override", "--hospital", "h900", "--order-id", "o1~o", "--why", "again"); !strings.Contains(output, "sepsis") {
		t.Errorf("the command says %q", output)
	}
	order.OrderID = "o1"
	for door, got := range map[string]answer{"put": c.caller.place("a2", order), "get": c.caller.get("a3", order), "stream": c.caller.stream("a4").ask(lineOf(order))} {
		if by := got.header.Get("Unidose-Overridden-By"); by != "o1~o~o" || got.record().State != client.Rejected {
			t.Errorf("a %s of the first order got %v, and names the override %q", door, got, by)
		}
	}
	resend := []string{"--hospital", "h900", "--order-id", "o1", "--patient", "ann", "--drug", "d0011", "--quantity", "9", "--cabinet", order.Cabinet, "--ordered-at", order.OrderedAt}
	if output, err := c.outputOf("order", resend...); err == nil || !strings.Contains(output, "overridden by o1~o~o") {
		t.Errorf("the command's resend says %q (%v)", output, err)
	}
	d.ask("GET /v1/hospitals/{hospital}/patients/{patient}/doses", order, "", 200)
	d.check(cancelRoute, 409, c.caller.cancel("a4", newOrder("o1", "ann", "d0011", 9)))
	if entries := c.trail("--hospital", "h900", "--patient", "ann"); !slices.ContainsFunc(entries, func(e trailEntry) bool {
		return e.What == "override" && e.OrderID == "o1" && e.By != "" && e.Why == "<b>sepsis</b>"
	}) {
		t.Errorf("the trail has %+v", entries)
	}
	c.audit()
}

func TestOverridesThatRaceEachOtherAndCancellationsThroughACrashReleaseOnce(t *testing.T) {
	c := startCell(t)
	ranked := c.byRank()
	var clients sync.WaitGroup
	const orders = 60
	for i := range orders {
		order := newOrder(fmt.Sprint("o", i), fmt.Sprint("p", i), fmt.Sprintf("d%04d", i%20*100), 5)
		clients.Go(func() {
			time.Sleep(time.Duration(i) * 30 * time.Millisecond)
			c.caller.place(ranked[1], order)
			for _, replica := range ranked[1:4] {
				clients.Go(func() { c.caller.override(replica, order) })
			}
			if time.Sleep(time.Duration(i%10) * 30 * time.Millisecond); i%2 == 0 {
				c.caller.cancel(ranked[4], order)
			}
		})
	}
	time.Sleep(time.Second)
	c.kill(ranked[0])
	clients.Wait()
	if counts := c.audit(); counts.Rejected != orders || counts.Dispensed < orders/2 {
		t.Errorf("the orders are %+v", counts)
	}
}

// The audit knows only plain overrides, so this run has none.
func TestAnOverrideGoesNoFurtherThanItsPharmacistConsented(t *testing.T) {
	c := startCell(t)
	d := c.description()
	override := func(order history.Request, upTo string) client.Record {
		return d.ask(overrideRoute, order, `{"why":"sepsis","up_to":`+upTo+`}`, 200).record()
	}
	first, second := newOrder("first", "ann", "d0035", 5), newOrder("second", "ann", "d0035", 5)
	for _, order := range []history.Request{first, second, newOrder("instead", "ann", "d0035", 4)} {
		c.caller.place("a1", order)
	}
	if got := d.ask(outlookRoute, first, "", 200); !strings.Contains(string(got.body), `"daily_total":9,"max_daily":4`) {
		t.Errorf("the outlook is %v", got)
	}
	d.ask(overrideRoute, first, `{"why":"sepsis","up_to":{"total":9}}`, 400)
	if got := override(first, `{"dose_limit":9}`); got.State != client.Dispensed || got.DailyTotal != 9 {
		t.Errorf("the first override is %+v", got)
	}
	if got := override(second, `{"dose_limit":9}`); got.State != client.Rejected || got.Rejection.Total != 14 {
		t.Errorf("the second override is %+v", got)
	}

	clashing := newOrder("clashing", "bo", "d0011", 1)
	for _, order := range []history.Request{newOrder("seen", "bo", "d0010", 1), clashing, newOrder("unseen", "bo", "d0010", 1)} {
		c.caller.place("a1", order)
	}
	if got := override(clashing, `{"interaction":1}`); got.State != client.Rejected || got.Rejection.OrderID != "unseen" {
		t.Errorf("the override of the interaction is %+v", got)
	}
	must(t, c.Crashed())
}
