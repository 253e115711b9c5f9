package e2e

import (
	"bytes"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"larchfield.example/unidose/client"
	"larchfield.example/unidose/internal/node/migrate/migratetest"
)

func TestTheBackupsOfEveryReleaseAreRestoredWhole(t *testing.T) {
	for _, release := range migratetest.WithBackups {
		t.Run(release, func(t *testing.T) {
			c, old := openOldCells(t, release)
			dir := c.deployment.Dir
			place := "file://" + filepath.Join(dir, "backups")
			for _, name := range c.named(false) {
				must(t, os.RemoveAll(filepath.Join(dir, "data", name)))
			}
			c.says(dir, true, "is whole", "backup", "--to", place, "--verify")
			c.says(dir, true, "filled", "restore", "--from", place)
			must(t, c.StartAll())
			for _, name := range c.deployment.CellNames() {
				c.awaitStatus("Cell " + name + " is fenced")
			}
			for _, name := range c.deployment.CellNames() {
				if output, err := c.unfenceCell(name, "--despite=cabinet:unproven"); err != nil {
					t.Fatalf("unfence gave %v:\n%s", err, output)
				}
			}
			c.awaitServing()

			for _, o := range old.Orders[:old.BackedUp] {
				c.wantCovered("the record of "+o.ID, c.read("a1", o.path()).body, o.Record)
				c.resendOld(o)
			}
			for _, o := range old.Orders[old.BackedUp:] {
				c.awaitOldOrder(o.ID, client.Dispensed)
			}
			for id, want := range map[string]string{"cancelled": `"reason":"cancelled"`, "cancelled-later": "may have been cancelled"} {
				path := oldOrder{Hospital: "h001", ID: id}.path()
				got := insist(func() answer { return c.caller.send("a2", http.MethodPut, path, []byte(old.Orders[0].Text)) })
				if !bytes.Contains(got.body, []byte(want)) {
					t.Errorf("the order %s got %v", id, got)
				}
			}
			c.wantTheRestoredWard(old)
			c.wantNothingLeftToApply()
			c.checkNewOrdersAfterUpgrade(old)
			c.wantEachPerformedOnce()
			c.wantCovered("the open incidents", []byte(c.mustRun("incidents", "--json")), old.Incidents)
			c.says(dir, true, "backup 0000000002", "backup", "--to", place)
			c.says(dir, true, "is whole", "backup", "--to", place, "--verify")
		})
	}
}
