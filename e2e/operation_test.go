package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"larchfield.example/unidose/client"
	"larchfield.example/unidose/internal/lab/slow"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/keys/keystest"
)

// probe asks a replica or a shim for a path, with no token.
func (c *cell) probe(name, path string) answer {
	var url string
	if _, shim, err := c.deployment.Shim(name); err == nil {
		url = "http://" + shim.Monitor
	} else {
		url = c.member(name).URL()
	}
	response, err := c.caller.http.Get(url + path)
	if err != nil {
		return answer{err: err}
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return answer{status: response.StatusCode, header: response.Header, body: body, err: err}
}

func (c *cell) awaitProbe(name, path string, status int, text string) {
	c.t.Helper()
	eventually(c.t, func() error {
		if got := c.probe(name, path); got.status != status || !strings.Contains(string(got.body), text) {
			return fmt.Errorf("%s%s: want %d and %q, got %v", name, path, status, text, got)
		}
		return nil
	})
}

func TestTheRulesAndTheDashboardNameOnlyWhatExists(t *testing.T) {
	c := startCellWithSpares(t, 1, slackTiming, servingSecret(keystest.NewSecret(t, keystest.NewCompany(t).Issue(keystest.ECDSA))))
	c.caller.place("a1", newOrder("o-1", "p1", "d0003", 1))
	c.awaitProbe("a1", "/metrics", 200, `unidose_order_answers_total{cell="a",node="a1",outcome="dispensed",zone="z1"} 1`)
	c.awaitProbe("a5", "/metrics", 200, `unidose_recent_call_seconds{cell="a",node="a5",percentile="50",system="register"`)
	c.awaitProbe("shim-cabinet", "/metrics", 200, `unidose_shim_forwarded_total{node="shim-cabinet",system="cabinet"} 1`)
	wantProblem(t, "an empty order", c.caller.send("a5", "PUT", pathOf(newOrder("o-2", "p1", "d0003", 1)), []byte(`{}`)), 400, "patient")
	exposed := string(c.probe("a5", "/metrics").body) + string(c.probe("shim-cabinet", "/metrics").body)

	read := func(path string) string {
		text, err := os.ReadFile(path)
		must(t, err)
		return string(text)
	}
	rules, dashboard := read("../deploy/alerts.yml"), read("../deploy/dashboard.json")
	if !json.Valid([]byte(dashboard)) {
		t.Error("the dashboard is not JSON")
	}
	pages, err := filepath.Glob("../docs/operating/*.md")
	must(t, err)
	var runbook string
	for _, page := range pages {
		runbook += read(page)
	}
	uses := regexp.MustCompile(`(unidose_\w+)(?:\{(.*?)\})?`).FindAllStringSubmatch(rules+strings.ReplaceAll(dashboard, `\"`, `"`)+runbook, -1)
	for _, use := range uses {
		series := strings.Join(regexp.MustCompile(`(?m)^`+use[1]+`\{.*`).FindAllString(exposed, -1), "\n")
		for _, label := range append(regexp.MustCompile(`\w+="\w+"`).FindAllString(use[2], -1), use[1]) {
			if !strings.Contains(series, label) {
				t.Errorf("nothing is exposed that matches %s", use[0])
			}
		}
	}
	if len(uses) == 0 || len(pages) == 0 {
		t.Error("found nothing to check")
	}
	c.auditAllAcknowledged()
}

func TestANodeThatCannotWorkIsHealthyButNotReady(t *testing.T) {
	c := startCell(t)
	c.awaitProbe("a1", "/readyz", 200, "ok")
	c.awaitProbe("shim-billing", "/readyz", 200, "ok")

	c.kill("standin-billing")
	c.awaitProbe("shim-billing", "/readyz", 503, "not connected")
	c.awaitProbe("a1", "/metrics", 200, `unidose_system_open{cell="a",node="a1",system="billing",zone="z1"} 0`)

	c.kill("a3", "a4", "a5")
	c.awaitProbe("a1", "/readyz", 503, "majority")
	c.awaitProbe("shim-cabinet", "/readyz", 503, "fewer than three")
	c.awaitProbe("a1", "/healthz", 200, "ok")
	c.awaitProbe("shim-cabinet", "/healthz", 200, "ok")

	c.restart("a3", "standin-billing")
	c.awaitProbe("a1", "/readyz", 200, "ok")
	c.awaitProbe("shim-billing", "/readyz", 200, "ok")
}

func TestALeaderWithASlowProcessorGivesUpTheLeadAndItsClients(t *testing.T) {
	c := startCell(t)
	ranks := c.byRank()
	slowed, mend := context.WithCancel(t.Context())
	var slowing errgroup.Group
	slowing.Go(func() error {
		return slow.Processor(slowed, c.Cluster, ranks[0], 50*time.Millisecond, 300*time.Millisecond)
	})

	c.awaitProbe(ranks[0], "/readyz", 503, "slow: its processor or network")
	c.awaitProbe(ranks[0], "/metrics", 200, `unidose_replica_slow{cause="processor_or_network",cell="a",node="`+ranks[0]+`",zone="`+c.member(ranks[0]).Zone+`"} 1`)
	eventually(t, func() error {
		if !slices.ContainsFunc(ranks[1:], func(name string) bool { return c.probe(name, "/readyz").header.Get("Unidose-Role") == "leader" }) {
			return errors.New("no other replica is a ready leader")
		}
		return nil
	})
	c.caller.place(ranks[0], newOrder("o-1", "p1", "d0003", 1))

	mend()
	must(t, slowing.Wait())
	c.awaitProbe(ranks[0], "/readyz", 200, "ok")
	c.auditAllAcknowledged()
}

func TestTheConsoleShowsAnOrderOnlyToItsHospitalsReaders(t *testing.T) {
	tokens := map[string]string{"stranger": "unidose_unknown"}
	c := startCell(t, func(d *config.Deployment) {
		issue := func(name, hospital string, roles ...access.Role) {
			token, err := access.Issue(d.App, d.Dir, name, []string{hospital}, roles)
			must(t, err)
			tokens[name] = token
		}
		issue("reader", "h900", access.Reading)
		issue("other-roles", "h900", access.Submitting, access.Resolving, access.Admin)
		issue("other-hospital", "h901", access.AllRoles()...)
	})
	c.caller.place("a1", newOrder("o-1", "p1", "d0003", 1))
	for _, want := range []struct {
		token, path string
		status      int
	}{
		{"reader", "orders/h900/o-1", 200}, {"reader", "orders/h900/o-2", 404}, {"reader", "orders/h900/o:2", 400},
		{"other-roles", "orders/h900/o-1", 403}, {"other-hospital", "orders/h900/o-1", 403},
		{"stranger", "orders/h900/o-1", 401}, {"stranger", "cell", 401}, {"other-hospital", "cell", 200},
	} {
		got := insist(func() answer {
			return c.caller.send("a2", http.MethodGet, "/console/data/"+want.path, nil, "Authorization", "Bearer "+tokens[want.token])
		})
		if got.status != want.status {
			t.Errorf("%s at %s: got %v, want %d", want.token, want.path, got, want.status)
		}
	}
	if page := c.probe("a2", "/console/"); page.status != 200 || !strings.HasPrefix(page.header.Get("Content-Security-Policy"), "default-src 'none'") {
		t.Errorf("the page came as %d, with %v", page.status, page.header)
	}
	c.auditAllAcknowledged()
}

func TestADoubtNamesNoOrderOfAnotherHospital(t *testing.T) {
	c := startCell(t, loseCabinetReplies, func(d *config.Deployment) { d.Ordering = config.OrderingTotal })
	lost, foreign, own := newOrder("o-lost", "p1", "d0001", 1), newOrder("o-foreign", "p2", "d0002", 1), newOrder("o-own", "p3", "d0004", 1)
	foreign.Hospital = "h901"
	c.placeUntilState("a1", lost, client.InDoubt)
	c.placeUntilState("a1", foreign, client.Pending)
	c.placeUntilState("a1", own, client.Pending)

	var doubts []struct {
		Lane   string
		Behind []string
	}
	must(t, json.Unmarshal(insist(func() answer { return c.caller.send("a1", http.MethodGet, "/v1/doubts", nil) }).body, &doubts))
	if len(doubts) != 1 || !slices.Equal(doubts[0].Behind, []string{"o-own"}) {
		t.Fatalf("the doubts are %+v, want one with only o-own behind it", doubts)
	}
	// Reconcile keeps a lane's calls in order, and follows its stock, only if it is told the lane.
	if want := lost.Cabinet + "/" + lost.Drug; doubts[0].Lane != want {
		t.Errorf("the doubt's lane is %q, want %q", doubts[0].Lane, want)
	}
}
