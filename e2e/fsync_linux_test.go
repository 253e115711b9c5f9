package e2e

import (
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"testing"
)

// cannotTrace skips a test, except in CI, where nobody would notice.
//
// The variable CI turns that skip into a failure, which is no measured gain. It is unset so that the
// tests pass on a machine without strace. Set it wherever a pass must mean that every test ran, as
// .ci/run does. See journal/bugs/T5-skipped-sync-tests.md.
func cannotTrace(t *testing.T, why any) {
	t.Helper()
	if os.Getenv("CI") != "" {
		t.Fatalf("CI may not skip a test for want of strace, or of leave to trace: %v", why)
	}
	t.Skipf("it needs strace, and leave to trace: %v", why)
}

// failingSyncs returns a strace that fails each thread's syncs, from that one on.
func (c *cell) failingSyncs(from int, target ...string) *exec.Cmd {
	if err := exec.Command("strace", "-o", os.DevNull, "true").Run(); err != nil {
		cannotTrace(c.t, err)
	}
	const syncs = "fsync,fdatasync"
	args := []string{"-fqq", "-o", os.DevNull, "-e", "trace=" + syncs, "-e", "inject=" + syncs + ":error=EIO:when=" + strconv.Itoa(from) + "+"}
	strace := exec.CommandContext(c.context(), "strace", append(args, target...)...)
	// A replica that hangs would outlive the strace that started it.
	strace.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	strace.Cancel = func() error { return syscall.Kill(-strace.Process.Pid, syscall.SIGKILL) }
	return strace
}

func TestALeaderWhoseSyncFailsStopsAndSaysWhy(t *testing.T) {
	c := startCell(t)
	traffic := c.play()
	leader := c.byRank()[0]
	if output, err := c.failingSyncs(1, "-p", strconv.Itoa(c.PID(leader))).CombinedOutput(); strings.Contains(string(output), "not permitted") {
		cannotTrace(t, err)
	}
	c.awaitRefusal(leader, "input/output error")
	traffic.awaitAcknowledged()

	c.restart(leader)
	traffic.finish()
	c.proveWhole(leader)
}

func TestAReplicaWhoseSyncFailsAsItStartsStopsAndKeepsItsDisk(t *testing.T) {
	c := startCell(t)
	traffic := c.play()
	c.kill("a1")
	for from := 1; from <= 12; from++ {
		start := c.failingSyncs(from, c.binary(), "replica", c.deployment.Dir, "a1")
		output, err := start.CombinedOutput()
		if start.ProcessState.ExitCode() != 1 || !strings.Contains(string(output), "input/output error") || strings.Contains(string(output), "aside") {
			t.Fatalf("with syncs failing from number %d, it ended with %v:\n%s", from, err, output)
		}
	}
	c.restart("a1")
	traffic.finish()
	c.proveWhole("a1")
}
