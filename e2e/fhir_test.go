package e2e

import (
	"bytes"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"larchfield.example/unidose/internal/lab/history"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/internal/setup/config"
)

const fhirBase = "/fhir/h900/"

func medicationRequestOf(order history.Request) []byte {
	var date string
	if order.OrderedAt != "" {
		date = fmt.Sprintf(`"authoredOn":%q,`, order.OrderedAt)
	}
	return fmt.Appendf(nil, `{"resourceType":"MedicationRequest","status":"active","intent":"order",%s
		"identifier":[{"value":%q}],"subject":{"reference":"Patient/%s"},"medicationCodeableConcept":{"coding":[{"code":%q}]},
		"dispenseRequest":{"performer":{"identifier":{"value":%q}},"quantity":{"value":%d}}}`,
		date, order.OrderID, order.Patient, order.Drug, order.Cabinet, order.Quantity)
}

// create sends an order through FHIR until the answer is final.
func (c *caller) create(replica string, order history.Request, headers ...string) answer {
	return insist(func() answer {
		return c.send(replica, http.MethodPost, fhirBase+"MedicationRequest", medicationRequestOf(order), headers...)
	})
}

func wantFHIR(t *testing.T, what string, got answer, status int, mentions ...string) {
	t.Helper()
	ok := got.status == status && strings.HasPrefix(got.header.Get("Content-Type"), "application/fhir+json")
	for _, mention := range mentions {
		ok = ok && bytes.Contains(got.body, []byte(mention))
	}
	if !ok {
		t.Errorf("%s: want %d with %q, got %v", what, status, mentions, got)
	}
}

func TestAFHIROrderIsOneOrderAtEveryReplicaAndDoor(t *testing.T) {
	c := startCell(t)
	order := newOrder("o_1", "p1", "d0003", 2)
	undated := order
	undated.OrderedAt = ""
	wantFHIR(t, "a new order with no date", c.caller.create("a1", undated), 422, "authoredOn")
	var first answer // The audit reads no FHIR, so it is told only that the order was sent.
	c.record("order", order, func() answer { first = c.caller.create("a1", order); return answer{} })
	wantFHIR(t, "creating it", first, 201, `"completed"`)

	wantFHIR(t, "no date, under its id", c.caller.create("a2", undated), 422, "authoredOn")
	if again := c.caller.create("a2", order, "If-None-Exist", "identifier=o_1"); again.status != 200 || !bytes.Equal(again.body, first.body) {
		t.Errorf("the answer was %v and is now %v", first, again)
	}
	different := order
	different.Quantity++
	wantFHIR(t, "a different order", c.caller.create("a3", different), 422, "duplicate")
	wantFHIR(t, "another condition", c.caller.create("a3", order, "If-None-Exist", "patient=p1"), 400, "If-None-Exist")

	_, location, _ := strings.Cut(first.header.Get("Location"), fhirBase)
	for path, mention := range map[string]string{
		location:                  `"intent":"order"`,
		"MedicationDispense/o.-1": `"quantity":{"value":2}`,
		"MedicationDispense?prescription=" + location: `"total":1`,
		"MedicationDispense?patient=p1":               `"total":1`,
		"MedicationDispense?patient=p2":               `"total":0`,
	} {
		wantFHIR(t, path, insist(func() answer { return c.caller.send("a4", http.MethodGet, fhirBase+path, nil) }), 200, mention)
	}
	wantFHIR(t, "a filter that we lack", c.caller.send("a4", http.MethodGet, fhirBase+"MedicationDispense?patient=p1&performer=ann", nil), 400, "not-supported")
	wantFHIR(t, "a deletion", c.caller.send("a4", http.MethodDelete, fhirBase+location, nil), 405, "not-supported")
	wantFHIR(t, "XML", c.caller.create("a4", order, "Content-Type", "application/fhir+xml"), 415)

	if got := c.caller.place("a5", order); got.status != 200 || got.record().Position != 1 {
		t.Errorf("the same order through the JSON door: %v", got)
	}
	c.auditAllAcknowledged()
}

// fhirSender places orders one after another until told to stop. It takes
// each to the next replica until it has been acknowledged twice.
func (c *cell) fhirSender(name, token string, acknowledged *atomic.Int64, stop *atomic.Bool) {
	for n := 0; !stop.Load(); n++ {
		order := newOrder(fmt.Sprint(name, "-", n), fmt.Sprint("p", name, "-", n), "d0003", 1)
		startUS, turn := time.Now().UnixMicro(), n
		atNext := func(method, path string, body []byte, bearer string) answer {
			return insist(func() answer {
				turn++
				return c.caller.send(replicas[turn%len(replicas)], method, path, body, "Authorization", "Bearer "+bearer)
			})
		}
		first := atNext(http.MethodPost, fhirBase+"MedicationRequest", medicationRequestOf(order), token)
		endUS := time.Now().UnixMicro()
		again := atNext(http.MethodPost, fhirBase+"MedicationRequest", medicationRequestOf(order), token)
		record := atNext(http.MethodGet, pathOf(order), nil, c.caller.token)
		if again.status != http.StatusOK || !bytes.Equal(again.body, first.body) {
			c.t.Errorf("the answer was %v and is now %v", first, again)
			return
		}
		// The audit reads no FHIR, so it gets the record, with the FHIR answer's times.
		c.mu.Lock()
		c.attempts = append(c.attempts, history.Attempt{
			Op: "order", Request: order, DueUS: startUS, StartUS: startUS, EndUS: endUS, HTTP: record.status, Body: record.body,
		})
		c.mu.Unlock()
		acknowledged.Add(1)
	}
}

func TestFHIROrdersDispenseOnceWhileLeadersDieUnderLoad(t *testing.T) {
	var token string
	c := startCell(t, func(d *config.Deployment) { token = trustIssuer(t, d, "h900")(access.Submitting, time.Hour) })
	traffic := c.play()
	var (
		senders      sync.WaitGroup
		acknowledged atomic.Int64
		stop         atomic.Bool
	)
	finish := func() { stop.Store(true); senders.Wait() }
	defer finish()
	for i := range 12 {
		senders.Go(func() { c.fhirSender(fmt.Sprint("s", i), token, &acknowledged, &stop) })
	}
	awaitMore := func() {
		goal := acknowledged.Load() + 30
		eventually(t, func() error {
			if now := acknowledged.Load(); now < goal {
				return fmt.Errorf("the senders are stuck at %d orders", now)
			}
			return nil
		})
	}
	for range 2 {
		awaitMore()
		c.kill(c.byRank()[0])
	}
	awaitMore()
	finish()
	traffic.finish()
	c.auditAllAcknowledged()
}
