package e2e

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"maps"
	"math/bits"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/client"
	"larchfield.example/unidose/internal/lab/history"
	"larchfield.example/unidose/internal/setup/config"
)

// padReplies makes the reply to one order's call 66,000 bytes longer, and still valid.
func padReplies(text []byte, orderID string) (padded []byte) {
	for line := range bytes.Lines(text) {
		if bytes.Contains(line, []byte(":"+orderID+":")) {
			line = bytes.Replace(line, []byte(`"reply":{`), []byte(`"reply":{"note":"`+strings.Repeat("x", 66_000)+`",`), 1)
		}
		padded = append(padded, line...)
	}
	return padded
}

// startPadder stands between a shim and its system, and pads one order's replies.
func startPadder(t *testing.T, system, orderID string) (address string) {
	return startEditor(t, system, func(line []byte) []byte { return padReplies(line, orderID) })
}

// startEditor stands between a shim and its system, and edits each line of the replies.
func startEditor(t *testing.T, system string, edit func(line []byte) []byte) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { listener.Close() })
	relay := func(shim net.Conn) {
		defer shim.Close()
		outside, err := net.Dial("tcp", system)
		if err != nil {
			return
		}
		go func() { _, _ = io.Copy(outside, shim); outside.Close() }()
		for lines := bufio.NewReader(outside); err == nil; {
			var line []byte
			if line, err = lines.ReadBytes('\n'); err == nil {
				_, err = shim.Write(edit(line))
			}
		}
	}
	go func() {
		for shim, err := listener.Accept(); err == nil; shim, err = listener.Accept() {
			go relay(shim)
		}
	}()
	return listener.Addr().String()
}

// padCabinet pads the cabinet's replies to the order "padded".
func (c *cell) padCabinet() *config.System {
	cabinet, err := c.deployment.System("cabinet")
	must(c.t, err)
	// The stand-in is listening already, so only its shim takes up the new address.
	cabinet.Address = startPadder(c.t, cabinet.Address, "padded")
	must(c.t, c.deployment.Save())
	must(c.t, c.Stop("shim-cabinet"))
	c.restart("shim-cabinet")
	return cabinet
}

func TestACallWithAReplyOf66000BytesIsShownAsPerformedAndCannotBeVoided(t *testing.T) {
	c := startCell(t)
	c.padCabinet()
	padded := newOrder("padded", "ann", "d0004", 16)
	c.placeUntilState("a1", padded, client.InDoubt)
	call := fmt.Sprintf("a:%d:%s:padded:cabinet:1", c.caller.get("a1", padded).record().Position, padded.Hospital)
	if table := c.mustRun("doubts"); !strings.Contains(table, `"remaining":99984`) {
		t.Errorf("the doubts don't show the reply:\n%s", table)
	}

	listed := c.tempFile([]byte(c.mustRun("doubts", "--system", "cabinet", "--json")))
	output, err := c.outputOf("reconcile", "--system", "cabinet", "--log", c.tempFile(nil), "--void-absent", listed)
	if err == nil || !strings.Contains(output, "not whole") {
		t.Errorf("a log that lacks the call got %q", output)
	}
	output, err = c.outputOf("resolve", "--call", call, "--never-performed", "--why", "a guess")
	if err == nil || !strings.Contains(output, "was performed") {
		t.Fatalf("the void got %q", output)
	}

	c.mustRun("resolve", "--call", call, "--performed", "--remaining", "99984", "--why", "the cabinet said so")
	c.placeUntilState("a1", padded, client.Dispensed)
	c.auditAllAcknowledged()
}

func TestAReplyOf66000BytesHoldsUpOnlyItsOwnOrder(t *testing.T) {
	c := startCell(t)
	cabinet := c.padCabinet()
	traffic := c.play()
	padded := newOrder("padded", "ann", "d0004", 1)
	c.placeUntilState("a1", padded, client.InDoubt)
	if got := c.caller.place("a2", newOrder("same-bin", "bob", "d0004", 1)); got.record().State != client.Dispensed {
		t.Fatalf("the next order of its bin: %v", got)
	}
	traffic.awaitAcknowledged()
	traffic.finish()

	log, name := c.log("shim-cabinet"), fmt.Sprintf("a:%d:%s:%s:cabinet:1", c.caller.get("a1", padded).record().Position, padded.Hospital, padded.OrderID)
	connections := strings.Count(log, "the outside system system=cabinet address="+cabinet.Address) // Made or lost.
	if !strings.Contains(log, name) || strings.Contains(strings.ReplaceAll(log, name, ""), "padded") || connections != 1 {
		t.Errorf("the shim should name the call as %s, and keep its connection:\n%s", name, log)
	}

	actions, err := os.ReadFile(cabinet.ActionLog())
	must(t, err)
	file := filepath.Join(t.TempDir(), "cabinet.jsonl")
	must(t, os.WriteFile(file, padReplies(actions, "padded"), 0o600))
	binary, _ := build() // It is built already.
	if output, err := exec.Command(binary, "reconcile", c.deployment.Dir, "--system", "cabinet", "--log", file).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	c.caller.place("a1", padded)
	c.auditAllAcknowledged()
}

