package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"larchfield.example/unidose/internal/lab/load"
	"larchfield.example/unidose/internal/ops/cluster"
	"larchfield.example/unidose/internal/setup/config"
)

// readdress runs the command, and hands out the bundles.
func (c *cell) readdress(moves ...string) {
	c.t.Helper()
	c.mustRun("readdress", moves...)
	c.deliver(c.hosted()...)
	latest, err := config.Load(c.deployment.App, c.deployment.Dir)
	must(c.t, err)
	copy(c.deployment.Cells[0].Replicas, latest.Cells[0].Replicas)
}

// replaceMachine leaves a replica's disk, marker, keys and configuration on an old machine, which it returns.
// The new machine has only a copy of the disk.
func (c *cell) replaceMachine(name string) *cluster.Cluster {
	c.t.Helper()
	c.kill(name)
	folder := c.folderOf(name) + "-old"
	must(c.t, os.Rename(c.folderOf(name), folder))
	must(c.t, os.CopyFS(filepath.Join(c.folderOf(name), "data"), os.DirFS(filepath.Join(folder, "data"))))
	d, err := config.Load(c.deployment.App, folder)
	must(c.t, err)
	old := cluster.New(d, cluster.Options{Binary: c.binary(), Only: func(n config.Node) bool { return n.Name == name }})
	c.t.Cleanup(func() { must(c.t, old.Close()) })
	return old
}

func (c *cell) awaitLogged(name, phrase string) {
	c.t.Helper()
	eventually(c.t, func() error {
		if !strings.Contains(c.log(name), phrase) {
			return fmt.Errorf("%s has not logged %q", name, phrase)
		}
		return nil
	})
}

// In the end only the two new machines and a4 are left. So every commit and every call needs both of them.
func TestTwoMachinesRejoinAtNewAddressesThoughTheOldOnesReturn(t *testing.T) {
	c := startCell(t, onHosts, func(d *config.Deployment) { d.KeepLogBytes = 16 << 10 })
	traffic := c.play()
	earlier, err := load.Connect(c.deployment, 1)
	must(t, err)
	defer earlier.Close()
	pid := c.PID("a4")

	old := []*cluster.Cluster{c.replaceMachine("a2"), c.replaceMachine("a3")}
	must(t, os.RemoveAll(filepath.Join(c.folderOf("a3"), "data")))
	traffic.awaitAcknowledged()
	c.readdress("a2=127.0.0.2", "a3=127.0.0.3")
	c.restart("a2", "a3")
	for _, name := range []string{"a2", "a3"} {
		eventually(t, func() error { return c.caller.serving(name) })
	}
	for _, machine := range old {
		must(t, machine.StartAll())
		c.awaitLogged("a4", "whose key is older: stop it name="+machine.Nodes()[0].Name)
	}
	for _, name := range []string{"a2", "a3"} {
		eventually(t, func() error {
			return earlier.DoAt(t.Context(), c.member(name).URL(), http.MethodGet, "/readyz", nil, nil)
		})
	}

	c.kill("a1", "a5")
	traffic.awaitAcknowledged()
	c.mustRun("revoke", "a2", "a3", "--why", "a new address")
	traffic.finish()
	c.auditAllAcknowledged()
	if c.PID("a4") != pid {
		t.Error("a4 was restarted")
	}
	for _, machine := range old {
		log, err := os.ReadFile(machine.LogFile(machine.Nodes()[0].Name))
		if must(t, err); slices.Contains(strings.Fields(string(log)), "serving=true") {
			t.Errorf("an old machine has served:\n%s", log)
		}
	}
}
