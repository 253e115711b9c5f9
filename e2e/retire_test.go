package e2e

import (
	"fmt"
	"net/http"
	"os"
	"testing"

	"larchfield.example/unidose/internal/setup/config"
)

func TestTheFoundingCellRetiresUnderLoadAndItsHeirIsThenRecovered(t *testing.T) {
	c := startCell(t)
	b := c.grow()
	first := newOrder("first", "ann", "d0005", 4) // Its daily limit is 4.
	acknowledged := c.caller.place("a1", first)
	traffic := c.play()
	eventually(t, func() error {
		// It is refused until the shims have taken up the new cell.
		if output, err := c.outputOf("retire", "a"); err != nil {
			return fmt.Errorf("%s%w", output, err)
		}
		return nil
	})
	c.kill(replicas...)
	traffic.awaitAcknowledged() // Its client was given only cell a.
	traffic.finish()
	c.auditAllAcknowledged()
	c.says(c.deployment.Dir, true, "cell b is its heir", "retire", "a")
	c.says(c.deployment.Dir, false, "no other cell", "retire", "b")

	left, err := config.Load(c.deployment.App, c.deployment.Dir)
	must(t, err)
	heir := &cell{t: t, Cluster: c.Cluster, deployment: left}
	heir.caller = heir.newCaller(http2)
	wantRemembered := func(id string) {
		if resent := heir.caller.place("b2", first); resent.record().State != "dispensed" || resent.record().Position != acknowledged.record().Position {
			t.Fatalf("a resend got %v, and not %v", resent, acknowledged)
		}
		if next := heir.caller.place("b3", newOrder(id, "ann", "d0005", 1)); next.record().Reason != "dose_limit" {
			t.Fatalf("one more dose got %v", next)
		}
		unknown := newOrder(id, "bo", "d0005", 1)
		unknown.Hospital = "new-" + id
		if got := heir.caller.place("b4", unknown); got.status != http.StatusOK {
			t.Fatalf("a new hospital got %v", got)
		}
	}
	wantRemembered("second")

	// Only the configuration and the action logs then know of the retirement.
	for _, member := range left.Cells[0].Replicas {
		must(t, b.Kill(member.Name))
	}
	for _, member := range left.Cells[0].Replicas {
		must(t, os.RemoveAll(member.Data))
		must(t, b.Start(member.Name))
	}
	eventually(t, func() error {
		if output, err := c.unfenceCell("b"); err != nil {
			return fmt.Errorf("%s%w", output, err)
		}
		return nil
	})
	wantRemembered("third")
	must(t, b.Crashed())
}
