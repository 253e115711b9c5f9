package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/client"
	"larchfield.example/unidose/internal/lab/history"
	"larchfield.example/unidose/internal/lab/load"
)

const (
	patientRoute   = "/v1/hospitals/{hospital}/patients/{patient}"
	linkRoute      = patientRoute + "/same-as/{same_as}"
	dischargeRoute = patientRoute + "/discharges/{visit}"
	movementRoute  = "/v1/hospitals/{hospital}/movements/{movement}"
	ledgerRoute    = "/v1/hospitals/{hospital}/ledger"
)

// movementOf has the order's patient, cabinet, drug, quantity and date.
func movementOf(kind string, like history.Request, named string) []byte {
	members := map[string]any{"kind": kind, "patient": like.Patient, "cabinet": like.Cabinet, "drug": like.Drug, "quantity": like.Quantity, "at": like.OrderedAt, "by": "Zoë N"}
	if named != "" {
		members["order_id"] = named
	}
	body, _ := json.Marshal(members) // It holds only text and numbers.
	return body
}

// askOfPatientsAndMovements keeps its movement for the audit.
func (d *description) askOfPatientsAndMovements() {
	d.t.Helper()
	about := newOrder("m1", "nobody", "d0004", 1)
	for _, route := range []string{linkRoute, dischargeRoute, movementRoute} {
		d.ask("GET "+route, about, "", 404)
		if route == movementRoute {
			d.check("PUT "+route, 200, d.report("a1", "taken", about, ""))
		} else {
			d.ask("PUT "+route, about, "", 200)
		}
		d.ask("GET "+route, about, "", 200)
	}
	d.ask("DELETE "+linkRoute, about, "", 200)
}

// report sends a movement until the answer is final.
func (c *cell) report(replica, kind string, m history.Request, named string) answer {
	return insist(func() answer { return c.reportOnce(replica, kind, m, named) })
}

// reportOnce keeps its attempt for the audit.
func (c *cell) reportOnce(replica, kind string, m history.Request, named string, headers ...string) answer {
	line := history.Attempt{Op: "movement", Request: m, StartUS: time.Now().UnixMicro()}
	line.Request.Kind, line.Request.Of, line.Request.By = kind, named, "Zoë N"
	got := c.caller.send(replica, http.MethodPut, "/v1/hospitals/h900/movements/"+m.OrderID, movementOf(kind, m, named), headers...)
	line.DueUS, line.EndUS, line.HTTP, line.Body = line.StartUS, time.Now().UnixMicro(), got.status, got.body
	c.mu.Lock()
	defer c.mu.Unlock()
	c.attempts = append(c.attempts, line)
	return got
}

