package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/node/store"
	"larchfield.example/unidose/internal/ops/cluster"
	"larchfield.example/unidose/internal/setup/config"
)

// onSmallDisk gives a replica or a spare a file system of 128 MiB, which only it sees.
func onSmallDisk(node config.Node) []string {
	if node.Role != config.RoleReplica && node.Role != config.RoleSpare {
		return node.Command
	}
	return append([]string{"unshare", "--mount", "sh", "-c", `mkdir -p "$0" && mount -t tmpfs -o size=128m,mode=700 tmpfs "$0" && exec "$@"`, node.Data}, node.Command...)
}

func startCellOnSmallDisks(t *testing.T, spares int) *cell {
	t.Helper()
	if err := exec.Command("unshare", "--mount", "true").Run(); err != nil {
		t.Skip("it mounts file systems: ", err)
	}
	return startCellWith(t, cluster.Options{Command: onSmallDisk}, spares, slackTiming)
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
	c := startCellOnSmallDisks(t, 0)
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

func TestACellWhoseDisksAreFullCanBeRetired(t *testing.T) {
	c := startCellOnSmallDisks(t, 0)
	c.grow()
	first := newOrder("first", "ann", "d0001", 1)
	wantAnswer(t, c.caller.place("a1", first), http.StatusOK, "dispensed")
	for _, name := range replicas {
		c.clutter(name, 128)
	}
	c.awaitStatus("cell a refuses new orders, since fewer than three replicas have room to spare")
	eventually(t, func() error {
		// It is refused until the shims have taken up the new cell.
		if output, err := c.outputOf("retire", "a", "--patience", "5s"); err != nil {
			return fmt.Errorf("%s%w", output, err)
		}
		return nil
	})
	left, err := config.Load(c.deployment.App, c.deployment.Dir)
	must(t, err)
	heir := (&cell{t: t, Cluster: c.Cluster, deployment: left}).newCaller(http2)
	wantAnswer(t, heir.get("b1", first), http.StatusOK, "dispensed")
	wantAnswer(t, heir.place("b2", newOrder("second", "bob", "d0001", 1)), http.StatusOK, "dispensed")
}

func TestASpareIsNotReadyWhileItsDiskIsFull(t *testing.T) {
	c := startCellOnSmallDisks(t, 2)
	awaitReady := func(want ...string) {
		eventually(t, func() error {
			if ready := c.running()["a1"].Ready; !slices.Equal(ready, want) {
				return fmt.Errorf("%v are ready, and not %v", ready, want)
			}
			return nil
		})
	}
	awaitReady("a-spare1", "a-spare2")
	clutter := c.clutter("a-spare1", 120)
	awaitReady("a-spare2")
	c.awaitStatus("a-spare1, in zone spare1, is a spare, but takes no name until you make room")
	must(t, os.Remove(clutter))
	awaitReady("a-spare1", "a-spare2")
}

func TestAMachineWhoseDiskIsFullBecomesAnEmptySpare(t *testing.T) {
	if err := exec.Command("unshare", "--mount", "true").Run(); err != nil {
		t.Skip("it mounts file systems: ", err)
	}
	// Its disk is a copy on a volume that has no block left, and that lasts for as long as its process.
	copied := filepath.Join(t.TempDir(), "copy")
	onFullDisk := func(node config.Node) []string {
		if node.Name != "a3" {
			return node.Command
		}
		const fill = `if [ -d "$1" ]; then
			mount -t tmpfs -o size=512m,mode=700 tmpfs "$0" && cp -a "$1"/. "$0" && mkdir "$0/lost+found" || exit 1
			cat /dev/zero >"$0/lost+found/clutter"
		fi; shift; exec "$@"`
		return append([]string{"unshare", "--mount", "sh", "-c", fill, node.Data, copied}, node.Command...)
	}
	c := startCellWith(t, cluster.Options{Command: onFullDisk}, 1, slackTiming, replacingSoon)
	c.caller.place("a3", newOrder("before", "ann", "d0005", 1))
	c.kill("a3")
	c.awaitHolders(5)
	must(t, os.CopyFS(copied, os.DirFS(c.member("a3").Data)))
	c.restart("a3")
	eventually(t, func() error {
		if status := c.running()["a3"]; status.Role != "spare" || status.Keeps != "" {
			return fmt.Errorf("a3 is %+v", status)
		}
		return nil
	})
}

func TestAFullMachineNotesEachChangeOfTheHolders(t *testing.T) {
	c := startCellOnSmallDisks(t, 1)
	dir := fmt.Sprintf("/proc/%d/root%s", c.PID("a-spare1"), c.member("a-spare1").Data)
	must(t, store.WriteHolders(dir, "its own", &wire.Holders{Version: 1}))
	c.clutter("a-spare1", 128)
	must(t, store.WriteHolders(dir, "its own", &wire.Holders{Version: 2}))
	if holders := store.ReadHolders(dir); holders.GetVersion() != 2 {
		t.Errorf("it has {%v}", holders)
	}
}
