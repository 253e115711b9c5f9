package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/setup/charter"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/layout"
)

// loseEveryDisk reboots every replica and shim with an empty data folder.
func (c *cell) loseEveryDisk() {
	c.t.Helper()
	var emptied []string
	for _, node := range c.Nodes() {
		if node.Role != config.RoleStandin {
			c.kill(node.Name)
			within, err := filepath.Rel(c.deployment.Dir, node.Data)
			must(c.t, err)
			must(c.t, os.RemoveAll(filepath.Join(c.folderOf(node.Name), within)))
			emptied = append(emptied, node.Name)
		}
	}
	must(c.t, os.RemoveAll(c.deployment.MarkerDir))
	c.restart(emptied...)
}

// found gives the command that a cell needs whose replicas run from bundles.
func (c *cell) found() {
	c.t.Helper()
	c.awaitStatus("run `unidose found`")
	if output, err := c.outputOf("found"); err != nil {
		c.t.Fatal(output)
	}
}

// moveData edits the file so that the replicas' data folders are not where init put them.
func moveData(d *config.Deployment) {
	for i, replica := range d.Cells[0].Replicas {
		d.Cells[0].Replicas[i].Data = filepath.Join(d.Dir, "elsewhere", replica.Name)
	}
}

func TestAFolderThatIsInstalledAgainAfterItsHourFoundsNoCellBesideARealSystem(t *testing.T) {
	image := t.TempDir()
	c := startCell(t, func(d *config.Deployment) {
		d.Systems[1].Real = true
		must(t, os.CopyFS(image, os.DirFS(filepath.Join(d.Dir, "data", ".charters"))))
	})
	order := newOrder("lost", "bob", "d0003", 1)
	c.caller.place("a1", order)

	charters := filepath.Join(c.deployment.Dir, "data", ".charters")
	must(t, os.RemoveAll(charters))
	must(t, os.CopyFS(charters, os.DirFS(image)))
	for _, replica := range replicas { // So it is as with a snapshot of the volume, which no file's date gives away.
		must(t, charter.NoteOrigin(filepath.Join(charters, replica), time.Now().Add(-61*time.Minute)))
	}
	c.loseEveryDisk()
	c.awaitStatus("if it has never served, run `unidose found`")
	if got := c.caller.put("a1", order); got.status != http.StatusServiceUnavailable {
		t.Fatalf("a resend got %v", got)
	}
	log, err := os.ReadFile(c.cabinetLog())
	if must(t, err); strings.Count(string(log), ":lost:") != 1 {
		t.Errorf("the cabinet's log is %s", log)
	}

	c.found() // It can't be told from a first start that is late.
	c.awaitServing()
}

func TestACellIsFoundedOnceAndBlankDisksAreThenFenced(t *testing.T) {
	for name, start := range map[string]func(*testing.T) *cell{
		"on one machine":          func(t *testing.T) *cell { return startCell(t) },
		"with its data elsewhere": func(t *testing.T) *cell { return startCell(t, moveData) },
		"with two disks emptied first": func(t *testing.T) *cell {
			return startCell(t, func(d *config.Deployment) {
				for _, replica := range d.Cells[0].Replicas[:2] {
					must(t, os.RemoveAll(replica.Data))
				}
			})
		},
		"from bundles": func(t *testing.T) *cell { return startCell(t, onHosts) },
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t)
			order := newOrder("lost", "bob", "d0003", 1)
			position := c.caller.place("a1", order).record().Position

			c.deliver(c.hosted()...)
			c.loseEveryDisk()
			c.awaitStatus("Cell a is fenced")
			if output, err := c.outputOf("found"); err == nil || !strings.Contains(output, "used once") {
				t.Errorf("a second founding gave %q (%v)", output, err)
			}
			if got := c.caller.put("a1", order); got.status != http.StatusServiceUnavailable {
				t.Fatalf("a resend got %v", got)
			}

			c.awaitStatus("halted: fenced")
			if output, err := c.unfence(); err != nil {
				t.Fatal(output)
			}
			if resent := c.caller.place("a2", order).record(); resent.State != "dispensed" || resent.Position != position {
				t.Errorf("the order had position %d, and a resend got %+v", position, resent)
			}
			c.wantDoses("bob", 1)
			log, err := os.ReadFile(c.cabinetLog())
			if must(t, err); strings.Count(string(log), ":lost:") != 1 {
				t.Errorf("the cabinet's log is %s", log)
			}
		})
	}
}

// An earlier build left no version.json, or one with its own library.
func TestACellThatIsFoundedFromAnOldFolderBeginsAtThisBuildsLibrary(t *testing.T) {
	c := startCell(t, func(d *config.Deployment) { must(t, os.Remove(filepath.Join(d.Dir, "version.json"))) })
	c.awaitStatus("Cell a is at rules 0, library 3")
	must(t, layout.WriteVersion(c.deployment.Dir, &wire.CellVersion{Library: 2}))
	c.caller.place("a1", newOrder("lost", "bob", "d0003", 1))
	c.loseEveryDisk()
	c.awaitStatus("halted: fenced")
	if output, err := c.unfence(); err != nil {
		t.Fatal(output)
	}
	c.awaitStatus("Cell a is at rules 0, library 3")
}
