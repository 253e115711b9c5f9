package e2e

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

type demo struct {
	*exec.Cmd
	t               *testing.T
	scratch, output string
}

func startDemo(t *testing.T, flags ...string) *demo {
	binary := takeTurn(t)
	d := &demo{t: t, scratch: t.TempDir(), output: filepath.Join(t.TempDir(), "output")}
	output, err := os.Create(d.output)
	must(t, err)
	defer output.Close()
	d.Cmd = exec.CommandContext(t.Context(), binary, append([]string{"demo", "--rate", fmt.Sprint(rate)}, flags...)...)
	d.Env, d.Stdout, d.Stderr = append(os.Environ(), "TMPDIR="+d.scratch), output, output
	must(t, d.Start())
	return d
}

func (d *demo) awaitSaying(phrase string) {
	d.t.Helper()
	eventually(d.t, func() error {
		if said, _ := os.ReadFile(d.output); !strings.Contains(string(said), phrase) {
			return fmt.Errorf("want %q in:\n%s", phrase, said)
		}
		return nil
	})
}

// nodes counts the processes that have the demo's folder among their arguments.
func (d *demo) nodes() (count int) {
	paths, _ := filepath.Glob("/proc/*/cmdline")
	for _, path := range paths {
		if arguments, _ := os.ReadFile(path); bytes.Contains(arguments, []byte(d.scratch)) {
			count++
		}
	}
	return count
}

func (d *demo) wantNothingLeft() {
	d.t.Helper()
	if files, _ := os.ReadDir(d.scratch); len(files) > 0 || d.nodes() > 0 {
		d.t.Errorf("the demo left %d processes and the files %v", d.nodes(), files)
	}
}

func TestTheDemoKillsTheLeaderAuditsAndStaysUntilInterrupted(t *testing.T) {
	d := startDemo(t, "--duration", "3s", "--stay")
	for _, phrase := range []string{"Killed the leader", "outside calls in flight", "none was lost", "curl"} {
		d.awaitSaying(phrase)
	}
	if nodes := d.nodes(); nodes != 13 {
		t.Errorf("%d nodes stayed up, and not 13", nodes)
	}
	must(t, d.Process.Signal(os.Interrupt))
	must(t, d.Wait())
	d.wantNothingLeft()
}

func TestTheDemoLeavesNothingBehindWhenInterrupted(t *testing.T) {
	d := startDemo(t, "--duration", "1h")
	d.awaitSaying("Playing")
	must(t, d.Process.Signal(os.Interrupt))
	if d.Wait() == nil {
		t.Error("a demo that was cut short claimed success")
	}
	d.wantNothingLeft()
}
