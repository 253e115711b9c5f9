package e2e

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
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
		output, err := c.unfenceCell("b")
		if err != nil {
			return fmt.Errorf("%s%w", output, err)
		}
		if !strings.Contains(output, "that was in cell a the lost time is from the beginning") {
			t.Errorf("unfence did not name the retired cell's lost time: %s", output)
		}
		return nil
	})
	wantRemembered("third")
	must(t, b.Crashed())
}

func TestARetiredCellsExportTrailAndActsAreStillReadButNotByARevokedToken(t *testing.T) {
	c := startCell(t)
	c.grow()
	laptop := c.laptop()
	nurse := c.as(c.issue(laptop, "curious-nurse", "ordering,reading"))
	order := newOrder("o1", "ann", "d0005", 1)
	nurse.place("a1", order)
	nurse.send("a1", http.MethodGet, "/v1/hospitals/"+order.Hospital+"/patients/ann/doses", nil)
	c.caller.place("a1", newOrder("o2", "bob", "d0005", 1))
	onlyAdmin := filepath.Join(t.TempDir(), "token")
	must(t, os.WriteFile(onlyAdmin, []byte(c.issue(laptop, "on-call", "admin")), 0o600))
	if refusal := c.says(laptop, false, "the role reading", "retire", "a", "--token-file", onlyAdmin); strings.Contains(refusal, "serves") {
		t.Errorf("it moved a hospital before it refused: %s", refusal)
	}
	eventually(t, func() error {
		if output, err := exec.Command(c.binary(), "retire", laptop, "a").CombinedOutput(); err != nil {
			return fmt.Errorf("%s%w", output, err)
		}
		return nil
	})
	if got := nurse.send("a1", http.MethodGet, "/v1/export", nil); got.status != http.StatusOK {
		t.Errorf("an archive that follows the retired cell got %v", got)
	}
	c.revoke(laptop, "curious-nurse")
	if got := nurse.send("a2", http.MethodGet, "/v1/export", nil); got.status != http.StatusUnauthorized {
		t.Errorf("a revoked token got %v", got)
	}

	c.kill(replicas...)
	c.says(laptop, true, `"order_id":"o1"`, "export", "--cell", "a")
	if rest := c.says(laptop, true, `"order_id":"o2"`, "export", "--cell", "a", "--after", "1"); strings.Contains(rest, `"o1"`) {
		t.Errorf("the export after slot 1 is %s", rest)
	}
	c.says(laptop, true, `"what": "doses"`, "trail", "--hospital", order.Hospital, "--patient", "ann", "--json")
	if other := c.says(laptop, true, "o2", "trail", "--hospital", order.Hospital, "--patient", "bob"); strings.Contains(other, "doses") {
		t.Errorf("another patient's trail is %s", other)
	}
	c.says(laptop, true, `"cell": "a"`, "acts", "--json")
	must(t, os.RemoveAll(filepath.Join(laptop, "retired")))
	c.says(laptop, false, "retired cell a is missing", "acts")
}
