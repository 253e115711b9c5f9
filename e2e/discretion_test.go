package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
)

const wardPath = "/v1/hospitals/h900"

func (c *caller) insistOn(method, path, body string) answer {
	return insist(func() answer { return c.send("a1", method, path, []byte(body)) })
}

func TestAChangeShowsATokenThatMayNotReadNothingThatItDidNotSend(t *testing.T) {
	c := startCell(t)
	terms := termsFor("ann", 0, 1)
	c.caller.revise("a1", "ann", terms)
	c.caller.revise("a1", "ann", statusNow("held"))
	wantAnswer(t, c.caller.insistOn(http.MethodPut, wardPath+"/patients/ann/same-as/alias", `{"as_of":"`+now()+`","why":"a test"}`), 200)
	wantAnswer(t, c.caller.insistOn(http.MethodPut, wardPath+"/patients/ann/same-as/other", `{"as_of":"`+now()+`","why":"a test"}`), 200)
	const stale = `"as_of":"1970-01-01T00:00:00Z","why":"x"}`
	const hold = `{"resourceType":"MedicationRequest","status":"on-hold","intent":"order","meta":{"lastUpdated":"1970-01-01T00:00:01Z"},"identifier":[{"value":"rx-ann"}]}`
	sameTerms, _ := json.Marshal(terms) // It holds only text and numbers.
	for _, roles := range []string{"ordering", "ordering,reading"} {
		sender := c.as(c.issue(c.deployment.Dir, strings.ReplaceAll(roles, ",", "-"), roles))
		for _, change := range []struct{ method, path, body, shown, secret string }{
			{http.MethodPut, wardPath + "/prescriptions/rx-ann/status", `{"status":"active",` + stale, `"held"`, "d0004"},
			{http.MethodPut, wardPath + "/prescriptions/rx-ann", string(sameTerms), "d0004", "a test"},
			{http.MethodPut, wardPath + "/patients/ann/same-as/other", "{" + stale, `"linked":true`, "alias"},
			{http.MethodPost, "/fhir/h900/MedicationRequest", hold, `"on-hold"`, "d0004"},
		} {
			got := sender.insistOn(change.method, change.path, change.body)
			if wantAnswer(t, got, 200, change.shown); strings.Contains(string(got.body), change.secret) != strings.Contains(roles, "reading") {
				t.Errorf("with the roles %s, %s gave %v", roles, change.path, got)
			}
		}
	}
}

func TestAPatientsTrailHasWhatCameByALinkedIDAndRefusedMovements(t *testing.T) {
	c := startCell(t)
	order, dir := newOrder("o1", "ann", "d0004", 1), c.deployment.Dir
	body, _ := json.Marshal(map[string]any{"patient": "ann", "cabinet": order.Cabinet, "drug": order.Drug, "quantity": 1, "ordered_at": order.OrderedAt})
	wantAnswer(t, c.caller.insistOn(http.MethodPut, wardPath+"/orders/o1", string(body)), 200, "dispensed")
	wantAnswer(t, c.caller.insistOn(http.MethodPut, wardPath+"/patients/ann/same-as/bob", `{"as_of":"`+now()+`","why":"a mistake"}`), 200)
	reader, cabinet := c.as(c.issue(dir, "reader", "reading")), c.as(c.issue(dir, "cabinet", "ordering"))
	wantAnswer(t, reader.insistOn(http.MethodGet, wardPath+"/patients/bob/doses", ""), 200, `"o1"`)
	order.Patient, order.OrderedAt = "bob", now()
	wantAnswer(t, cabinet.insistOn(http.MethodPut, wardPath+"/movements/m1", string(movementOf("returned", order, "o1"))), 200, "came_off")
	wantAnswer(t, cabinet.insistOn(http.MethodPut, wardPath+"/movements/m1", string(movementOf("wasted", order, "o1"))), 422)
	wantAnswer(t, cabinet.insistOn(http.MethodGet, wardPath+"/movements/m1", ""), 403)
	for patient, wanted := range map[string][]string{"ann": {"reader read 0", "cabinet changed 0"}, "bob": {"cabinet refused 422", "cabinet refused 403"}} {
		eventually(t, func() error {
			var got []string
			for _, e := range c.trail("--hospital", "h900", "--patient", patient) {
				got = append(got, fmt.Sprint(e.By, " ", e.Action, " ", e.Status))
			}
			if slices.ContainsFunc(wanted, func(want string) bool { return !slices.Contains(got, want) }) {
				return fmt.Errorf("the trail of %s has %q, want %q", patient, got, wanted)
			}
			return nil
		})
	}
}
