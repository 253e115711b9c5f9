package e2e

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/node/replicad"
	"larchfield.example/unidose/internal/node/store"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/sys/durable"
)

// cutPower kills every replica, and takes the markers as a reboot would.
func (c *cell) cutPower() {
	c.t.Helper()
	c.kill(replicas...)
	must(c.t, os.RemoveAll(c.deployment.MarkerDir))
}

func (c *cell) vouch(names ...string) {
	c.t.Helper()
	_, err := c.command("vouch", names...)
	must(c.t, err)
}

func TestACellRestartsWithTwoMachinesMissingOnceVouchedFor(t *testing.T) {
	left := replicas[2:]
	for name, restart := range map[string]func(*cell){
		"before they start": func(c *cell) { c.vouch(left...); c.restart(left...) },
		"as they start":     func(c *cell) { c.restart(left...); c.vouch(left...) },
		"once they wait": func(c *cell) {
			c.restart(left...)
			time.Sleep(2 * c.deployment.Timing.Election.Duration)
			if c.caller.serving(left[0]) == nil {
				c.t.Error("it serves with nobody's word")
			}
			c.vouch(left...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCell(t)
			traffic := c.play()
			c.cutPower()
			restart(c)
			c.awaitServing()
			traffic.awaitAcknowledged()
			c.restart(replicas[:2]...)
			traffic.finish()
			c.proveWhole(replicas[0])
		})
	}
}

// noteAnotherMachine makes a stopped replica's disk say that it was last used elsewhere.
func (c *cell) noteAnotherMachine(name string) {
	c.t.Helper()
	disk, saved, err := store.Open(replicad.StoreOptions(c.deployment, c.member(name), func(err error) { c.t.Error(err) }))
	must(c.t, err)
	if saved.Head.Machine != replicad.ThisMachine() {
		c.t.Fatalf("the disk of %s does not name this machine", name)
	}
	saved.Head.Machine += 2
	must(c.t, errors.Join(disk.WriteLog(&replica.LogWrite{Head: saved.Head}), disk.Close()))
}

func TestADiskFromAnotherMachineIsVouchedForOnlyWithTheWordThatItIsOff(t *testing.T) {
	c := startCell(t)
	traffic := c.play()
	c.cutPower()
	c.noteAnotherMachine("a1")
	c.noteAnotherMachine("a2")
	c.restart("a2", "a3")
	c.vouch("a3")
	for _, name := range []string{"a1", "a2"} {
		if output, err := c.outputOf("vouch", name); err == nil || !strings.Contains(output, "--old-machine-is-off") {
			t.Fatalf("vouching for %s gave %q (%v)", name, output, err)
		}
	}
	c.vouch("a1", "a2", "--old-machine-is-off")
	c.restart("a1")
	c.awaitServing()
	traffic.awaitAcknowledged()
	c.restart("a4", "a5")
	traffic.finish()
	c.proveWhole("a1")
}

func TestAReplicaThatStartsWhileVouchHasItsDiskWaitsForIt(t *testing.T) {
	c := startCell(t)
	c.kill("a1")
	lock, err := durable.Lock(c.member("a1").Data)
	must(t, err)
	c.restart("a1")
	time.Sleep(time.Second)
	must(t, lock.Close())
	c.awaitServing()
}

func TestALoneReplicaHoldsAVouchUntilItsPeersCanSpeakForTheToken(t *testing.T) {
	var thief string
	c := startCell(t, func(d *config.Deployment) {
		var err error
		thief, err = access.Issue(d.App, d.Dir, "thief", []string{"*"}, access.AllRoles())
		must(t, err)
	})
	c.kill("a1")
	c.revoke(c.laptop(), "thief")
	c.kill(replicas[1:]...)
	must(t, os.RemoveAll(c.deployment.MarkerDir))
	c.restart("a1")
	insist(func() answer { return c.as(thief).send("a1", http.MethodPost, "/v1/vouch", nil) })
	if got := c.caller.send("a1", http.MethodGet, "/v1/status", nil); !strings.Contains(string(got.body), `"trusted":false`) {
		t.Fatalf("after a revoked token's vouch the status is %v", got)
	}

	c.vouch("a1")
	c.restart("a2", "a3")
	c.vouch("a2", "a3")
	c.awaitServing()
}

// A host is a folder of markers here. The disk's first host is drained, and not rebooted.
func TestADiskThatReturnsToAnEarlierHostCanBeVouchedFor(t *testing.T) {
	c := startCell(t)
	traffic := c.play()
	marker := filepath.Join(c.deployment.MarkerDir, c.deployment.ID+"-a5")
	c.kill("a5")
	onFirstHost, err := os.ReadFile(marker)
	must(t, err)
	must(t, os.Remove(marker))
	c.restart("a5")
	eventually(t, func() error { _, err := os.Stat(marker); return err })

	c.kill("a1", "a2", "a5")
	must(t, os.WriteFile(marker, onFirstHost, 0o600))
	c.restart("a5")
	c.vouch("a5")
	traffic.awaitAcknowledged()
	traffic.finish()
	c.auditAllAcknowledged()
}
