package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/client"
	"larchfield.example/unidose/internal/ops/cluster"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/layout"
)

// grow adds a cell, and returns its processes.
func (c *cell) grow() *cluster.Cluster { return c.growOn(c.binary()) }

func (c *cell) growOn(binary string) *cluster.Cluster {
	c.t.Helper()
	basePort, release, err := cluster.ReservePorts(1)
	must(c.t, err)
	c.t.Cleanup(release)
	grown, err := config.Load(c.deployment.App, c.deployment.Dir)
	must(c.t, err)
	added, err := layout.Grow(grown, layout.Growth{BasePort: basePort})
	must(c.t, err)
	b := cluster.New(grown, cluster.Options{Binary: binary, Only: func(n config.Node) bool { return n.Cell == added.Name }})
	c.t.Cleanup(func() { must(c.t, b.Close()) })
	must(c.t, b.StartAll())
	return b
}

// binary looks past any wrapper of the first node's command.
func (c *cell) binary() string {
	command := c.Nodes()[0].Command
	return command[max(0, slices.Index(command, "replica")-1)]
}

func (c *cell) command(name string, args ...string) (string, error) {
	output, err := exec.Command(c.binary(), append([]string{name, c.deployment.Dir}, args...)...).Output()
	return string(output), err
}

func TestAHospitalMovesUnderLoadToACellAddedMeanwhileAndBack(t *testing.T) {
	c := startCell(t)
	traffic := c.play()
	first := newOrder("first", "ann", "d0005", 4) // Its daily limit is 4.
	acknowledged := c.caller.place("a1", first)
	b := c.grow()

	for _, move := range [][]string{{"h001", "b"}, {"h900", "b"}} {
		// It is refused until the shims have taken up the new cell.
		eventually(t, func() error { _, err := c.command("move", move...); return err })
	}
	traffic.awaitAcknowledged()
	if resent := c.caller.place("a2", first); string(resent.body) != string(acknowledged.body) {
		t.Errorf("a resend got %v, and not %v", resent, acknowledged)
	}
	if second := c.caller.place("a3", newOrder("second", "ann", "d0005", 1)); second.status != http.StatusOK ||
		second.record().Cell != "b" || second.record().Reason != "dose_limit" {
		t.Errorf("a second dose got %v", second)
	}
	if _, err := c.command("move", "h001", "b", "--undo"); err == nil {
		t.Error("a finished move was undone")
	}
	eventually(t, func() error { _, err := c.command("move", "h001", "a"); return err })
	traffic.awaitAcknowledged()
	traffic.finish()
	c.auditAllAcknowledged()
	must(t, b.Crashed())

	exported := 0
	for _, name := range []string{"a", "b"} {
		lines, err := c.command("export", "--cell", name)
		must(t, err)
		exported += strings.Count(lines, "\n")
	}
	if orders := c.audit().Orders; exported != orders {
		t.Errorf("the cells export %d orders of %d", exported, orders)
	}
}

func TestACellThatIsAddedLearnsOfEarlierMoves(t *testing.T) {
	c := startCell(t)
	c.grow()
	eventually(t, func() error { _, err := c.command("move", "h001", "b"); return err })
	c.grow()
	eventually(t, func() error {
		acts, err := c.command("acts")
		for line := range strings.Lines(acts) {
			if strings.Contains(line, "replica:c") && strings.Contains(line, "h001 is in cell b") {
				return nil
			}
		}
		return fmt.Errorf("the acts are %s (%v)", acts, err)
	})
}

func TestTheDoubtsOfTwoCellsAreListedAndReconciledTogether(t *testing.T) {
	c := startCell(t, func(d *config.Deployment) {
		cabinet, _ := d.System("cabinet") // Every deployment has one.
		cabinet.Ordered, cabinet.Settle = false, false
		d.Timing.Call.Duration = 3 * time.Second
	})
	b := c.grow()
	eventually(t, func() error { _, err := c.command("move", "h001", "b"); return err })
	traffic := c.play()

	// The calls sit unread in a socket, and die with the cabinet.
	must(t, c.Pause("standin-cabinet"))
	var listed string
	var doubts []client.Doubt
	list := func() {
		var err error
		listed, err = c.command("doubts", "--system", "cabinet", "--json")
		must(t, errors.Join(err, json.Unmarshal([]byte(listed), &doubts)))
	}
	eventually(t, func() error {
		list()
		for _, name := range []string{"a", "b"} {
			if !slices.ContainsFunc(doubts, func(doubt client.Doubt) bool { return doubt.Cell == name }) {
				return fmt.Errorf("cell %s has no call in doubt", name)
			}
		}
		return nil
	})
	c.kill("standin-cabinet")
	cabinet, err := c.deployment.System("cabinet")
	must(t, err)
	file, log := filepath.Join(t.TempDir(), "doubts.json"), filepath.Join(cabinet.Standin.Data, "cabinet.jsonl")
	eventually(t, func() error {
		if list(); len(doubts) == 0 {
			return nil
		}
		must(t, os.WriteFile(file, []byte(listed), 0o600))
		_, err := c.command("reconcile", "--system", "cabinet", "--log", log, "--void-absent", file)
		must(t, err)
		return fmt.Errorf("%d calls were in doubt", len(doubts))
	})
	c.restart("standin-cabinet")
	traffic.finish()
	c.auditAllAcknowledged()
	must(t, b.Crashed())
}
