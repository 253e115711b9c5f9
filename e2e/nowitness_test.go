package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// These are the runbook's steps for a restore with no witness.
func TestOldDisksAreFencedByShimsThatHaveOnlySeenABlankCell(t *testing.T) {
	c := startCell(t)
	c.caller.place("a1", newOrder("kept", "ann", "d0003", 1))
	backups := t.TempDir()
	c.kill(replicas...)
	for _, name := range replicas {
		must(t, os.CopyFS(filepath.Join(backups, name), os.DirFS(c.member(name).Data)))
	}
	c.restart(replicas...)
	c.awaitServing()
	lost := newOrder("lost", "bob", "d0003", 1)
	c.caller.place("a1", lost)

	var emptied []string
	for _, node := range c.Nodes() {
		if !strings.HasPrefix(node.Name, "standin-") {
			c.kill(node.Name)
			must(t, os.RemoveAll(node.Data))
			emptied = append(emptied, node.Name)
		}
	}
	c.restart(emptied...)
	c.awaitServing()
	for _, system := range c.deployment.Systems {
		c.awaitProbe("shim-"+system.Name, "/readyz", http.StatusOK, "ok")
	}
	c.kill(replicas...)
	for _, name := range replicas {
		must(t, os.RemoveAll(c.member(name).Data))
		must(t, os.Rename(filepath.Join(backups, name), c.member(name).Data))
	}
	c.restart(replicas...)
	c.awaitStatus("Cell a is fenced")

	if output, err := c.unfence(); err != nil {
		t.Fatal(output)
	}
	if resent := c.caller.place("a2", lost).record(); resent.State != "dispensed" {
		t.Errorf("a resend got %+v", resent)
	}
	log, err := os.ReadFile(c.cabinetLog())
	if must(t, err); strings.Count(string(log), ":lost:") != 1 {
		t.Errorf("the cabinet's log is %s", log)
	}
}
