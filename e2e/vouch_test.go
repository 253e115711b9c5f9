package e2e

import (
	"os"
	"testing"
	"time"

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
