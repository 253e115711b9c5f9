package cluster_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"larchfield.example/unidose/internal/lab/clustertest"
	"larchfield.example/unidose/internal/ops/cluster"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/layout"
)

// patience bounds waits that should succeed, so that a bug fails and not hangs.
const patience = time.Minute

type fixture struct {
	*cluster.Cluster
	t          *testing.T
	ctx        context.Context
	deployment *config.Deployment
	exits      chan string
}

// newFixture makes a cluster of fake nodes in which a1 claims to lead.
func newFixture(t *testing.T) *fixture {
	t.Parallel()
	d := clustertest.Deploy(t)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	f := &fixture{t: t, ctx: ctx, deployment: d, exits: make(chan string, len(d.Nodes("")))}
	f.Cluster = cluster.New(d, cluster.Options{
		Binary: must(os.Executable()),
		OnExit: func(name string, _ error) { f.exits <- name },
	})
	t.Cleanup(func() { succeed(t, f.Close()) })
	f.script("a1", "leader")
	return f
}

func (f *fixture) script(name, text string) {
	succeed(f.t, os.WriteFile(filepath.Join(f.deployment.Dir, name+".script"), []byte(text), 0o600))
}

func (f *fixture) serve(names ...string) {
	f.t.Helper()
	for _, name := range names {
		succeed(f.t, f.Start(name))
	}
	succeed(f.t, f.WaitServing(f.ctx))
}

func (f *fixture) wantLeader(want string) {
	f.t.Helper()
	if got, err := f.Leader(f.ctx, "a"); got != want {
		f.t.Fatalf("the leader is %q (%v), want %s", got, err, want)
	}
}

// wantNotServing gives WaitServing longer and longer, until it has had the time
// to learn the reason.
func (f *fixture) wantNotServing(reason string) {
	f.t.Helper()
	var err error
	for wait := 100 * time.Millisecond; f.ctx.Err() == nil; wait *= 2 {
		ctx, cancel := context.WithTimeout(f.ctx, wait)
		err = f.WaitServing(ctx)
		cancel()
		if err == nil || strings.Contains(err.Error(), reason) {
			break
		}
	}
	fail(f.t, err, reason)
}

func succeed(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func fail(t *testing.T, err error, reason string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), reason) {
		t.Fatalf("got the error %v, want one that says %q", err, reason)
	}
}

func exists(pid int) bool { return !errors.Is(syscall.Kill(pid, 0), syscall.ESRCH) }

func TestCloseLeavesNoProcessEvenIfOneIsPaused(t *testing.T) {
	f := newFixture(t)
	succeed(t, f.StartAll())
	f.serve()
	var pids []int
	for _, node := range f.Nodes() {
		pids = append(pids, f.PID(node.Name))
	}
	succeed(t, f.Pause("a2"))

	succeed(t, f.Close())

	for _, pid := range pids {
		if pid == 0 || exists(pid) {
			t.Errorf("process %d never ran or is still there", pid)
		}
	}
	fail(t, f.Start("a1"), "closed")
}

func TestKilledNodeIsNoCrashAndRestarts(t *testing.T) {
	f := newFixture(t)
	f.serve("a1", "a2")
	fail(t, f.Start("a2"), "already running")
	fail(t, f.Start("a9"), "no node named")
	pid := f.PID("a2")

	succeed(t, f.Kill("a2"))

	if exists(pid) || f.PID("a2") != 0 {
		t.Fatal("a2 outlived Kill")
	}
	succeed(t, f.Crashed())
	fail(t, f.Kill("a2"), "not running")
	f.serve("a2")
	if len(f.exits) > 0 {
		t.Errorf("%s was reported as ending unasked", <-f.exits)
	}
}

func TestCrashIsReportedAndTheRestKeepRunning(t *testing.T) {
	f := newFixture(t)
	f.serve("a1")
	f.script("a2", "crash")

	succeed(t, f.Start("a2"))

	fail(t, f.WaitServing(f.ctx), "the disk is on fire")
	if name := <-f.exits; name != "a2" || f.PID("a1") == 0 {
		t.Errorf("%s was reported and a1 has pid %d, want a2 and a live a1", name, f.PID("a1"))
	}
}

func TestStopReportsANodeThatFailsOnTheWayOut(t *testing.T) {
	f := newFixture(t)
	f.serve("a1")
	f.script("a1", "fail-on-stop")
	fail(t, f.Stop("a1"), "could not flush")
}

func TestServingNeedsOneLeaderAndNobodyRecovering(t *testing.T) {
	f := newFixture(t)
	f.serve("a1", "a2")

	f.script("a2", "recovering")
	f.wantNotServing("a2 is recovering")
	f.script("a2", "leader")
	f.wantNotServing("all claim to lead cell a")
	f.script("a1", "follower")
	f.serve()
	f.wantLeader("a2")
}

func TestPausedLeaderIsFrozenAndPassedOverUntilResumed(t *testing.T) {
	f := newFixture(t)
	f.serve("a1", "a2")

	succeed(t, f.Pause("a1"))
	var status syscall.WaitStatus
	if _, err := syscall.Wait4(f.PID("a1"), &status, syscall.WUNTRACED, nil); err != nil || status.Exited() {
		t.Fatalf("waiting for a1 to freeze: status %v, %v", status, err)
	}
	f.script("a2", "leader")
	f.wantLeader("a2")

	succeed(t, f.Resume("a1"))
	f.script("a2", "follower")
	f.wantLeader("a1")
}

func TestNodeDiesWithAParentThatWasKilled(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has a parent-death signal")
	}
	f := newFixture(t)
	parent := exec.CommandContext(f.ctx, must(os.Executable()), "parent", f.deployment.Dir, "a1")
	output := must(parent.StdoutPipe())
	succeed(t, parent.Start())
	var pid int
	_, err := fmt.Fscan(output, &pid)
	succeed(t, err)

	succeed(t, parent.Process.Kill())
	fail(t, parent.Wait(), "killed")

	for {
		// An orphan stays a zombie where nothing reaps it, as in some containers.
		stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
		if err != nil || strings.Contains(string(stat), ") Z ") {
			return
		}
		if f.ctx.Err() != nil {
			t.Fatalf("the node outlived its parent; killing it: %v", syscall.Kill(pid, syscall.SIGKILL))
		}
		time.Sleep(10 * time.Millisecond)
	}
}

func TestReservationsAreFreeAndNeverOverlap(t *testing.T) {
	taken := map[int]bool{}
	for range 5 {
		basePort, release, err := cluster.ReservePorts(2)
		succeed(t, err)
		defer release()
		for _, block := range []int{basePort, basePort + layout.PortsPerCell} {
			if taken[block] {
				t.Fatalf("the block at %d was given out twice", block)
			}
			taken[block] = true
			if claim, err := net.ListenPacket("udp", fmt.Sprintf("127.0.0.1:%d", block)); err == nil {
				claim.Close()
				t.Fatalf("the block at %d is not claimed", block)
			}
			listener, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", block+1))
			succeed(t, err)
			listener.Close()
		}
	}
}