func TestAWardLinksAndDischargesItsPatients(t *testing.T) {
	c := startCell(t)
	d, ann := c.description(), newOrder("o1", "ann", "d0005", 3)
	c.caller.place("a1", ann)
	link := `{"as_of":"` + now() + `","why":"one person"}`
	wantAnswer(t, d.ask("PUT "+linkRoute, ann, link, 200), 200, `"linked":true`, `"ids":["ann","ann-too"]`)
	wantAnswer(t, c.caller.place("a2", newOrder("o2", "ann-too", "d0005", 2)), 200, "dose_limit")
	wantAnswer(t, d.ask("GET "+patientRoute, ann, "", 200), 200, "one person")
	wantAnswer(t, d.ask("DELETE "+linkRoute, ann, `{"why":"twins"}`, 200), 200, `"linked":false`)
	wantAnswer(t, d.ask("PUT "+linkRoute, ann, link, 200), 200, `"linked":false`, "twins")
	d.ask("GET "+linkRoute, ann, "", 404)
	ahead := time.Now().Add(time.Hour).Format(time.RFC3339)
	bob, decided := newOrder("", "bob", "", 0), time.Now().In(time.FixedZone("", 3600)).Format(time.RFC3339Nano)
	unlinkBob := func(query string, status int) answer {
		return d.check("DELETE "+linkRoute, status, c.caller.send("a1", http.MethodDelete, "/v1/hospitals/h900/patients/bob/same-as/bob-too"+query, nil))
	}
	wantAnswer(t, unlinkBob("", 400), 400, "as_of")
	unlinkBob("?as_of="+ahead, 422)
	wantAnswer(t, unlinkBob("?as_of="+decided, 200), 200, `"linked":false`)
	wantAnswer(t, d.ask("PUT "+linkRoute, bob, link, 200), 200, `"linked":false`)
	wantAnswer(t, d.ask("PUT "+linkRoute, bob, `{"as_of":"`+decided+`","why":"a tie"}`, 200), 200, `"linked":true`)
	wantAnswer(t, unlinkBob("?as_of="+decided, 200), 200, `"linked":true`)
	d.ask("PUT "+linkRoute, ann, `{"as_of":"`+ahead+`","why":"x"}`, 422)
	d.ask("PUT "+dischargeRoute, ann, `{"at":"`+ahead+`"}`, 422)
	d.ask("PUT "+dischargeRoute, ann, `{"at":"today"}`, 400)

	c.caller.revise("a1", "ann", termsFor("ann", 0, 0))
	out, late := doseOf("out", "ann"), newOrder("late", "ann", "d0006", 1)
	c.leaveInDoubt(out)
	askOnce := func(route, body string) {
		method, path, _ := requestAbout(route, ann)
		d.check(route, 202, c.caller.send("a1", method, path, []byte(body), "Prefer", "wait=0"))
	}
	askOnce("PUT "+linkRoute, `{"as_of":"`+now()+`","why":"one after all"}`)
	discharge := `{"at":"` + now() + `"}`
	askOnce("PUT "+dischargeRoute, discharge)
	must(t, c.Resume("standin-cabinet"))
	d.ask("PUT "+dischargeRoute, ann, discharge, 200, "Prefer", "wait=60")
	wantAnswer(t, c.caller.place("a1", late), 424, "cancelled")
	wantAnswer(t, d.check("GET "+prescriptionRoute, 200, c.caller.revise("a1", "ann", nil)), 200, `"status":"stopped"`, `"discharged":true`)
	for _, what := range []string{"link", "unlink", "discharge"} {
		if entries := c.trail("--hospital", "h900", "--patient", "ann-too"); !slices.ContainsFunc(entries, func(e trailEntry) bool { return e.What == what && e.Action == "changed" }) {
			t.Errorf("the trail of the other id lacks the %s: %+v", what, entries)
		}
	}
}

func TestAWardReportsItsMovementsAndReadsTheLedger(t *testing.T) {
	c := startCell(t)
	d, put, like := c.description(), "PUT "+movementRoute, func(id string, quantity int) history.Request { return newOrder(id, "ann", "d0003", quantity) }
	c.caller.place("a1", like("o1", 2))
	back := like("o1", 1) // A movement's id is no order's.
	wantAnswer(t, d.check(put, 200, c.report("a2", "returned", back, "o1")), 200, `"state":"recorded"`, `"effect":"came_off"`, `"entry":2`)
	wantAnswer(t, c.report("a3", "returned", back, "o1"), 200, `"entry":2`)
	d.check(put, 422, c.report("a3", "wasted", back, "o1"))
	wantAnswer(t, d.ask(put, like("bad", 1), string(movementOf("lost", back, "")), 400), 400, `"field":"kind"`)
	c.report("a1", "returned", like("stray", 1), "nothing")
	must(t, c.Pause("standin-billing"))
	taken := like("vend", 3)
	d.check(put, 202, c.reportOnce("a1", "taken", taken, "", "Prefer", "wait=0"))
	wantAnswer(t, d.ask("GET "+patientRoute+"/doses", taken, "", 200), 200, `"order_id":"o1","drug":"d0003","quantity":1`, `"order_id":"vend~m"`)
	must(t, c.Resume("standin-billing"))
	c.report("a1", "taken", taken, "")
	c.caller.place("a1", like("o2", 1))
	c.caller.place("a1", newOrder("plain", "ann", "d0004", 1))
	if counts := c.audit(); counts.Recorded != 3 {
		t.Errorf("the audit counts %+v", counts)
	}

	wantAnswer(t, d.ask("GET /v1/hospitals/{hospital}/events", taken, "", 200), 200, `"kind":"movement"`, `"kind":"unknown_dose"`)
	wantAnswer(t, d.ask("GET /v1/incidents", taken, "", 200), 200, `"order_id":"stray~m"`)
	wantAnswer(t, d.ask("GET "+orderRoute, like("vend~m", 1), "", 200), 200, "recorded")
	wantAnswer(t, c.caller.send("a1", http.MethodPut, "/v1/hospitals/h900/orders/vend~m/cancellation", []byte(`{"why":"no"}`)), 400)
	if listed := d.ask("GET /v1/hospitals/{hospital}/orders", taken, "", 200); strings.Contains(string(listed.body), "~m") {
		t.Errorf("the orders are %s", listed.body)
	}
	d.ask("GET "+ledgerRoute, taken, "", 200)
	wantAnswer(t, c.caller.send("a1", http.MethodGet, "/v1/hospitals/h900/ledger?after=", nil), 200, "vend~m")
	ward, err := load.Connect(c.deployment, 1)
	must(t, err)
	defer ward.Close()
	var lines []string
	for q, more := (client.LedgerQuery{OnlyControlled: true, Limit: 2, From: time.Now().Add(-time.Hour), To: time.Now().Add(time.Hour)}), true; more; more = q.After != "" {
		page, err := ward.Ledger(t.Context(), "h900", q)
		must(t, err)
		for _, line := range page.Lines {
			lines = append(lines, fmt.Sprint(line.Entry, " ", line.Kind, " ", line.OrderID, " ", line.Skip))
		}
		q.After = page.Next
	}
	if got := strings.Join(lines, ", "); got != "1 released o1 0, 2 returned o1~m 0, 3 returned stray~m 0, 4 taken vend~m 0, 5 released o2 0" {
		t.Errorf("the ledger has %s", got)
	}
	for _, system := range []string{"billing", "register"} {
		in, err := c.deployment.System(system)
		must(t, err)
		if output, _ := c.command("reconcile", "--system", system, "--log", in.ActionLog()); !strings.Contains(output, " 0 open incidents") {
			t.Errorf("reconcile said %s", output)
		}
	}
}