// The systems lack settle, since one that has it and hangs never answers a new connection's challenge, and so gets no dose.
func TestWithASystemHungEachHospitalReleasesOnlyItsCredit(t *testing.T) {
	const call = 2 * time.Second
	for _, system := range []string{"register", "billing"} {
		t.Run(system, func(t *testing.T) {
			c := startCell(t, func(d *config.Deployment) {
				d.Timing.Call.Duration, d.Tasks.Defer = call, nil
				for i := range d.Systems {
					d.Systems[i].Settle = false
				}
			})
			var orders [21]history.Request
			for n := range orders {
				orders[n] = newOrder(fmt.Sprint("o", n), fmt.Sprint("p", n), "d0003", 1)
				orders[n].Cabinet, orders[n].Hospital = fmt.Sprint("c", n), fmt.Sprint("h90", 1+n%2)
			}
			first, waiting := orders[0], orders[1:]
			must(t, c.Pause("standin-"+system))
			c.placeUntilState("a1", first, client.InDoubt)

			// The shim that comes back knows nothing of the hang.
			c.kill("shim-" + system)
			for _, order := range waiting {
				c.caller.put("a1", order, "Prefer", "wait=0")
			}
			allowed := time.Now()
			c.restart("shim-" + system)
			eventually(t, func() error { return c.eachHasReleased(2, allowed, call, waiting) })
			if free := c.caller.place("a1", newOrder("free", "ann", "d0014", 1)); free.record().State != client.Dispensed {
				t.Errorf("the free order is %v", free)
			}

			must(t, c.Resume("standin-"+system))
			c.reconcileAfterARestart(system)
			eventually(t, func() error {
				states := map[client.State]int{}
				for _, order := range orders {
					states[c.caller.get("a1", order).record().State]++
				}
				if states[client.Dispensed] == len(orders) {
					return nil
				}
				if states[client.Pending] == 0 {
					c.reconcileAfterARestart(system) // The last restart may have lost calls too.
				}
				return fmt.Errorf("the orders are %v", states)
			})
			for _, order := range orders {
				c.caller.place("a1", order)
			}
			c.auditAllAcknowledged()
		})
	}
}

// reconcileAfterARestart settles the system's calls in doubt, as the runbook says.
func (c *cell) reconcileAfterARestart(name string) {
	list := c.tempFile([]byte(c.mustRun("doubts", "--system", name, "--json")))
	c.kill("standin-" + name)
	c.restart("standin-" + name)
	system := c.deployment.Systems[slices.IndexFunc(c.deployment.Systems, func(s config.System) bool { return s.Name == name })]
	if output, err := c.outputOf("reconcile", "--system", name, "--log", system.ActionLog(), "--void-absent", list); err != nil {
		c.t.Logf("reconcile left doubts: %s", output)
	}
}

// eachHasReleased returns an error until each hospital has released so many of the orders. It fails the test if one has
// released more than its credit since that time.
func (c *cell) eachHasReleased(want int, since time.Time, call time.Duration, orders []history.Request) error {
	released := map[string]int{}
	for _, order := range orders {
		doses := released[order.Hospital]
		if c.caller.get("a1", order).record().Replies["cabinet"] != nil {
			doses++
		}
		released[order.Hospital] = doses
	}
	credit := bits.Len(uint(time.Since(since)/(2*call)) + 1)
	doses := slices.Collect(maps.Values(released))
	if slices.Max(doses) > credit {
		c.t.Fatalf("the hospitals have released %v, and there was time for %d each", released, credit)
	}
	if slices.Min(doses) < want {
		return fmt.Errorf("the hospitals have released only %v", released)
	}
	return nil
}

func TestReconcileTakesTheLoggedReplyThatTheCellHasHeard(t *testing.T) {
	c := startCell(t)
	c.padCabinet()
	padded := newOrder("padded", "ann", "d0004", 8)
	c.placeUntilState("a1", padded, client.InDoubt)
	call := fmt.Sprintf("a:%d:%s:padded:cabinet:1", c.caller.get("a1", padded).record().Position, padded.Hospital)

	// A proxy retried the call, and passed on only the second reply.
	const line = `{"call":%q,"request":{},"reply":{"ref":"r%[2]d","released":true,"remaining":%[2]d}}` + "\n"
	c.mustRun("reconcile", "--system", "cabinet", "--log", c.tempFile(fmt.Appendf(fmt.Appendf(nil, line, call, 100_000), line, call, 99_992)))
	c.placeUntilState("a1", padded, client.Dispensed)
	if incidents := c.mustRun("incidents"); !strings.Contains(incidents, "performed_twice") {
		t.Errorf("the incidents are:\n%s", incidents)
	}
}
