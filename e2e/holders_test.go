package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/node/store"
	"larchfield.example/unidose/internal/setup/config"
)

// empty kills the nodes, and loses their disks.
func (c *cell) empty(names ...string) {
	c.t.Helper()
	c.kill(names...)
	for _, name := range names {
		must(c.t, os.RemoveAll(c.member(name).Data))
	}
}

func (c *cell) wantHolder(name, machine string, among int) {
	c.t.Helper()
	if holders := c.awaitHolders(among); holders[name] != machine {
		c.t.Fatalf("the holders are %v, and %s should have %s", holders, machine, name)
	}
}

func TestTwoSparesAreBelievedAndTheMachinesThatTheyReplacedDoNotDeposeThem(t *testing.T) {
	c := startSparedCell(t, 2, func(d *config.Deployment) { d.Cells[0].Spares[0].Zone, d.Cells[0].Spares[1].Zone = "z1", "z2" })
	c.kill("a5") // The zones let neither spare take this name.
	c.empty("a1")
	c.awaitHolders(4)
	c.empty("a3")
	c.awaitHolders(4)
	before := newOrder("before", "ann", "d0005", 1)
	c.caller.place("a4", before)

	c.empty("a2", "a4")
	c.restart("a5")
	c.awaitHolders(3)
	c.kill("a5")
	c.restart("a1", "a2", "a3", "a4", "a5")
	c.wantHolder("a1", "a-spare1", 5)
	c.awaitSpares("a1", "a3")
	wantAnswer(t, c.caller.put("a5", before), http.StatusOK, "dispensed")
	c.wantEachPerformedOnce()
}

func TestAMachineOfTheLostTimeMovesNoNameAndKeepsItsDisk(t *testing.T) {
	c := startSparedCell(t, 1)
	c.caller.place("a1", newOrder("kept", "ann", "d0005", 1))
	c.kill("a-spare1")
	c.kill(replicas...)
	old := c.copyDisks(replicas...)
	c.restart("a2", "a3", "a4", "a5", "a-spare1")
	c.wantHolder("a1", "a-spare1", 5)
	c.caller.place("a-spare1", newOrder("lost", "bob", "d0005", 1))

	c.kill("a-spare1", "a2", "a3", "a4", "a5")
	must(t, os.RemoveAll(c.deployment.MarkerDir))
	c.putBackDisks(old, replicas[:4]...)
	c.restart(replicas[:4]...)
	c.vouch(replicas[:4]...)
	c.awaitStatus("is fenced")
	if output, err := c.unfence(); err != nil {
		t.Fatal(output)
	}
	c.caller.place("a1", newOrder("after", "cy", "d0005", 1))

	// Both remember the handover. The replica may fence the cell again before it stops.
	c.restart("a5", "a-spare1")
	eventually(t, func() error {
		if status := c.running()["a1"]; status.Role == "spare" {
			t.Fatalf("a1 has given up its name: %+v", status)
		}
		_, err := os.Stat(filepath.Join(c.member("a5").Data, "DIVERGED"))
		return err
	})
	c.awaitLogged("a5", "it remembers a history that three peers have forgotten")
	must(t, os.Remove(c.LogFile("a5"))) // It is right to have stopped as diverged.
	c.awaitStatus("The machine a-spare1, in zone spare1, is a spare, and keeps its disk of a1")
	c.wantEachPerformedOnce()
}

func TestASpareKeepsADivergedDiskAndOneThatWasSetAside(t *testing.T) {
	c := startSparedCell(t, 2)
	c.caller.place("a1", newOrder("before", "ann", "d0005", 1))
	c.kill("a1", "a3")
	kept := []string{filepath.Join(c.member("a1").Data, "DIVERGED"), filepath.Join(c.member("a3").Data, "damaged", "DAMAGED")}
	for _, path := range kept {
		must(t, os.MkdirAll(filepath.Dir(path), 0o700))
		must(t, os.WriteFile(path, []byte("as found earlier"), 0o600))
	}
	c.awaitHolders(5)
	c.restart("a1", "a3")
	eventually(t, func() error {
		if running := c.running(); running["a1"].Keeps != "a1" || running["a3"].Role != "spare" || running["a3"].Keeps != "" {
			return fmt.Errorf("they are %+v", running)
		}
		return nil
	})
	c.awaitStatus("a3, in zone z2, is a spare, and has a disk in a folder named damaged")
	for _, path := range append(kept, filepath.Join(c.member("a1").Data, "log")) {
		_, err := os.Stat(path)
		must(t, err)
	}
}

