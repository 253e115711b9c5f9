//go:build interop

package interop

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// sshd runs the rsync that brings a host its keys through the user's shell, and looks for its key in its home.
func TestThePackagesUserCanBeSentItsKeys(t *testing.T) {
	if _, err := exec.LookPath("systemd-sysusers"); err != nil {
		t.Skip(err)
	}
	root := t.TempDir()
	if err := os.Mkdir(filepath.Join(root, "etc"), 0o755); err != nil {
		t.Fatal(err)
	}
	run(t, "env", "DPKG_ROOT="+root, "sh", "../deploy/package/postinstall")
	passwd, err := os.ReadFile(filepath.Join(root, "etc", "passwd"))
	if err != nil {
		t.Fatal(err)
	}
	user := strings.Split(strings.TrimSpace(string(passwd)), ":")
	home, shell := user[5], user[6]
	run(t, shell, "-c", "test -d "+filepath.Join(root, home, ".ssh"))
}
