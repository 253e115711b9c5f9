package e2e

import (
	"bytes"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/client"
	"larchfield.example/unidose/internal/setup/config"
)

// This run breaks a promise on purpose, so it has no audit.
func TestNobodyIsMisledAboutAnOrderThatFailedOnAWrongWord(t *testing.T) {
	c := startCell(t, loseCabinetReplies, func(d *config.Deployment) { d.Tasks.Deadline.Duration = 8 * time.Second })
	order := newOrder("late", "ann", "d0005", 2)
	orderedAt := time.Now().UTC() // HL7 gives whole seconds.
	order.OrderedAt = orderedAt.Format(time.RFC3339)
	c.placeUntilState("a1", order, client.InDoubt)
	call := c.cabinetCall(order)
	want := func(succeeds bool, mention, command string, args ...string) {
		t.Helper()
		if output, err := c.outputOf(command, args...); (err == nil) != succeeds || !strings.Contains(output, mention) {
			t.Errorf("%s %v: want %q, got %q (%v)", command, args, mention, output, err)
		}
	}

	const fails = "nothing is sent: the order fails, and must be placed anew"
	void := []string{"--call", call, "--never-performed", "--why", "the bin looked full"}
	eventually(t, func() error {
		if output := c.mustRun("resolve", append(void, "--dry-run")...); !strings.Contains(output, fails) {
			return fmt.Errorf("the dry run says %q", output)
		}
		return nil
	})
	want(true, fails, "doubts")
	want(true, fails, "resolve", void...)
	want(true, "your note was not kept", "resolve", "--call", call, "--never-performed", "--why", "so I thought too")

	// No client has been told of the failure. Each replica counts it once, and so does one that applies it again.
	c.kill("a5")
	c.restart("a5")
	c.awaitProbe("a2", "/metrics", 200, `unidose_orders_ended_total{cell="a",node="a2",outcome="failed",zone="z1"} 1`+"\n")
	c.awaitProbe("a5", "/metrics", 200, `unidose_orders_ended_total{cell="a",node="a5",outcome="failed",zone="z3"} 1`+"\n")
	if metrics := c.probe("a5", "/metrics"); bytes.Contains(metrics.body, []byte(`failure_timestamp_seconds{cell="a",node="a5",zone="z3"} 0`)) {
		t.Error("the failure has no time")
	}

	get := func(path string) answer {
		return insist(func() answer { return c.caller.send("a1", http.MethodGet, "/v1/hospitals/h900/orders/late"+path, nil) })
	}
	before := get("")
	c.mustRun("reconcile", "--system", "cabinet", "--log", c.cabinetLog())
	if output, _ := c.outputOf("status"); !strings.Contains(output, "Open incidents in cell a: 1") { // It may exit 1 for the recent failure.
		t.Errorf("status says %q", output)
	}
	want(true, "", "incidents", "--close", call, "--why", "told the ward")
	want(true, "", "incidents", "--close", call, "--why", "told the ward")
	want(false, `with the note "told the ward"`, "incidents", "--close", call, "--why", "told the doctor")

	if after := get(""); !bytes.Equal(after.body, before.body) || before.header.Get("Unidose-Incidents") != "" || after.header.Get("Unidose-Incidents") != "1" {
		t.Errorf("only a header should change from %v %v to %v %v", before, before.header, after, after.header)
	}
	if listed := get("/incidents"); !bytes.Contains(listed.body, []byte(`"extra_dose":true`)) || !bytes.Contains(listed.body, []byte("told the ward")) {
		t.Errorf("its incidents are %v", listed)
	}
	if resent := c.caller.place("a1", order); resent.status != http.StatusFailedDependency || !bytes.Contains(resent.body, []byte("it has an incident")) {
		t.Errorf("its resend got %v", resent)
	}
	want(false, "it has an incident", "order", "--hospital", order.Hospital, "--order-id", order.OrderID, "--patient", order.Patient,
		"--cabinet", order.Cabinet, "--drug", order.Drug, "--quantity", "2", "--ordered-at", order.OrderedAt)
	c.dialHL7("a1").want("a dose may have been released", c.caller.token, order)
	must(t, c.Crashed())
}
