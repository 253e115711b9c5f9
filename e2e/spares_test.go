package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/internal/ops/cluster"
	"larchfield.example/unidose/internal/setup/config"
)

const replaceAfter = 3 * time.Second

func replacingSoon(d *config.Deployment) { d.Timing.ReplaceAfter.Duration = replaceAfter }

func startSparedCell(t *testing.T, spares int, edits ...func(*config.Deployment)) *cell {
	t.Helper()
	return startCellWithSpares(t, spares, append([]func(*config.Deployment){slackTiming, replacingSoon}, edits...)...)
}

type machineStatus struct {
	Name, Role string
	Serving    bool
	Keeps      string   `json:"keeps_disk_of"`
	Ready      []string `json:"spares_ready"`
}

// running returns the status of each machine of the first cell that runs and answers.
func (c *cell) running() map[string]machineStatus {
	statuses := map[string]machineStatus{}
	for _, machine := range c.deployment.Cells[0].Machines() {
		var status machineStatus
		if c.PID(machine.Name) != 0 && json.Unmarshal(c.caller.send(machine.Name, http.MethodGet, "/v1/status", nil).body, &status) == nil {
			statuses[machine.Name] = status
		}
	}
	return statuses
}

// awaitHolders waits until that many names are served, each by one machine, and returns those by name.
func (c *cell) awaitHolders(count int) (holders map[string]string) {
	c.t.Helper()
	eventually(c.t, func() error {
		holders = map[string]string{}
		statuses := c.running()
		for machine, status := range statuses {
			if status.Serving && holders[status.Name] != "" {
				c.t.Fatalf("two machines serve under one name: %+v", statuses)
			} else if status.Serving {
				holders[status.Name] = machine
			}
		}
		if len(holders) != count {
			return fmt.Errorf("want %d that serve: %+v", count, statuses)
		}
		return nil
	})
	return holders
}

// awaitSpares waits until just those machines are spares, and have no disk.
func (c *cell) awaitSpares(want ...string) {
	c.t.Helper()
	eventually(c.t, func() error {
		statuses := c.running()
		for _, machine := range c.deployment.Cells[0].Machines() {
			status := statuses[machine.Name]
			if isSpare := status.Role == "spare" && status.Keeps == ""; isSpare != slices.Contains(want, machine.Name) {
				return fmt.Errorf("%s is %+v", machine.Name, status)
			}
		}
		return nil
	})
	for _, machine := range want {
		files, _ := os.ReadDir(c.member(machine).Data) // A folder that is not there has no data either.
		for _, file := range files {
			if !strings.HasPrefix(file.Name(), "holders") {
				c.t.Errorf("the spare %s has %s", machine, file.Name())
			}
		}
	}
}

func TestSparesHealALostZoneAndThenMachinesOneByOne(t *testing.T) {
	c := startSparedCell(t, 5)
	// The client is told only of the five machines that are all going to be lost.
	spares := c.deployment.Cells[0].Spares
	c.deployment.Cells[0].Spares = nil
	traffic := c.play()
	c.deployment.Cells[0].Spares = spares
	c.awaitSpares("a-spare1", "a-spare2", "a-spare3", "a-spare4", "a-spare5")
	if got := c.caller.put("a-spare1", newOrder("early", "ann", "d0005", 1)); got.status != http.StatusServiceUnavailable {
		t.Errorf("a spare answered %v", got)
	}
	c.caller.place("a1", newOrder("early", "ann", "d0005", 1))
	var holders map[string]string
	for _, lost := range [][]string{{"a1", "a2"}, {"a3"}, {"a4"}, {"a5"}} {
		c.kill(lost...)
		holders = c.awaitHolders(5)
		traffic.awaitAcknowledged()
	}
	c.says(c.deployment.Dir, true, fmt.Sprintf("holds the name a5 at %s", c.member(holders["a5"]).URL()), "status")
	if placement := c.read(holders["a1"], "/v1/placement"); !strings.Contains(string(placement.body), c.member(holders["a2"]).URL()) {
		t.Errorf("clients are told of %v", placement)
	}

	// A power cut, and shims that remember nothing, need none of the five that the cell began on.
	survivors := slices.DeleteFunc(c.named(false), func(name string) bool { return c.PID(name) == 0 })
	c.kill(survivors...)
	must(t, os.RemoveAll(c.deployment.MarkerDir))
	c.restart(survivors...)
	c.awaitHolders(5)
	traffic.awaitAcknowledged()

	// With no spare left, it still bears the loss of two.
	c.kill(holders["a1"], holders["a4"])
	traffic.awaitAcknowledged()
	c.awaitStatus("a1 is silent, and no spare is ready")

	// Those that return have heard of none of this.
	c.restart("a2", "a3", "a5")
	holders = c.awaitHolders(5)
	c.awaitSpares(slices.DeleteFunc([]string{"a2", "a3", "a5"}, func(m string) bool { return m == holders["a1"] || m == holders["a4"] })...)
	traffic.finish()
	c.auditAllAcknowledged()
}

