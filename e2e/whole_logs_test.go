package e2e

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"larchfield.example/unidose/internal/ops/operator"
	"larchfield.example/unidose/internal/setup/config"
)

// copyLogs returns a folder with a copy of each action log.
func (c *cell) copyLogs() string {
	folder := c.t.TempDir()
	for _, system := range c.deployment.Systems {
		log, err := os.ReadFile(system.ActionLog())
		must(c.t, err)
		must(c.t, os.WriteFile(filepath.Join(folder, config.LogName(system.Label())), log, 0o600))
	}
	return folder
}

func TestWithNoShimLeftUnfenceTakesWholeCopiesAndNeitherEarlyNorFailedOnes(t *testing.T) {
	c := startCell(t, eastAndWest, func(d *config.Deployment) { d.Systems[len(d.Systems)-1].Settle = true })
	unfence := func(succeeds bool, phrase, logs string) {
		t.Helper()
		c.says(c.deployment.Dir, succeeds, phrase, "unfence", "a", "--why", "lost", "--logs", logs)
	}
	for _, hospital := range []string{"h900", "h901"} {
		rejected := newOrder("rejected", "ann", "d0007", 1000)
		rejected.Hospital = hospital
		if record := c.caller.place("a1", rejected).record(); record.Reason != "dose_limit" {
			t.Fatalf("the order ended as %+v", record)
		}
	}
	free := newOrder("free", "bob", "d0007", 1)
	free.Hospital = "h001"
	time.Sleep(time.Second / 2) // A file that is as old as its last line passes for the system's own.
	place := "file://" + t.TempDir()
	c.says(c.deployment.Dir, true, "", "backup", "--to", place)
	early := c.copyLogs()
	c.caller.place("a1", free)
	c.kill(c.named(false)...)
	for _, name := range c.named(false) {
		must(t, os.RemoveAll(filepath.Join(c.deployment.Dir, "data", name)))
	}
	c.says(c.deployment.Dir, true, "", "restore", "--from", place)
	c.restart(c.named(false)...)
	c.awaitStatus("Cell a is fenced")

	failed, whole := c.copyLogs(), c.copyLogs()
	must(t, os.Truncate(filepath.Join(failed, config.LogName("cabinet")), 0))
	unfence(false, "formulary:early", early)
	unfence(false, "cabinet:empty", failed)
	unfence(true, "no longer fenced", whole)
	if resent := c.caller.place("a2", free).record(); resent.State != "dispensed" {
		t.Errorf("a resend got %+v", resent)
	}
}

func TestAShimThatOnlyAnotherCellHearsIsNoWitness(t *testing.T) {
	c := startCell(t)
	c.grow()
	d, err := config.Load(c.deployment.App, c.deployment.Dir)
	must(t, err)
	client, err := operator.Connect(d, c.caller.token, 1)
	must(t, err)
	defer client.Close()
	must(t, operator.AwaitWitnesses(c.context(), d, client, patience, "b", nil))
	c.kill(replicas...)
	if err := operator.AwaitWitnesses(c.context(), d, client, 0, "a", nil); err == nil {
		t.Error("cell b spoke for the shims of cell a")
	}
}
