package e2e

import (
	"net/http"
	"os"
	"sync"
	"testing"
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

	disputed := newOrder("o2", "disputed", "d0003", 1)
	wantNothing := func(got answer) {
		t.Helper()
		if got.status != 0 && got.status != http.StatusServiceUnavailable {
			t.Errorf("a5 answered %v", got)
		}
	}
	var asking sync.WaitGroup
	asking.Go(func() { wantNothing(c.caller.put("a5", disputed)) })
	if got := c.caller.place("a1", disputed); got.record().State != "dispensed" {
		t.Fatalf("a1 answered %v", got)
	}
	asking.Go(func() { wantNothing(c.caller.get("a5", disputed)) })
	asking.Go(func() {
		wantNothing(c.caller.send("a5", http.MethodGet, "/v1/hospitals/"+disputed.Hospital+"/orders", nil))
	})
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
