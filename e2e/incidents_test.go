package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/client"
	"larchfield.example/unidose/internal/lab/history"
	"larchfield.example/unidose/internal/setup/config"
)

func cabinetCannotSettle(d *config.Deployment) {
	cabinet, _ := d.System("cabinet") // Every deployment has one.
	cabinet.Settle = false
	d.Timing.Call.Duration = 3 * time.Second
}

func (c *cell) mustRun(name string, args ...string) string {
	c.t.Helper()
	output, err := c.outputOf(name, args...)
	if err != nil {
		c.t.Fatalf("%s %v: %v\n%s", name, args, err, output)
	}
	return output
}

func (c *cell) cabinetLog() string {
	cabinet, _ := c.deployment.System("cabinet") // Every deployment has one.
	return cabinet.ActionLog()
}

func (c *cell) tempFile(contents []byte) string {
	file := filepath.Join(c.t.TempDir(), "file")
	must(c.t, os.WriteFile(file, contents, 0o600))
	return file
}

func (c *cell) cabinetCall(order history.Request) string {
	record := insist(func() answer { return c.caller.get("a1", order) }).record()
	return fmt.Sprintf("a:%d:%s:%s:cabinet:1", record.Position, order.Hospital, order.OrderID)
}

// awaitIncidents waits until the open ones are those, each an order's id and a kind.
func (c *cell) awaitIncidents(want ...string) {
	c.t.Helper()
	eventually(c.t, func() error {
		var incidents []struct {
			Kind, Hospital, Call string
			OrderID              string `json:"order_id"`
		}
		must(c.t, json.Unmarshal([]byte(c.mustRun("incidents", "--json")), &incidents))
		var got []string
		for _, incident := range incidents {
			if strings.Contains(incident.Call, ":"+incident.Hospital+":"+incident.OrderID+":") {
				got = append(got, incident.OrderID+" "+incident.Kind)
			}
		}
		if slices.Sort(got); !slices.Equal(got, want) {
			return fmt.Errorf("the incidents are %q, want %q", got, want)
		}
		return nil
	})
}

func (c *cell) wantDoses(patient string, want int) {
	c.t.Helper()
	got := insist(func() answer {
		return c.caller.send("a1", http.MethodGet, "/v1/hospitals/h900/patients/"+patient+"/doses", nil)
	})
	if doses := bytes.Count(got.body, []byte(`"order_id"`)); doses != want {
		c.t.Errorf("%s has %d doses, want %d: %v", patient, doses, want, got)
	}
}

// The daily limit of d0005 is 4. These runs break promises on purpose, so they have no audit.
func TestALateReplyThatContradictsAPharmacistIsAnIncident(t *testing.T) {
	c := startCell(t, cabinetCannotSettle)
	voided, refused := newOrder("voided", "ann", "d0005", 2), newOrder("refused", "bob", "d0005", 4)
	refused.Cabinet = "c2"

	// The cabinet performs both calls, and the replies wait in a shim that is frozen.
	must(t, c.Pause("standin-cabinet"))
	c.caller.put("a1", voided, "Prefer", "wait=0")
	c.caller.put("a1", refused, "Prefer", "wait=0")
	c.placeUntilState("a1", voided, client.InDoubt)
	c.placeUntilState("a1", refused, client.InDoubt)
	must(t, c.Pause("shim-cabinet"))
	must(t, c.Resume("standin-cabinet"))
	c.mustRun("resolve", "--call", c.cabinetCall(refused), "--performed", "--out-of-stock", "--why", "the bin looked empty")
	c.mustRun("resolve", "--call", c.cabinetCall(voided), "--never-performed", "--why", "the bin looked full")
	before := c.caller.place("a1", refused)
	must(t, c.Resume("shim-cabinet"))

	c.awaitIncidents("refused different_reply", "voided voided_but_performed")
	if after := c.caller.place("a1", refused); !bytes.Equal(after.body, before.body) {
		t.Errorf("a final record changed from %v to %v", before, after)
	}
	if more := c.caller.place("a1", newOrder("more", "bob", "d0005", 1)); more.record().Reason != "dose_limit" {
		t.Errorf("a dose beyond the limit got %v", more)
	}
	// Whether or not the proof came before the second attempt, the chart has every release.
	c.caller.place("a1", voided)
	log, err := os.ReadFile(c.cabinetLog())
	must(t, err)
	c.wantDoses("ann", bytes.Count(log, []byte(":voided:")))
	c.awaitProbe("a3", "/metrics", 200, `unidose_incidents_open{cell="a",node="a3",zone="z2"} 2`)

	c.mustRun("incidents", "--close", c.cabinetCall(refused), "--why", "told the ward")
	c.mustRun("reconcile", "--system", "cabinet", "--log", c.cabinetLog())
	c.awaitIncidents("voided voided_but_performed")
	c.wantDoses("bob", 1)
	must(t, c.Crashed())
}

