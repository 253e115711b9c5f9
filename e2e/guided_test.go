package e2e

import (
	"bufio"
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/internal/setup/config"
)

func TestGuidedReconcileLeavesNoDoubtWhileOrdersFlow(t *testing.T) {
	c := startCell(t, func(d *config.Deployment) {
		cabinet, err := d.System("cabinet")
		must(t, err)
		cabinet.Ordered, cabinet.Settle, d.Timing.Call.Duration = false, false, 6*time.Second
		cabinet.Standin.MinLatency.Duration, cabinet.Standin.MaxLatency.Duration = 500*time.Millisecond, time.Second
	})
	crashCabinet := func() { c.kill("standin-cabinet"); c.restart("standin-cabinet") }
	reconcile := func() *exec.Cmd {
		return exec.CommandContext(c.context(), c.binary(), "reconcile", c.deployment.Dir, "--system", "cabinet", "--log", c.cabinetLog(), "--guided")
	}
	traffic := c.play()
	crashCabinet()
	if output, err := reconcile().CombinedOutput(); err == nil || !strings.Contains(string(output), "nothing was settled") {
		t.Fatalf("with nobody to attest, it gave %v: %s", err, output)
	}

	guided, said := reconcile(), &strings.Builder{}
	keyboard, err := guided.StdinPipe()
	must(t, err)
	prompts, err := guided.StderrPipe()
	must(t, err)
	guided.Stdout = said
	must(t, guided.Start())
	for lines := bufio.NewScanner(prompts); lines.Scan(); {
		if t.Log(lines.Text()); strings.Contains(lines.Text(), "NOW restart") {
			crashCabinet()
			fmt.Fprintln(keyboard, "\nrestarted")
		} else if strings.Contains(lines.Text(), "NOW copy") {
			fmt.Fprintln(keyboard, "copied")
		}
	}
	if err := guided.Wait(); err != nil || !strings.Contains(said.String(), " 0 left in doubt") || strings.Contains(said.String(), " 0 never performed") {
		t.Fatalf("it gave %v: %s", err, said)
	}
	traffic.awaitAcknowledged()
	traffic.finish()
	c.auditAllAcknowledged()
}
