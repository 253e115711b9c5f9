package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"larchfield.example/unidose/internal/ops/cluster"
	"larchfield.example/unidose/internal/ops/survey"
)

func TestACellWhoseDisksWereEmptiedAsksTheOthersWhereTheHospitalsAre(t *testing.T) {
	c := startCell(t)
	b := c.grow()
	first := newOrder("first", "ann", "d0005", 4) // Its daily limit is 4.
	acknowledged := c.caller.place("a1", first)
	emptyCellA := func() {
		c.kill(replicas...)
		for _, name := range replicas {
			must(t, os.RemoveAll(c.member(name).Data))
		}
		c.restart(replicas...)
		c.awaitStatus("shim-cabinet saw entry")
	}
	unfence := func() {
		eventually(t, func() error {
			if output, err := c.unfence(); err != nil {
				return fmt.Errorf("%s%w", output, err)
			}
			return nil
		})
	}
	wantRemembered := func(cell, id string) {
		if resent := c.caller.place("a2", first); string(resent.body) != string(acknowledged.body) {
			t.Fatalf("a resend got %v, and not %v", resent, acknowledged)
		}
		if next := c.caller.place("a3", newOrder(id, "ann", "d0005", 1)); next.record().Cell != cell || next.record().Reason != "dose_limit" {
			t.Fatalf("one more dose got %v", next)
		}
	}

	// The hospital leaves in the lost time.
	eventually(t, func() error { _, err := c.command("move", "h900", "b"); return err })
	emptyCellA()
	others := []string{"b1", "b2", "b3"}
	for _, name := range others {
		must(t, b.Pause(name)) // A cell that starts would find the two owners by itself.
	}
	if output, err := c.unfence("--patience", "5s"); err == nil || !strings.Contains(output, "could be asked") {
		t.Fatalf("with cell b down, unfence gave %q (%v)", output, err)
	}
	if output, err := c.unfence("--patience", "5s", "--risk-two-owners"); err != nil {
		t.Fatal(output)
	}
	for _, name := range others {
		must(t, b.Resume(name))
	}
	eventually(t, func() error {
		if output, err := c.outputOf("move", "h900", "b"); err == nil || !strings.Contains(output, "forgotten a move") {
			return fmt.Errorf("with two owners, move gave %q (%v)", output, err)
		}
		return nil
	})
	c.awaitStatus("It has forgotten the move of h900 to cell b")
	unfence()
	wantRemembered("b", "second")

	// It arrives in the lost time.
	eventually(t, func() error { _, err := c.command("move", "h900", "a"); return err })
	emptyCellA()
	unfence()
	wantRemembered("a", "third")
	must(t, b.Crashed())
}

func TestTrueDisksThatRememberAMoveWhichAnotherCellHasGoneOnWithoutAreFenced(t *testing.T) {
	t.Run("at the roll call", func(t *testing.T) { putTrueDisksBack(t, false) })
	t.Run("when that cell returns after a rolling restart", func(t *testing.T) { putTrueDisksBack(t, true) })
}

func putTrueDisksBack(t *testing.T, silent bool) {
	c := startCell(t)
	b := c.grow()
	eventually(t, func() error { _, err := c.command("move", "h900", "b"); return err })
	others, aside := []string{"b1", "b2", "b3", "b4", "b5"}, t.TempDir()
	changeDisksOfB := func(change func(data, aside string)) {
		for _, name := range others {
			must(t, b.Kill(name))
		}
		must(t, os.RemoveAll(c.deployment.MarkerDir))
		for _, name := range others {
			change(filepath.Join(filepath.Dir(c.member("a1").Data), name), filepath.Join(aside, name))
		}
		for _, name := range others {
			must(t, b.Start(name))
		}
	}
	unfence := func(cell, want string) {
		eventually(t, func() error {
			if output, err := c.unfenceCell(cell); !strings.Contains(output, want) {
				return fmt.Errorf("unfence gave %q (%v)", output, err)
			}
			return nil
		})
	}

	c.kill(replicas...)
	for _, name := range replicas {
		must(t, os.RemoveAll(c.member(name).Data))
	}
	changeDisksOfB(func(data, aside string) { must(t, os.Rename(data, aside)) })
	c.restart(replicas...)
	c.awaitStatus("Cell a is fenced")
	c.awaitStatus("Cell b is fenced")
	unfence("a", "no longer fenced")
	order := newOrder("since", "ann", "d0005", 4) // Its daily limit is 4.
	first := c.caller.place("a1", order).record()

	if silent {
		for _, name := range replicas {
			must(t, c.Pause(name))
		}
	}
	changeDisksOfB(func(data, aside string) { must(t, os.RemoveAll(data)); must(t, os.Rename(aside, data)) })
	if silent {
		awaitReady(c, b)
		for _, name := range others {
			must(t, b.Stop(name))
			must(t, b.Start(name))
			awaitReady(c, b)
		}
		for _, name := range replicas {
			must(t, c.Resume(name))
		}
	}
	c.awaitStatus("It has forgotten where cell a has h900")
	unfence("b", "now fenced too")
	unfence("a", "no longer fenced")
	unfence("b", "no longer fenced")
	if resent := c.caller.place("a2", order).record(); resent.Cell != "a" || resent.Position != first.Position || resent.State != "dispensed" {
		t.Errorf("a resend got %+v", resent)
	}
	if next := c.caller.place("a2", newOrder("next", "ann", "d0005", 1)).record(); next.Cell != "b" || next.Reason != "dose_limit" {
		t.Errorf("one more dose got %+v", next)
	}
	c.wantDoses("ann", 1)
	must(t, b.Crashed())
}

