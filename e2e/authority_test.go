package e2e

import (
	"errors"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/setup/keys"
	"larchfield.example/unidose/internal/setup/layout"
)

// refuses runs a command that must fail, with these words.
func (c *cell) refuses(words string, args ...string) {
	c.t.Helper()
	output, err := exec.Command(c.binary(), append(args, c.deployment.Dir, "--patience", "2s")...).CombinedOutput()
	if err == nil || !strings.Contains(string(output), words) {
		c.t.Fatalf("unidose %v should have said %q: %v\n%s", args, words, err, output)
	}
}

// awaitShutOut waits until no replica speaks to the thief of a shim's key.
func (c *cell) awaitShutOut(thief *thief) {
	for _, name := range replicas {
		eventually(c.t, func() error {
			if thief.tell(name, &wire.FromShim{}, &wire.ToShim{}) {
				return errors.New(name + " still speaks to the thief")
			}
			return nil
		})
	}
}

// finishOnTheNewAuthority shows that nodes can start, and clients connect, with nothing of the old one.
func (c *cell) finishOnTheNewAuthority(traffic *play) {
	traffic.awaitAcknowledged()
	traffic.finish()
	c.caller = c.newCaller(http2)
	must(c.t, errors.Join(c.Stop("a2"), c.Stop("shim-cabinet")))
	c.restart("a2", "shim-cabinet")
	c.awaitServing()
	c.play().finish()
	c.auditAllAcknowledged()
	if trusted, _ := os.ReadFile(keys.CAFile(c.folderOf("a2"))); strings.Count(string(trusted), "BEGIN CERTIFICATE") != 1 {
		c.t.Errorf("want one authority, got:\n%s", trusted)
	}
}

func TestTheAuthorityRotatesUnderLoadInOneFolder(t *testing.T) {
	c := startCell(t)
	traffic, dir := c.play(), c.deployment.Dir
	c.unidose("authority", "add", dir)
	thief := c.steal("shim-cabinet") // It trusts both, so any refusal is the replica's.
	c.unidose("authority", "switch", dir)
	traffic.awaitAcknowledged()
	c.unidose("authority", "drop", dir)
	c.awaitShutOut(thief)
	c.finishOnTheNewAuthority(traffic)
}

func TestTheAuthorityRotatesUnderLoadOnHostsAndWaitsForEachOfThem(t *testing.T) {
	c := startCell(t, onHosts)
	traffic, dir, hosts := c.play(), c.deployment.Dir, c.hosted()
	c.unidose("authority", "add", dir)
	c.deliver(without(hosts, "shim-billing")...)
	c.refuses("shim-billing", "authority", "switch")
	c.deliver("shim-billing")
	thief := c.steal("shim-cabinet")

	c.unidose("authority", "switch", dir)
	c.deliver(without(hosts, "a3")...)
	c.refuses("a3", "authority", "drop")
	placement := layout.PlacementFile(c.folderOf("a3"))
	old, err := os.ReadFile(placement)
	must(t, err)
	c.deliver("a3")
	must(t, os.WriteFile(placement, old, 0o600))
	trustingBoth := c.newCaller(http2)
	eventually(t, func() error {
		if got := trustingBoth.send("a3", http.MethodGet, "/v1/keys", nil); !strings.Contains(string(got.body), "oldPlacement") {
			return errors.New("a3 does not say that its placement is older than its key")
		}
		return nil
	})
	c.refuses("a3", "authority", "drop")
	c.deliver("a3")

	c.unidose("authority", "drop", dir)
	for _, host := range hosts {
		c.deliver(host)
		traffic.awaitSent()
	}
	c.awaitShutOut(thief)
	c.finishOnTheNewAuthority(traffic)
}

func TestEveryKeyIsRevokedUnderLoadButNeverSoAsToStopTheCell(t *testing.T) {
	c := startCell(t, onHosts)
	traffic, dir := c.play(), c.deployment.Dir
	thief, revokeAll := c.steal("shim-register"), []string{"revoke", "--all", "--why", "a backup was exposed"}
	c.unidose("keys", dir)
	c.deliver("a1", "a2")
	c.refuses("cell a would be left with", revokeAll...)
	c.deliver(without(c.hosted(), "shim-billing")...)
	c.refuses("billing would be left with 0", revokeAll...)
	if _, err := os.Stat(keys.RevokedFile(dir)); err == nil {
		t.Error("a revocation that was refused is on record")
	}

	c.deliver("shim-billing")
	c.unidose(append(revokeAll, dir)...)
	c.awaitShutOut(thief)
	traffic.awaitAcknowledged()
	traffic.finish()
	c.auditAllAcknowledged()
}
