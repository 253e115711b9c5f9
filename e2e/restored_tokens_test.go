package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"larchfield.example/unidose/internal/setup/keys"
)

func TestWhatWasRevokedInTheLostTimeIsRevokedAgainBeforeTheFenceIsLifted(t *testing.T) {
	c := startCell(t)
	laptop := c.laptop()
	stolen := c.issue(laptop, "stolen", "reading")
	c.caller.place("a1", newOrder("kept", "ann", "d0003", 1))
	backups := t.TempDir()
	c.kill(replicas...)
	for _, name := range replicas {
		must(t, os.CopyFS(filepath.Join(backups, name), os.DirFS(c.member(name).Data)))
	}
	c.restart(replicas...)
	c.awaitServing()
	c.revoke(laptop, "stolen")
	fresh := c.issue(laptop, "fresh", "reading")
	c.mustRun("keys", "a5", "--revoke", "--why", "its disk was stolen")
	revoked, err := os.ReadFile(filepath.Join(c.deployment.Dir, "keys", "revoked.json"))
	must(t, err)
	must(t, os.WriteFile(filepath.Join(laptop, "keys", "revoked.json"), revoked, 0o600))
	c.caller.place("a1", newOrder("lost", "bob", "d0003", 1))

	c.kill(replicas...)
	for _, name := range replicas {
		must(t, os.RemoveAll(c.member(name).Data))
		must(t, os.Rename(filepath.Join(backups, name), c.member(name).Data))
	}
	c.kill("shim-billing")
	c.restart(replicas...)
	c.awaitStatus("shim-cabinet saw entry")
	if output, err := c.unfence(); err == nil || !strings.Contains(output, "--despite shim-billing:unheard") {
		t.Fatalf("with a shim down it gave %s (%v)", output, err)
	}
	c.restart("shim-billing")
	args := []string{"unfence", laptop, "a", "--why", "restored"}
	for _, system := range c.deployment.Systems {
		args = append(args, "--log", system.Name+"="+system.ActionLog())
	}
	c.unidose(args...)

	c.as(stolen).wantRead(http.StatusUnauthorized, replicas...)
	c.as(fresh).wantRead(http.StatusOK, replicas...)
	if acts := c.mustRun("acts", "--json"); !strings.Contains(acts, "revokeKeys") {
		t.Errorf("the cell has forgotten that a key was revoked:\n%s", acts)
	}
}

func TestARevocationReachesACellThatWasDown(t *testing.T) {
	c := startCell(t)
	c.grow()
	laptop := c.laptop()
	stolen := c.issue(laptop, "stolen", "reading")
	c.as(stolen).wantRead(http.StatusOK, "a1")
	c.kill(replicas...)
	c.revoke(laptop, "stolen")
	c.restart(replicas...)
	eventually(t, func() error {
		if acts, err := c.outputOf("acts", "--json"); !strings.Contains(acts, "holds them as revoked") {
			return fmt.Errorf("the acts are %s (%v)", acts, err)
		}
		return nil
	})
	c.awaitServing()
	c.as(stolen).wantRead(http.StatusUnauthorized, replicas...)
}

func TestUnfenceNamesTheTokenThatCameWithTheBackup(t *testing.T) {
	c := startCell(t)
	place, dir := "file://"+t.TempDir(), t.TempDir()
	c.says(c.deployment.Dir, true, "", "backup", "--to", place, "--with-keys")
	c.kill(c.named(false)...)
	c.says(dir, true, "", "restore", "--from", place, "--key", keys.BackupFile(c.deployment.Dir), "--configuration")
	next := c.successor(dir)
	c.says(dir, true, "", "restore", "--from", place)
	must(t, next.StartAll())
	next.awaitStatus("Cell a is fenced")
	if output, err := next.unfence(); err == nil || !strings.Contains(output, `tokens ["operator"] may have been revoked`) {
		t.Fatalf("it gave %s (%v)", output, err)
	}
}