func TestTheHistoryOfALoadWithNoticesPassesTheAuditThroughACrash(t *testing.T) {
	c := startCell(t)
	file, leader := filepath.Join(t.TempDir(), "history.jsonl"), c.byRank()[0]
	crash := time.AfterFunc(3*time.Second, func() { c.kill(leader) })
	defer crash.Stop()
	c.mustRun("load", "--rate", "150", "--duration", "4s", "--hospitals", "2", "--skew", "1", "--prescribed", "0.3", "--notices", "0.6", "--history", file)
	c.mustRun("audit", "--history", file)
	attempts, err := history.Read[history.Attempt](file)
	for _, op := range []string{"movement", "link", "discharge"} {
		if !slices.ContainsFunc(attempts, func(a history.Attempt) bool { return a.Op == op && a.HTTP == http.StatusOK }) {
			t.Errorf("the history has no %s (%v)", op, err)
		}
	}
}

func TestMovementsOfTheLostTimeCountAgainAndRepeatNoCall(t *testing.T) {
	c := startCell(t)
	place, like := "file://"+t.TempDir(), func(id string, quantity int) history.Request { return newOrder(id, "ann", "d0003", quantity) }
	c.caller.place("a1", like("o1", 3))
	c.description().ask("PUT "+linkRoute, like("", 0), "", 200)
	kept, lost, back := like("kept", 1), like("lost", 2), like("back", 1)
	c.report("a1", "returned", kept, "o1")
	c.mustRun("backup", "--to", place)
	c.report("a1", "taken", lost, "")
	c.report("a1", "returned", back, "o1")
	c.caller.place("a1", like("o2", 1))
	c.kill(c.named(true)...)
	c.restart(c.named(true)...)
	c.loseSiteAndRestore(place)
	if output, err := c.unfence("--tokens-checked"); err != nil || !strings.Contains(output, "the lost time is from 20") {
		t.Fatal(output)
	}
	wantAnswer(t, c.report("a1", "returned", kept, "o1"), 200, `"billing"`)
	wantAnswer(t, c.report("a1", "taken", lost, ""), 200, `"replies":{}`, `"raised":["calls_not_made"]`)
	wantAnswer(t, c.report("a1", "returned", back, "o1"), 200, `"replies":{}`, "came_off")
	register, err := c.deployment.System("register")
	must(t, err)
	if output, _ := c.command("reconcile", "--system", "register", "--log", register.ActionLog()); !strings.Contains(output, " 0 open incidents") {
		t.Errorf("reconcile said %s", output)
	}

	c.grow()
	eventually(t, func() error { _, err := c.command("move", "h900", "b"); return err })
	there := c.byHand(c.caller.token, "h900").caller
	wantAnswer(t, there.place("b1", newOrder("o3", "ann-too", "d0003", 1)), 200, `"daily_total":5`)
	c.wantEachPerformedOnce()
}
