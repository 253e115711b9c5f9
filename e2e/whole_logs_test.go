package e2e

import (
	"net/http"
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

// loseSiteAndRestore destroys every replica and shim, and returns as soon as the restored cell says that it is fenced.
func (c *cell) loseSiteAndRestore(place string) {
	c.kill(c.named(false)...)
	for _, name := range c.named(false) {
		must(c.t, os.RemoveAll(filepath.Join(c.deployment.Dir, "data", name)))
	}
	c.says(c.deployment.Dir, true, "", "restore", "--from", place)
	c.restart(c.named(false)...)
	c.awaitStatus("Cell a is fenced")
}

func TestWithNoShimLeftUnfenceTakesWholeCopiesAndNeitherEarlyNorFailedOnes(t *testing.T) {
	c := startCell(t, eastAndWest, func(d *config.Deployment) { d.Systems[len(d.Systems)-1].Settle = true })
	unfence := func(succeeds bool, phrase, logs string) {
		t.Helper()
		c.says(c.deployment.Dir, succeeds, phrase, "unfence", "a", "--why", "lost", "--logs", logs, lostLongAgo, "--despite=lost-at")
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
	place := "file://" + t.TempDir()
	c.says(c.deployment.Dir, true, "", "backup", "--to", place)
	early := c.copyLogs()
	c.caller.place("a1", free)
	c.loseSiteAndRestore(place)

	failed, whole := c.copyLogs(), c.copyLogs()
	must(t, os.Truncate(filepath.Join(failed, config.LogName("cabinet")), 0))
	unfence(false, "formulary:unmarked", early)
	unfence(false, "cabinet:unmarked", failed)
	swapped := c.copyLogs()
	must(t, os.Rename(filepath.Join(swapped, config.LogName("cabinet/east")), filepath.Join(swapped, config.LogName("cabinet/west"))))
	must(t, os.Rename(filepath.Join(early, config.LogName("cabinet/east")), filepath.Join(swapped, config.LogName("cabinet/east"))))
	unfence(false, "cabinet/west:unmarked", swapped)
	unfence(false, "add --despite cabinet/east:unproven", whole)
	c.says(c.deployment.Dir, true, "no longer fenced", "unfence", "a", "--why", "lost", "--logs", whole, lostLongAgo, "--despite=lost-at", "--despite=cabinet/east:unproven")
	if resent := c.caller.place("a2", free).record(); resent.State != "dispensed" {
		t.Errorf("a resend got %+v", resent)
	}
}

func TestNoDoseLeavesTwiceThoughTheLogsAreStaleAndNothingCanShowIt(t *testing.T) {
	const ahead = 20 * time.Second
	c := startCell(t, func(d *config.Deployment) {
		d.Tasks.Ahead.Duration = ahead
		for i := range d.Systems {
			d.Systems[i].Settle = false
		}
	})
	c.caller.place("a1", newOrder("kept", "ann", "d0003", 1))
	place := "file://" + t.TempDir()
	c.says(c.deployment.Dir, true, "", "backup", "--to", place)
	stale, fast := c.copyLogs(), newOrder("fast", "bob", "d0003", 1)
	fast.OrderedAt = time.Now().Add(ahead - time.Second).Format(time.RFC3339)
	if record := c.caller.place("a1", fast).record(); record.State != "dispensed" {
		t.Fatalf("the order ended as %+v", record)
	}
	c.loseSiteAndRestore(place)
	c.says(c.deployment.Dir, false, "is too early", "unfence", "a", "--why", "lost", "--logs", stale, lostLongAgo)
	c.says(c.deployment.Dir, false, "--despite cabinet:unproven", "unfence", "a", "--why", "lost", "--logs", stale)
	c.says(c.deployment.Dir, true, "waiting", "unfence", "a", "--why", "lost", "--logs", stale, "--despite=cabinet:unproven", "--despite=billing:unproven", "--despite=register:unproven")
	c.awaitServing()
	if resent := c.caller.place("a1", fast); resent.status != http.StatusUnprocessableEntity {
		t.Errorf("the resend got %+v", resent)
	}
	if record := c.caller.place("a1", newOrder("new", "cy", "d0003", 1)).record(); record.State != "dispensed" {
		t.Errorf("a new order ended as %+v", record)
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