func TestAMachineThatReturnsBecomesASpareAndOneThatIsSlowStays(t *testing.T) {
	c := startSparedCell(t, 1, func(d *config.Deployment) { d.Timing.ReplaceAfter.Duration = 2 * replaceAfter })
	traffic := c.play()
	for range 5 {
		must(t, c.Pause("a2"))
		time.Sleep(replaceAfter / 2) // The fault is that it is heard only this often.
		must(t, c.Resume("a2"))
		c.awaitHolders(5)
	}
	c.awaitSpares("a-spare1")

	must(t, c.Pause("a2"))
	eventually(t, func() error { return c.caller.serving("a-spare1") })
	must(t, c.Resume("a2"))
	c.awaitSpares("a2")
	if status := c.running()["a2"]; status.Name != "former-a2" {
		t.Errorf("it shows as %+v", status)
	}

	// It can take another name, and lose its disk while it holds that one.
	c.kill("a5")
	c.awaitHolders(5)
	c.kill("a2")
	must(t, os.RemoveAll(c.member("a2").Data))
	c.restart("a2")
	if holders := c.awaitHolders(5); holders["a5"] != "a2" || holders["a2"] != "a-spare1" {
		t.Errorf("the holders are %v", holders)
	}

	// A vouch finds the machines that hold the names, whether they run or not.
	c.kill("a1", "a2", "a3", "a4", "a-spare1")
	must(t, os.RemoveAll(c.deployment.MarkerDir))
	c.restart("a1", "a2")
	c.vouch("a1", "a2", "a5")
	c.restart("a-spare1")
	c.awaitHolders(3)
	traffic.finish()
	c.auditAllAcknowledged()
}

func TestASpareIsAddedToARunningCellOnHostsOfTheirOwn(t *testing.T) {
	c := startSparedCell(t, 0, onHosts)
	traffic := c.play()
	port, release, err := cluster.ReservePorts(1)
	must(t, err)
	t.Cleanup(release)
	c.deployment.Cells[0].Spares = []config.Replica{{
		Name: "extra", Host: "extra", Zone: "z4", Data: t.TempDir(), API: fmt.Sprint("127.0.0.1:", port+1), Peer: fmt.Sprint("127.0.0.1:", port+2),
	}}
	must(t, c.deployment.Save())
	c.unidose("keys", c.deployment.Dir, "extra")
	c.deliver(c.hosted()...)
	added := cluster.New(c.deployment, cluster.Options{Binary: c.binary(), DirOf: c.folderOf, Only: func(node config.Node) bool { return node.Role == config.RoleSpare }})
	t.Cleanup(func() { must(t, added.Close()) })
	must(t, added.StartAll())

	c.kill("a1")
	eventually(t, func() error { return c.caller.serving("extra") })
	c.kill("a3", "a4")
	traffic.awaitAcknowledged()
	traffic.finish()
	c.auditAllAcknowledged()
}

func TestWithTwoZonesLeftACellHealsToFour(t *testing.T) {
	c := startSparedCell(t, 2, func(d *config.Deployment) { d.Cells[0].Spares[0].Zone, d.Cells[0].Spares[1].Zone = "z3", "z3" })
	traffic := c.play()
	c.kill("a1", "a2")
	c.awaitHolders(4)
	c.awaitStatus("heals only to 4 replicas: a2 is silent, and no zone may have a third replica")
	c.awaitProbe("a3", "/metrics", http.StatusOK, `replica_irreplaceable{cell="a",node="a3",replica="a2",zone="z2"} 1`)

	// By the time that another name has been handed over, a2's turn has long come.
	c.kill("a5")
	if holders := c.awaitHolders(4); holders["a2"] != "" {
		t.Errorf("the holders are %v", holders)
	}
	traffic.finish()
	c.auditAllAcknowledged()
}

func TestKeysMovesBackupsAndRestoresFollowTheNames(t *testing.T) {
	c := startSparedCell(t, 3)
	dir, place := c.deployment.Dir, "file://"+t.TempDir()
	traffic := c.play()
	for _, name := range []string{"a1", "a2", "a3"} {
		c.kill(name)
		c.awaitHolders(5)
	}
	c.restart("a1", "a2", "a3")
	c.awaitSpares("a1", "a2", "a3")
	for _, step := range []string{"add", "switch", "drop"} {
		c.unidose("authority", step, dir)
	}
	traffic.finish()
	c.caller = c.newCaller(http2)
	c.unidose("upgrade", dir, "--why", "nothing to do")
	c.unidose("refusals", dir)

	before := newOrder("before", "ann", "d0005", 2)
	c.caller.place("a4", before)
	c.says(dir, true, "cell a: backup", "backup", "--to", place)
	c.kill(c.named(false)...)
	for _, name := range replicas {
		must(t, os.RemoveAll(c.member(name).Data))
	}
	c.says(dir, false, c.member("a-spare1").Data, "restore", "--from", place)
	// These are left out, and still say that they hold three of the names.
	aside := c.copyDisks("a-spare1", "a-spare2", "a-spare3")
	for _, spare := range c.deployment.Cells[0].Spares {
		must(t, os.RemoveAll(spare.Data))
	}
	c.says(dir, true, "cell a: filled", "restore", "--from", place)
	c.putBackDisks(aside, "a-spare1", "a-spare2")
	c.restart(c.named(false)...)
	if output, err := c.unfence(); err != nil {
		t.Fatal(output)
	}
	c.awaitStatus("The machine a-spare1, in zone spare1, is a spare, and keeps its disk")
	c.kill("a5")
	if holders := c.awaitHolders(5); holders["a1"] != "a1" || holders["a5"] != "a-spare3" {
		t.Errorf("the holders are %v", holders)
	}

	c.grow()
	eventually(t, func() error { _, err := c.command("move", "h900", "b"); return err })
	c.caller.place("a1", before)
	c.wantEachPerformedOnce()
}
