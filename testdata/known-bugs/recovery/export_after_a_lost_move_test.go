// Copy to: e2e

package e2e

import (
	"os"
	"strings"
	"testing"
)

// The control is the look before the disks are lost.
func TestAnOrderThatMovedInTheLostTimeIsInSomeCellsOrdinaryExport(t *testing.T) {
	c := startCell(t)
	c.grow()
	c.caller.place("a1", newOrder("moved", "ann", "d0005", 1))
	eventually(t, func() error { _, err := c.command("move", "h900", "b"); return err })
	wantOnce := func(when string) {
		exported := c.mustRun("export", "--cell", "a") + c.mustRun("export", "--cell", "b")
		if times := strings.Count(exported, `"order_id":"moved"`); times != 1 {
			t.Errorf("%s, the order is exported %d times", when, times)
		}
	}
	wantOnce("before the restore")

	c.kill(replicas...)
	for _, name := range replicas {
		must(t, os.RemoveAll(c.member(name).Data))
	}
	c.restart(replicas...)
	c.awaitStatus("Cell a is fenced")
	eventually(t, func() error { _, err := c.unfence(); return err })
	wantOnce("after it")
}
