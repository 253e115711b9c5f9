package e2e

import (
	"bytes"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"

	"larchfield.example/unidose/internal/setup/keys"
	"larchfield.example/unidose/pharmacy/settings"
)

func TestAFeedThatFailsIsCountedListedAndLogged(t *testing.T) {
	c := startCell(t)
	order, old := newOrder("o1", "ann", "d0003", 1), newOrder("old", "ann", "d0003", 1)
	old.OrderedAt = "2020-01-01T00:00:00Z"
	c.caller.place("a1", order)
	c.caller.place("a1", newOrder("rejected", "ann", "d0099", 1))
	c.caller.cancel("a1", order)
	c.caller.place("a1", newOrder("o1", "bob", "d0003", 1))
	c.caller.send("a2", http.MethodPost, "/v1/stream", lineOf(newOrder("none", "ann", "d0003", 0)), "Content-Type", "application/x-ndjson")
	insist(func() answer {
		return c.caller.send("a3", http.MethodPost, "/fhir/h900/MedicationRequest", medicationRequestOf(old))
	})
	if got := c.caller.send("a3", http.MethodPost, "/fhir/h900", []byte(`{"resourceType":"Bundle","type":"batch"}`)); !bytes.Contains(got.body, []byte("a Bundle")) {
		t.Errorf("a batch got %v", got)
	}
	c.caller.send("a4", http.MethodPut, "/v1/hospitals/h901/orders/o1", []byte(`[]`))

	var listed []struct {
		Door, Reason string
		ID           string `json:"order_id"`
	}
	must(t, json.Unmarshal([]byte(c.mustRun("refusals", "--hospital", "h900", "--json")), &listed))
	if got, want := fmt.Sprint(listed), "[{fhir unsupported } {fhir too_old old} {json malformed none} {json taken o1}]"; got != want {
		t.Errorf("the list is %s, want %s", got, want)
	}
	c.description().ask("GET /v1/refusals", order, "", 200)
	c.awaitProbe("a3", "/metrics", 200, `unidose_refusals_total{cell="a",door="fhir",hospital="h900",node="a3",reason="too_old",zone="z2"} 1`+"\n")
	if entries := c.trail("--hospital", "h900", "--patient", "ann"); !slices.ContainsFunc(entries, func(e trailEntry) bool {
		return e.OrderID == "old" && strings.Contains(e.Why, "too long ago")
	}) {
		t.Errorf("the trail has %+v", entries)
	}

	replica := c.deployment.Cells[0].Replicas[0]
	trust, err := keys.Trusting(c.deployment.Dir)
	must(t, err)
	for line, dial := range map[string]func() (net.Conn, error){
		"requires door=hl7":   func() (net.Conn, error) { return net.Dial("tcp", replica.Ports[settings.MLLP]) },
		"requires door=https": func() (net.Conn, error) { return net.Dial("tcp", replica.API) },
		"outside a frame":     func() (net.Conn, error) { return tls.Dial("tcp", replica.Ports[settings.MLLP], trust) },
	} {
		conn, err := dial()
		must(t, err)
		_, err = conn.Write([]byte("MSH|^~\\&|secret\r"))
		must(t, err)
		eventually(t, func() error {
			if log := c.log("a1"); !strings.Contains(log, line) || strings.Contains(log, "secret") {
				return fmt.Errorf("the log lacks %q, or has the message", line)
			}
			return nil
		})
		conn.Close()
	}
}
