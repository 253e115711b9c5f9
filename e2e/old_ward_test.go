package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/client"
)

// These check the prescriptions, links, discharges, movements and spares that a released build left.

const oldWard = "/v1/hospitals/h001/"

type oldRead struct {
	Status int
	Body   map[string]any
}

func (c *cell) wantOldReads(reads map[string]oldRead) {
	c.t.Helper()
	for path, want := range reads {
		got := c.read("a2", oldWard+path)
		if got.status != want.Status {
			c.t.Errorf("%s gave %d, and now gives %v", path, want.Status, got)
		}
		c.wantCovered(path, got.body, want.Body)
	}
}

// wantTheOldWard follows the settling of the cabinet's doubts.
func (c *cell) wantTheOldWard(old oldAnswers) {
	c.t.Helper()
	if old.Ward == nil {
		return
	}
	c.wantOldReads(old.Ward)
	for _, path := range old.Waiting {
		eventually(c.t, func() error {
			if got := c.read("a1", oldWard+path); !slices.Contains([]client.State{client.Dispensed, "recorded"}, got.record().State) {
				return fmt.Errorf("%s has not ended: %v", path, got)
			}
			return nil
		})
	}
	for _, system := range c.deployment.Systems {
		log, err := os.ReadFile(system.ActionLog())
		must(c.t, err)
		for _, id := range []string{"unbilled~m", "doubted", "behind-a-doubt~m", "in-its-bin~m", "unpriced~m"} {
			if (system.Name == "billing" || system.Name == "register") && !strings.Contains(string(log), `"order_id":"`+id+`"`) {
				c.t.Errorf("%s was not told of %s", system.Name, id)
			}
		}
	}
	for i, want := range []struct{ patient, drug, prescription, reason string }{
		{"sue", "d0023", "spaced", "too_soon"}, {"cal", "d0023", "complete", "course_complete"},
		{"sam", "d0004", "held", "not_prescribed"}, {"sam", "d0004", "stopped", "not_prescribed"}, {"dan", "d0004", "discharged", "not_prescribed"},
		{"lee", "d0005", "", "dose_limit"}, {"lou", "d0005", "", ""},
	} {
		order := map[string]any{"patient": want.patient, "cabinet": "c1", "drug": want.drug, "quantity": 1, "ordered_at": time.Now().Add(old.lead)}
		if want.prescription != "" {
			order["prescription"] = want.prescription
		}
		body, err := json.Marshal(order)
		must(c.t, err)
		got := insist(func() answer { return c.caller.send("a3", http.MethodPut, fmt.Sprint(oldWard, "orders/ward", i), body) })
		if got.status != http.StatusOK || got.record().Reason != want.reason {
			c.t.Errorf("a new order got %v, want the reason %q", got, want.reason)
		}
	}
}

// wantTheRestoredWard allows for the hold that a restore puts on every active prescription.
func (c *cell) wantTheRestoredWard(old oldAnswers) {
	c.t.Helper()
	for _, read := range old.Ward {
		if read.Body["status"] == "active" {
			read.Body["status"] = "held"
		}
	}
	c.wantOldReads(old.Ward)
}

func TestASpareThatHeldANameAtFormat13KeepsIt(t *testing.T) {
	c, old := openOldCells(t, "13-spare")
	must(t, c.StartAll())
	c.awaitOldOrder("unbilled", client.Dispensed)
	c.awaitOldOrder("journal", client.Dispensed)
	c.mustRun("reconcile", "--system", "cabinet", "--log", c.cabinetLog())

	// The cell can't serve without the spare now, and the machine that it replaced has returned with an old disk.
	c.kill("a3", "a4", "a5")
	c.awaitOldOrder("doubt", client.Dispensed)
	c.restart("a3", "a4", "a5")
	c.wantTheOldWard(old)
	if got := c.read("a-spare1", "/v1/status"); !strings.Contains(string(got.body), `"name":"a5"`) {
		t.Errorf("the spare says %v", got)
	}
	c.wantEachPerformedOnce()
}
