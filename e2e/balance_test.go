package e2e

import (
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/internal/lab/load"
	"larchfield.example/unidose/internal/setup/config"
)

func TestTwoBalancersEndAHotHospitalsRefusalsWithOneMove(t *testing.T) {
	// An order takes about 0.4 s, so each hospital holds about 12 places. It needs as many again to be free.
	c := startCell(t, func(d *config.Deployment) {
		d.Tasks.MaxInFlight = 40
		for i := range d.Systems {
			d.Systems[i].Standin.MinLatency.Duration, d.Systems[i].Standin.MaxLatency.Duration = 130*time.Millisecond, 130*time.Millisecond
		}
	})
	b := c.grow()
	traffic := c.playTraffic(load.Traffic{Rate: 70, Hospitals: 2})
	eventually(t, func() error {
		said, err := exec.Command(c.binary(), "status", c.deployment.Dir).CombinedOutput()
		if err == nil || !strings.Contains(string(said), "with 429, as cell_full") || !strings.Contains(string(said), "unidose balance") {
			return fmt.Errorf("status says %s (%v)", said, err)
		}
		return nil
	})
	eventually(t, func() error {
		if plan, err := c.command("balance"); err != nil || !strings.Contains(plan, "from cell a to cell b") {
			return fmt.Errorf("the plan is %s (%v)", plan, err)
		}
		return nil
	})
	handOvers := func() int {
		acts, err := c.command("acts")
		must(t, err)
		return strings.Count(acts, "hand_over:")
	}
	if handOvers() != 0 {
		t.Fatal("a plan has moved a hospital")
	}
	for range 2 {
		balancer := exec.Command(c.binary(), "balance", c.deployment.Dir, "--every", "1s")
		must(t, balancer.Start())
		t.Cleanup(func() { _, _ = balancer.Process.Kill(), balancer.Wait() })
	}
	eventually(t, func() error {
		if handOvers() == 0 {
			return errors.New("nothing has moved")
		}
		return nil
	})
	traffic.awaitAcknowledged()
	traffic.finish()
	eventually(t, func() error { _, err := c.command("status"); return err })
	if moves := handOvers(); moves != 1 {
		t.Errorf("there were %d moves", moves)
	}
	c.auditAllAcknowledged()
	must(t, b.Crashed())
}