func TestSwappedNamesAreFollowedOnceTheLastSpareIsRemoved(t *testing.T) {
	c := startSparedCell(t, 1)
	for _, failing := range []string{"a1", "a3"} {
		c.kill(failing)
		c.awaitHolders(5)
		c.restart(failing)
		c.awaitSpares(failing)
	}
	c.kill("a-spare1")
	c.wantHolder("a1", "a3", 5)
	c.deployment.Cells[0].Spares = nil
	must(t, c.deployment.Save())
	for _, node := range c.deployment.Nodes("") {
		if node.Role == config.RoleShim {
			c.kill(node.Name)
			c.restart(node.Name)
		}
	}
	c.empty("a1")
	c.restart("a1")
	c.wantHolder("a3", "a1", 5)
	c.awaitStatus("The machine a1, in zone z1, holds the name a3")
	c.kill("a4", "a5")
	wantAnswer(t, c.caller.place("a2", newOrder("after", "ann", "d0005", 1)), http.StatusOK, "dispensed")
}

func TestASpareThatHasAnotherDeploymentsHoldersMovesNoName(t *testing.T) {
	c := startSparedCell(t, 2)
	c.kill("a-spare2")
	theirs := &wire.Holders{Version: 2, List: []*wire.Holder{{Machine: "a-spare1", CaughtUp: true}, {}, {}, {}, {}}}
	must(t, store.WriteHolders(c.member("a-spare2").Data, "another/a", theirs))
	c.restart("a-spare2")
	eventually(t, func() error {
		if ready := c.running()["a2"].Ready; len(ready) != 2 {
			return fmt.Errorf("%v are ready", ready)
		}
		return nil
	})
	c.awaitSpares("a-spare1", "a-spare2")
	c.wantHolder("a1", "a1", 5)
}

func TestARestoredCellNeedsNoSpareAndASparesNewerDiskCanBePutBack(t *testing.T) {
	c := startSparedCell(t, 3)
	place := "file://" + t.TempDir()
	c.empty("a1")
	holder := c.awaitHolders(5)["a1"]
	c.unidose("backup", c.deployment.Dir, "--to", place)
	newer := newOrder("newer", "ann", "d0005", 1)
	c.caller.place(holder, newer)
	// One disk may lack the last entry that a shim saw, and then the cell is rightly fenced. A read brings this one past those.
	shims := []string{"shim-formulary", "shim-cabinet", "shim-billing", "shim-register"}
	c.kill(shims...)
	wantAnswer(t, c.caller.get(holder, newer), http.StatusOK, "dispensed")
	c.kill("a-spare1", "a-spare2", "a-spare3", "a2", "a3", "a4", "a5")
	c.restart(shims...)
	aside := c.copyDisks(holder)
	for _, machine := range c.deployment.Cells[0].Machines() {
		must(t, os.RemoveAll(machine.Data))
	}
	c.unidose("restore", c.deployment.Dir, "--from", place)
	c.restart(replicas...)
	eventually(t, func() error {
		if running := c.running(); !slices.ContainsFunc(replicas, func(name string) bool { return running[name].Role == "leader" }) {
			return fmt.Errorf("the restored cell has no leader: %+v", running)
		}
		return nil
	})
	c.putBackDisks(aside, holder)
	c.restart(holder)
	c.awaitStatus("is a spare, and keeps its disk of a1")

	c.kill(holder)
	c.empty(replicas...)
	must(t, os.Remove(filepath.Join(c.member(holder).Data, "holders")))
	c.restart(append([]string{"a-spare1", "a-spare2", "a-spare3"}, replicas...)...)
	c.wantHolder("a1", holder, 5)
	wantAnswer(t, c.caller.get("a2", newer), http.StatusOK, "dispensed")
}
