package e2e

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/client"
	"larchfield.example/unidose/internal/lab/history"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/internal/setup/config"
)

func overBothProtocols(t *testing.T, test func(t *testing.T, protocol string)) {
	t.Run("http1", func(t *testing.T) { test(t, http1) })
	t.Run("http2", func(t *testing.T) { test(t, http2) })
}

// wantProblem checks for an RFC 9457 problem that mentions the given word.
func wantProblem(t *testing.T, what string, got answer, status int, mention string) (problem client.Problem) {
	t.Helper()
	if json.Unmarshal(got.body, &problem) != nil || got.status != status || problem.Status != status ||
		got.header.Get("Content-Type") != "application/problem+json" || !strings.Contains(problem.Detail, mention) {
		t.Errorf("%s: want a problem with status %d that mentions %q, got %v", what, status, mention, got)
	}
	return problem
}

// A badRequest is a good order with one thing changed.
type badRequest struct {
	status      int
	mention     string
	path        string
	old, new    string
	header, set string
}

func badRequests(good history.Request, foreignToken string) map[string]badRequest {
	whole, dated := string(bodyOf(good)), good.OrderedAt
	in := func(d time.Duration) string { return time.Now().Add(d).Format(time.RFC3339) }
	return map[string]badRequest{
		"no body":             {status: 400, mention: "JSON", old: whole},
		"an array":            {status: 400, mention: "JSON", old: whole, new: "[" + whole + "]"},
		"half a body":         {status: 400, mention: "JSON", old: "}"},
		"two bodies":          {status: 400, mention: "JSON", old: whole, new: whole + whole},
		"no patient":          {status: 400, mention: "patient", old: `"patient":"p1",`},
		"a null patient":      {status: 400, mention: "patient", old: `"p1"`, new: "null"},
		"a long patient":      {status: 400, mention: "patient", old: "p1", new: strings.Repeat("p", 65)},
		"a cabinet of dots":   {status: 400, mention: "cabinet", old: "c1", new: ".."},
		"a quote in a drug":   {status: 400, mention: "drug", old: "d0003", new: `d\"3`},
		"a number for a drug": {status: 400, mention: "drug", old: `"d0003"`, new: "3"},
		"quantity 0":          {status: 400, mention: "quantity", old: ":2,", new: ":0,"},
		"quantity 1001":       {status: 400, mention: "quantity", old: ":2,", new: ":1001,"},
		"quantity 1.5":        {status: 400, mention: "quantity", old: ":2,", new: ":1.5,"},
		"quantity as text":    {status: 400, mention: "quantity", old: ":2,", new: `:"2",`},
		"two quantities":      {status: 400, mention: "quantity", old: ":2,", new: `:2,"quantity":3,`},
		"no time zone":        {status: 400, mention: "ordered_at", old: dated, new: strings.TrimSuffix(dated, "Z")},
		"a bad hospital":      {status: 400, mention: "hospital", path: "/v1/hospitals/h%20900/orders/o1"},
		"a bad order id":      {status: 400, mention: "order_id", path: "/v1/hospitals/h900/orders/a%2Fb"},
		"an order id of dots": {status: 400, mention: "order_id", path: "/v1/hospitals/h900/orders/.."},
		"escaped dots":        {status: 400, mention: "order_id", path: "/v1/hospitals/h900/orders/%2E%2E"},
		"no token":            {status: 401, mention: "token", header: "Authorization"},
		"a wrong token":       {status: 401, mention: "token", header: "Authorization", set: "Bearer guess"},
		"a foreign token":     {status: 403, mention: "token", header: "Authorization", set: "Bearer " + foreignToken},
		"a body over 64 KiB":  {status: 413, mention: "64 KiB", old: "}", new: strings.Repeat(" ", 64<<10) + "}"},
		"not JSON":            {status: 415, mention: "Content-Type", header: "Content-Type", set: "text/plain"},
		"25 hours old":        {status: 422, mention: "ordered_at", old: dated, new: in(-25 * time.Hour)},
		"an hour ahead":       {status: 422, mention: "ordered_at", old: dated, new: in(time.Hour)},
		"the year 9999":       {status: 422, mention: "ordered_at", old: dated, new: "9999-01-01T00:00:00Z"},
	}
}

