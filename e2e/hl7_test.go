package e2e

import (
	"os/exec"
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/once"
)

func TestAnHL7SenderIsNotKeptWaitingForBillingThatHangs(t *testing.T) {
	c := startCell(t, func(d *config.Deployment) { d.Timing.Call.Duration = time.Second })
	sender, token := c.dialHL7("a1"), c.issue(c.deployment.Dir, "cpoe", "ordering")
	sender.want("MSA|AA", token, newOrder("o0", "p0", "d0001", 1))
	must(t, c.Pause("standin-billing"))
	message, began := hl7Order(token, newOrder("o1", "p1", "d0001", 1)), time.Now()
	if sender.wantFor("its dose has been released", message); time.Since(began) >= once.DefaultWait {
		t.Errorf("its ACK took %v", time.Since(began))
	}
	must(t, c.Resume("standin-billing"))
	sender.wantFor("MSA|AA", message)
}

func TestAMisnamedFacilitysRefusalsAreCountedUnderItsTokensHospital(t *testing.T) {
	c := startCell(t)
	own, err := exec.Command(c.binary(), "token", "issue", c.deployment.Dir, "ehr", "--hospital", "h900", "--role", "ordering", "--patience", patience.String()).Output()
	must(t, err)
	order := newOrder("o1", "p1^^^STMARY^MR", "d0001", 1)
	order.Hospital = "ST MARYS"
	for hospital, token := range map[string]string{"h900": strings.TrimSpace(string(own)), "?": c.issue(c.deployment.Dir, "engine", "ordering")} {
		c.dialHL7("a1").want("MSH-4 is the facility of an hl7_site", token, order)
		c.awaitProbe("a1", "/metrics", 200, `unidose_refusals_total{cell="a",door="hl7",hospital="`+hospital+`"`)
	}
	if listed := c.mustRun("refusals", "--hospital", "h900"); !strings.Contains(listed, "o1") {
		t.Errorf("the hospital's list is %q", listed)
	}
}

func TestAnOrderInEnhancedModeIsAnsweredTwiceThoughItIsAskedOfTheCellOnce(t *testing.T) {
	c := startCell(t)
	sender, token := c.dialHL7("a1"), c.issue(c.deployment.Dir, "cpoe", "ordering")
	c.dialHL7("a2").want("MSA|AA", token, newOrder("o0", "p0", "d0001", 1))
	must(t, c.Pause("standin-cabinet"))
	enhanced := strings.Replace(hl7Order(token, newOrder("o1", "p1", "d0001", 1)), "|2.5.1", "|2.5.1|||AL|AL", 1)
	sender.wantFor("MSA|CA", enhanced)
	resender := c.dialHL7("a3")
	resender.wantFor("MSA|CA", enhanced)
	time.Sleep(3 * time.Second) // That outlasts a request with no wait.
	must(t, c.Resume("standin-cabinet"))
	for _, s := range []hl7Sender{sender, resender} {
		if ack, err := s.acks.Next(); err != nil || !strings.Contains(string(ack), "MSA|AA") {
			t.Errorf("the second ACK is %q, %v", ack, err)
		}
	}
	c.awaitProbe("a1", "/metrics", 200, `outcome="dispensed",zone="z1"} 1`)
	c.awaitProbe("a1", "/metrics", 200, `outcome="unfinished",zone="z1"} 0`)
}
