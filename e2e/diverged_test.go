package e2e

import (
	"bytes"
	"net/http"
	"os"
	"sync"
	"testing"

	"larchfield.example/unidose/once/mllp"
)

// buildMistaken makes a binary whose rules reject one patient's orders at a5 only, and never return for another's.
var buildMistaken = sync.OnceValues(func() (string, error) {
	const limit = "dailyTotal > drug.MaxDaily"
	const added = `package pharmacy

import ("log"; "os"; "slices"; "time")

func mistaken(patient string) bool {
	if patient == "hangs" {
		log.Print("the rules hang")
		time.Sleep(time.Hour)
	}
	return patient == "disputed" && slices.Contains(os.Args, "a5")
}`
	return buildEdited("mistaken", added, map[string]string{limit: "(mistaken(o.patient) || " + limit + ")"})
})

func startMistakenCell(t *testing.T) *cell {
	c := startCell(t)
	mistaken, err := buildMistaken()
	must(t, err)
	c.stopReplicas()
	c.install(mistaken)
	c.restart(replicas...)
	c.awaitServing()
	return c
}

func TestAReplicaThatDecidesOtherwiseTellsNoClient(t *testing.T) {
	c := startMistakenCell(t)
	if got := c.caller.place("a5", newOrder("o1", "p1", "d0003", 1)); got.record().State != "dispensed" {
		t.Fatalf("before it differs, a5 answers %v", got)
	}

	// It is found out at its next checkpoint, so all the doors are tried at once.
	disputed, token, hl7 := newOrder("o2", "disputed", "d0003", 1), c.caller.token, c.dialHL7("a5")
	message := hl7Order(token, disputed)
	var asking sync.WaitGroup
	wantNothing := func(door string, ask func() answer) {
		asking.Go(func() {
			if got := ask(); got.status != 0 && got.status != http.StatusServiceUnavailable {
				t.Errorf("%s: a5 answered %v", door, got)
			}
		})
	}
	wantNothing("JSON's order", func() answer { return c.caller.put("a5", disputed) })
	wantNothing("FHIR's order", func() answer {
		return c.caller.send("a5", http.MethodPost, fhirBase+"MedicationRequest", medicationRequestOf(disputed))
	})
	asking.Go(func() {
		_, _ = hl7.conn.Write(mllp.Append(nil, []byte(message))) // If it fails, so does the read.
		if ack, err := hl7.acks.Next(); err == nil && !bytes.Contains(ack, []byte("MSA|AR")) {
			t.Errorf("HL7: a5 answered %q", ack)
		}
	})
	if got := c.caller.place("a1", disputed); got.record().State != "dispensed" {
		t.Fatalf("a1 answered %v", got)
	}
	wantNothing("JSON's record", func() answer { return c.caller.get("a5", disputed) })
	for _, path := range []string{
		"/v1/hospitals/h900/orders", "/v1/hospitals/h900/patients/disputed/doses", "/v1/export",
		fhirBase + "MedicationRequest/o2", fhirBase + "MedicationDispense/o2", fhirBase + "MedicationDispense?patient=disputed",
	} {
		wantNothing(path, func() answer { return c.caller.send("a5", http.MethodGet, path, nil) })
	}
	// It would say that no dose was released.
	wantNothing("a cancellation", func() answer { return c.caller.cancelOnce("a5", disputed) })
	asking.Wait()

	c.awaitLogged("a5", "has diverged")
	_ = c.Kill("a5") // It may have stopped by itself.
	must(t, os.Remove(c.LogFile("a5")))
	must(t, os.RemoveAll(c.member("a5").Data))
	usual, _ := build()
	must(t, c.Install("a5", usual))
	c.restart("a5")
	c.awaitServing()
	c.auditAllAcknowledged()
}

func TestAMendedBuildTakesOverFromRulesThatHangThoughTwoDisksAreLost(t *testing.T) {
	c := startMistakenCell(t)
	finished, hung := newOrder("o1", "p1", "d0003", 1), newOrder("o2", "hangs", "d0003", 1)
	c.caller.place("a1", finished)
	c.caller.put("a1", hung, "Prefer", "wait=0")
	for _, name := range replicas {
		c.awaitLogged(name, "the rules hang")
	}

	c.kill(replicas...)
	for _, name := range replicas[:2] {
		must(t, os.RemoveAll(c.member(name).Data))
	}
	mended, _ := build()
	c.install(mended)
	c.restart(replicas...)
	c.awaitServing()
	for _, name := range replicas {
		if got := c.caller.place(name, hung); got.record().State != "dispensed" {
			t.Errorf("%s answered %v", name, got)
		}
	}
	c.auditAllAcknowledged()
}