func TestAnOrderThatMovedInTheLostTimeIsStillInTheTrailAndTheExport(t *testing.T) {
	c := startCell(t)
	b := c.grow()
	c.caller.place("a1", newOrder("moved", "ann", "d0005", 1))
	eventually(t, func() error { _, err := c.command("move", "h900", "b"); return err })
	wantOnce := func(phrase, command string, args ...string) {
		t.Helper()
		if output, err := c.command(command, args...); err != nil || strings.Count(output, phrase) != 1 {
			t.Errorf("%s should have %q once, and gave %s (%v)", command, phrase, output, err)
		}
	}
	wantOnce(" placed ", "trail", "--hospital", "h900", "--patient", "ann")
	wantExportedOnce := func(when, id string) {
		t.Helper()
		exported := c.mustRun("export", "--cell", "a") + c.mustRun("export", "--cell", "b")
		if times := strings.Count(exported, `"order_id":"`+id+`"`); times != 1 {
			t.Errorf("%s, order %s is exported %d times", when, id, times)
		}
	}
	wantExportedOnce("before the restore", "moved")

	c.kill(replicas...)
	for _, name := range replicas {
		must(t, os.RemoveAll(c.member(name).Data))
	}
	c.restart(replicas...)
	c.awaitStatus("Cell a is fenced")
	eventually(t, func() error { _, err := c.unfence(); return err })
	wantOnce(" placed ", "trail", "--hospital", "h900", "--patient", "ann")
	wantExportedOnce("after it", "moved")
	wantOnce(" export ", "trail", "--hospital", "h900", "--patient", "ann")
	wantOnce(`"order_id":"moved"`, "export", "--cell", "b", "--copies")

	eventually(t, func() error { _, err := c.command("move", "h900", "a"); return err })
	c.caller.place("a1", newOrder("later", "bob", "d0005", 1))
	eventually(t, func() error { _, err := c.command("move", "h900", "b"); return err })
	wantExportedOnce("after more moves", "later")
	must(t, b.Crashed())
}

func TestANewOrderSortsAfterAnAnswerFromIdleStaysThatBothCellsHaveForgotten(t *testing.T) {
	c := startCell(t)
	b := c.grow()
	for _, cell := range []string{"b", "a"} {
		eventually(t, func() error { _, err := c.command("move", "h900", cell); return err })
	}
	seen := c.caller.place("a1", newOrder("lost", "ann", "d0005", 1)).record()
	others := []string{"b1", "b2", "b3", "b4", "b5"}
	c.kill(replicas...)
	for _, name := range others {
		must(t, b.Kill(name))
	}
	for _, name := range append(others, replicas...) {
		must(t, os.RemoveAll(filepath.Join(filepath.Dir(c.member("a1").Data), name)))
	}
	c.restart(replicas...)
	for _, name := range others {
		must(t, b.Start(name))
	}
	for _, cell := range []string{"a", "b"} {
		c.awaitStatus("Cell " + cell + " is fenced")
	}
	for _, cell := range []string{"a", "b"} {
		eventually(t, func() error { _, err := c.unfenceCell(cell); return err })
	}
	since := c.caller.place("a1", newOrder("since", "bob", "d0005", 1)).record()
	eventually(t, func() error { _, err := c.command("move", "h900", "b"); return err })
	moved := c.caller.place("a1", newOrder("moved", "cyd", "d0005", 1)).record()
	if seen.Moves != 2 || since.Moves <= seen.Moves || moved.Moves <= since.Moves || moved.Cell != "b" {
		t.Errorf("the answers were %+v, then %+v, and after a move %+v", seen, since, moved)
	}
	must(t, b.Crashed())
}

// awaitReady asks only that cluster's nodes, so it does not wait for another cell.
func awaitReady(c *cell, grown *cluster.Cluster) {
	c.t.Helper()
	eventually(c.t, func() error {
		reports, err := survey.Ask(c.context(), c.deployment.Dir, grown.Nodes())
		for _, report := range reports {
			err = errors.Join(err, report.Ready())
		}
		return err
	})
}