func TestBadInputGetsItsStatusNamesTheFieldAndAdmitsNothing(t *testing.T) {
	overBothProtocols(t, func(t *testing.T, protocol string) {
		var foreignToken string
		c := startCell(t, func(d *config.Deployment) {
			var err error
			foreignToken, err = access.Issue(d.App, d.Dir, "elsewhere", []string{"h901"}, access.AllRoles())
			must(t, err)
		})
		caller, good := c.newCaller(protocol), newOrder("o1", "p1", "d0003", 2)
		for what, bad := range badRequests(good, foreignToken) {
			body := bytes.Replace(bodyOf(good), []byte(bad.old), []byte(bad.new), 1)
			got := insist(func() answer {
				return caller.send("a1", http.MethodPut, cmp.Or(bad.path, pathOf(good)), body, cmp.Or(bad.header, "Accept"), bad.set)
			})
			wantProblem(t, what, got, bad.status, bad.mention)
		}
		wantProblem(t, "reading it", insist(func() answer { return caller.get("a2", good) }), 404, "order")

		first := caller.place("a3", good)
		if record := first.record(); record.State != client.Dispensed || record.Position != 1 {
			t.Fatalf("the first good order should have position 1, but: %v", first)
		}
		for _, path := range []string{pathOf(good), "/v1/hospitals/h900/patients/p1/doses"} {
			got := caller.send("a1", http.MethodGet, path, nil, "Authorization", "Bearer "+foreignToken)
			wantProblem(t, "reading with a foreign token", got, 403, "token")
		}
		different := good
		different.Quantity++
		wantProblem(t, "a taken id", caller.place("a4", different), 422, "order_id")
		if again := caller.place("a5", good); !bytes.Equal(again.body, first.body) {
			t.Errorf("the record was %v and is now %v", first, again)
		}
		c.audit()
	})
}

func TestAClientThatWillNotWaitGets202AndLaterTheRecord(t *testing.T) {
	overBothProtocols(t, func(t *testing.T, protocol string) {
		c := startCell(t)
		caller, order := c.newCaller(protocol), newOrder("o1", "p1", "d0003", 2)
		must(t, c.Pause("standin-cabinet"))
		if got := caller.put("a1", order, "Prefer", "wait=0"); got.status != http.StatusAccepted || got.record().State != client.Pending {
			t.Errorf("with wait=0: %v", got)
		}
		if got := caller.get("a2", order); got.status != http.StatusOK || got.record().State != client.Pending {
			t.Errorf("reading it at another replica: %v", got)
		}
		must(t, c.Resume("standin-cabinet"))
		caller.place("a3", order)
		c.auditAllAcknowledged()
	})
}

func TestAnOrderWhoseSystemIsAwayFailsWith424ForGood(t *testing.T) {
	overBothProtocols(t, func(t *testing.T, protocol string) {
		c := startCell(t, func(d *config.Deployment) { d.Tasks.Deadline.Duration = time.Second })
		caller, order := c.newCaller(protocol), newOrder("o1", "p1", "d0003", 2)
		must(t, c.Stop("shim-formulary"))
		first := caller.place("a1", order)
		problem := wantProblem(t, "the order", first, 424, "formulary_unavailable")
		if problem.Order == nil || problem.Order.State != client.Failed {
			t.Errorf("the problem lacks the failed record: %v", first)
		}
		c.restart("shim-formulary")
		if again := caller.place("a2", order); !bytes.Equal(again.body, first.body) {
			t.Errorf("the answer was %v and is now %v", first, again)
		}
		if counts := c.audit(); counts.Failed != 1 || counts.Actions != 0 {
			t.Errorf("want one failed order and no action, got %+v", counts)
		}
	})
}

func TestStatusIsCalmUntilOrdersFailAndThenSaysWhy(t *testing.T) {
	c := startCell(t, func(d *config.Deployment) { d.Tasks.Deadline.Duration = time.Second })
	eventually(t, func() error {
		_, err := c.command("status")
		return err
	})
	must(t, c.Stop("shim-formulary"))
	orders := 0
	eventually(t, func() error {
		orders++
		c.caller.place("a1", newOrder(fmt.Sprint("o", orders), "p1", "d0003", 2))
		if output, err := c.outputOf("status"); err == nil || !strings.Contains(output, "have failed, the latest as formulary_unavailable") {
			return fmt.Errorf("status says %q", output)
		}
		return nil
	})
}
