package e2e

import (
	"fmt"
	"os"
	"strings"
	"testing"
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
		must(t, b.Kill(name))
	}
	if output, err := c.unfence("--patience", "5s"); err == nil || !strings.Contains(output, "could be asked") {
		t.Fatalf("with cell b down, unfence gave %q (%v)", output, err)
	}
	if output, err := c.unfence("--patience", "5s", "--risk-two-owners"); err != nil {
		t.Fatal(output)
	}
	for _, name := range others {
		must(t, b.Start(name))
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