func TestReconcileFindsWhatNoReplyWillShow(t *testing.T) {
	c := startCell(t, loseCabinetReplies)
	order := newOrder("voided", "ann", "d0005", 2)
	c.placeUntilState("a1", order, client.InDoubt)
	c.mustRun("resolve", "--call", c.cabinetCall(order), "--never-performed", "--why", "the bin looked full")
	eventually(t, func() error {
		c.mustRun("reconcile", "--system", "cabinet", "--log", c.cabinetLog())
		if got := c.caller.put("a1", order, "Prefer", "wait=1"); got.status != http.StatusOK {
			return fmt.Errorf("not acknowledged: %v", got)
		}
		return nil
	})
	c.awaitIncidents("voided voided_but_performed")
	log, err := os.ReadFile(c.cabinetLog())
	must(t, err)
	releases := bytes.Count(log, []byte("\n"))
	c.wantDoses("ann", releases)

	first, _, _ := bytes.Cut(log, []byte("\n"))
	log = append(log, bytes.Replace(first, []byte(`"ref":"`), []byte(`"ref":"again`), 1)...)
	c.mustRun("reconcile", "--system", "cabinet", "--log", c.tempFile(log))
	c.awaitIncidents("voided performed_twice", "voided voided_but_performed")
	c.wantDoses("ann", releases+1)
	must(t, c.Crashed())
}

func TestVoidAbsentRefusesALogThatWasCutShortAndTakesAWholeOneUnderTraffic(t *testing.T) {
	c := startCell(t, cabinetCannotSettle)
	traffic := c.play()
	stale, err := os.ReadFile(c.cabinetLog())
	must(t, err)
	traffic.awaitAcknowledged()

	// The call sits unread in a socket, and dies with the cabinet.
	held := newOrder("held", "ann", "d0005", 1)
	must(t, c.Pause("standin-cabinet"))
	c.placeUntilState("a1", held, client.InDoubt)
	for round := 0; ; round++ {
		listed := c.mustRun("doubts", "--system", "cabinet", "--json")
		if !strings.Contains(listed, `"call"`) {
			break
		}
		reconcile := func(log []byte) (string, error) {
			return c.outputOf("reconcile", "--system", "cabinet", "--log", c.tempFile(log), "--void-absent", c.tempFile([]byte(listed)))
		}
		must(t, c.Stop("shim-cabinet")) // Or each restart would leave new calls in doubt.
		c.kill("standin-cabinet")
		c.restart("standin-cabinet", "shim-cabinet")
		whole, err := os.ReadFile(c.cabinetLog())
		must(t, err)
		if round == 0 {
			elsewhere := newOrder("after-the-reading", "bob", "d0006", 1)
			c.caller.place("a1", elsewhere)
			for name, log := range map[string][]byte{"stale": stale, "empty": nil, "without its start": whole[bytes.IndexByte(whole, '\n')+1:]} {
				if output, err := reconcile(log); err == nil || !strings.Contains(output, "not whole") {
					t.Fatalf("a log that is %s got %q", name, output)
				}
			}
		}
		if output, err := reconcile(whole); err != nil {
			t.Fatalf("the whole log got %q", output)
		}
	}
	c.caller.place("a1", held)
	traffic.finish()
	c.audit()
	c.awaitIncidents()
}

func TestADoubtIsListedAndReconciledWhileAnotherCellIsDown(t *testing.T) {
	c := startCell(t, loseCabinetReplies)
	b := c.grow()
	for _, node := range b.Nodes() {
		must(t, b.Kill(node.Name))
	}
	order := newOrder("o", "ann", "d0007", 1)
	c.placeUntilState("a1", order, client.InDoubt)
	call := c.cabinetCall(order)
	eventually(t, func() error {
		if output, err := c.outputOf("doubts", "--patience", "2s"); err == nil || !strings.Contains(output, call) || !strings.Contains(output, "cell b is left out") {
			return fmt.Errorf("doubts gave %q (%v)", output, err)
		}
		return nil
	})
	eventually(t, func() error {
		output, err := c.outputOf("reconcile", "--system", "cabinet", "--log", c.cabinetLog(), "--patience", "2s")
		if got := c.caller.put("a1", order, "Prefer", "wait=1"); err == nil || got.status != http.StatusOK {
			return fmt.Errorf("reconcile gave %q (%v), and the order %v", output, err, got)
		}
		return nil
	})
}
