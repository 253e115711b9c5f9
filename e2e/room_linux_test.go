package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"larchfield.example/unidose/internal/ops/cluster"
	"larchfield.example/unidose/internal/setup/config"
)

// onSmallDisk gives a replica a file system of 128 MiB, which only it sees.
func onSmallDisk(node config.Node) []string {
	if node.Role != config.RoleReplica {
		return node.Command
	}
	return append([]string{"unshare", "--mount", "sh", "-c", `mkdir -p "$0" && mount -t tmpfs -o size=128m,mode=700 tmpfs "$0" && exec "$@"`, node.Data}, node.Command...)
}

// clutter writes so much to a replica's small disk, or until that takes no more. It returns the file's path.
func (c *cell) clutter(name string, mebibytes int) string {
	c.t.Helper()
	path := fmt.Sprintf("/proc/%d/root%s/clutter", c.PID(name), c.member(name).Data)
	if err := os.WriteFile(path, make([]byte, mebibytes<<20), 0o600); !errors.Is(err, syscall.ENOSPC) {
		must(c.t, err)
	}
	return path
}

func TestACellWhoseDisksFillWarnsAndThenRefusesOnlyNewOrders(t *testing.T) {
	if err := exec.Command("unshare", "--mount", "true").Run(); err != nil {
		t.Skip("it mounts file systems: ", err)
	}
	c := startCellWith(t, cluster.Options{Command: onSmallDisk}, 0, slackTiming)
	traffic, first := c.play(), doseOf("first", "ann")
	wantAnswer(t, c.caller.revise("a1", "ann", termsFor("ann", 0, 0)), http.StatusOK)
	wantAnswer(t, c.caller.place("a1", first), http.StatusOK, "dispensed")
	c.awaitProbe("a1", "/metrics", http.StatusOK, `unidose_replica_disk_low{cell="a",node="a1",zone="z1"} 0`)

	c.clutter("a1", 70)
	c.awaitStatus("Warning: disk space is low on a1.")
	c.awaitProbe("a1", "/metrics", http.StatusOK, `unidose_replica_disk_low{cell="a",node="a1",zone="z1"} 1`)
	traffic.awaitAcknowledged()

	var clutter []string
	for _, name := range replicas {
		clutter = append(clutter, c.clutter(name, 128))
	}
	c.awaitStatus("cell a refuses new orders, since fewer than three replicas have room to spare")
	c.says(c.deployment.Dir, false, "the disks of cell a are full", "balance")
	refused := newOrder("refused", "bob", "d0001", 1)
	c.description().check("PUT "+orderRoute, http.StatusTooManyRequests, c.caller.put("a2", refused))
	wantAnswer(t, c.caller.put("a3", refused), http.StatusTooManyRequests, "disk_full")
	wantAnswer(t, c.caller.put("a4", first), http.StatusOK, "dispensed")
	wantAnswer(t, c.caller.get("a5", first), http.StatusOK, "dispensed")
	wantAnswer(t, c.caller.cancel("a1", newOrder("unwanted", "bob", "d0001", 1)), http.StatusOK)
	wantAnswer(t, c.caller.revise("a2", "ann", statusNow("stopped")), http.StatusOK, "stopped")

	for _, path := range clutter[:3] {
		must(t, os.Remove(path))
	}
	wantAnswer(t, c.caller.place("a1", refused), http.StatusOK, "dispensed")
	traffic.finish()
	c.audit()
}
