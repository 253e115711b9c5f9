package e2e

import (
	"encoding/json"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
)

// buildStricter makes a binary whose daily limits are one lower. As far as any version
// number can tell, it is the same as the usual one.
var buildStricter = sync.OnceValues(func() (string, error) {
	const limit = "dailyTotal > drug.MaxDaily"
	return buildEdited("stricter", "package pharmacy", map[string]string{limit: limit + "-1"})
})

// buildEdited makes a binary whose pharmacy has one more file, and those replacements in its rules.
func buildEdited(name, added string, edits map[string]string) (string, error) {
	const rules = "../pharmacy/rules.go"
	source, err := os.ReadFile(rules)
	edited := string(source)
	for old, replacement := range edits {
		if !strings.Contains(edited, old) {
			return "", errors.Join(err, errors.New("the rules no longer have "+old))
		}
		edited = strings.Replace(edited, old, replacement, 1)
	}
	write := func(suffix, text string) string {
		path := filepath.Join(binaryDir, name+suffix)
		err = errors.Join(err, os.WriteFile(path, []byte(text), 0o600))
		return path
	}
	replace, _ := json.Marshal(map[string]any{"Replace": map[string]string{rules: write(".go", edited), "../pharmacy/added.go": write("-added.go", added)}})
	overlay := write(".json", string(replace))
	if err != nil {
		return "", err
	}
	return buildAs(name, "-overlay", overlay)
}

var buildSameRules = sync.OnceValues(func() (string, error) { return buildAs("same-rules", "-ldflags=-s") })

// install makes the binary the one that the replicas start on from now on.
func (c *cell) install(binary string) {
	for _, node := range c.Nodes() {
		if node.Cell != "" {
			must(c.t, c.Install(node.Name, binary))
		}
	}
}

func (c *cell) stopReplicas() {
	c.t.Helper()
	errs := make([]error, len(replicas))
	var stopping sync.WaitGroup
	for i, name := range replicas {
		stopping.Go(func() { errs[i] = c.Stop(name) })
	}
	stopping.Wait()
	must(c.t, errors.Join(errs...))
}

func TestAChangedRuleRewritesNoFinishedOrder(t *testing.T) {
	c := startCell(t)
	usual, _ := build()
	stricter, err := buildStricter()
	must(t, err)
	// The limit of d0003 is 16 under the usual rules, and 15 under the stricter ones.
	wantAt := func(replica, id, patient string, quantity int, state string) {
		t.Helper()
		order := newOrder(id, patient, "d0003", quantity)
		if first := c.caller.get(replica, order); first.status == http.StatusOK {
			if string(first.record().State) != state {
				t.Fatalf("order %s now reads %v", id, first)
			}
		} else if got := c.caller.place(replica, order); string(got.record().State) != state {
			t.Fatalf("order %s: %v", id, got)
		}
	}

	// After a crash, the new build says what to do. It may serve only if it need not replay the order.
	wantAt("a1", "o1", "p1", 16, "dispensed")
	c.kill(replicas...)
	c.install(stricter)
	c.restart(replicas...)
	// One that is behind never meets the order's entries, if three peers stop at them first.
	mostHaveStopped := func() bool {
		stopped := 0
		for _, name := range replicas {
			if log := c.log(name); strings.Contains(log, "stopped: this build") && strings.Contains(log, "Start the replicas on the previous build") {
				stopped++
			}
		}
		return stopped > len(replicas)/2
	}
	for _, name := range replicas {
		eventually(t, func() error {
			switch got := c.caller.get(name, newOrder("o1", "p1", "d0003", 16)); {
			case got.status == http.StatusOK && got.record().State == "dispensed":
			case got.status != 0 && got.status != http.StatusServiceUnavailable:
				t.Fatalf("%s answered %v", name, got)
			case got.status == http.StatusServiceUnavailable && mostHaveStopped():
			case !strings.Contains(c.log(name), "Start the replicas on the previous build"):
				return errors.New(name + " has not asked for the previous build")
			}
			return nil
		})
	}
	for _, name := range replicas {
		_ = c.Kill(name) // It may have stopped by itself.
	}

	// After a clean stop, even just after traffic, the new build takes over.
	c.install(usual)
	c.restart(replicas...)
	c.awaitServing()
	wantAt("a2", "o2", "p2", 16, "dispensed")
	c.stopReplicas()
	c.install(stricter)
	c.restart(replicas...)
	c.awaitServing()
	for _, name := range replicas {
		wantAt(name, "o1", "p1", 16, "dispensed")
		wantAt(name, "o2", "p2", 16, "dispensed")
	}
	wantAt("a3", "o3", "p2", 15, "rejected")
	c.auditAllAcknowledged()

	// The audit knows only the usual rules, so the proof that they have changed comes last.
	wantAt("a4", "o4", "p4", 16, "rejected")
}

func TestACellMovesToANewBuildUnderLoadOneReplicaAtATime(t *testing.T) {
	c := startCell(t)
	next, err := buildSameRules()
	must(t, err)

	traffic := c.play()
	c.install(next)
	for _, name := range c.byRank() {
		must(t, c.Stop(name))
		c.restart(name)
		c.awaitServing()
		traffic.awaitAcknowledged()
	}
	traffic.finish()
	c.auditAllAcknowledged()
}

func TestACellThatIsKilledDuringAnUpgradeServesAgainByItself(t *testing.T) {
	for name, powerCut := range map[string]bool{"the processes crash": false, "the power is cut": true} {
		t.Run(name, func(t *testing.T) {
			c := startCell(t)
			next, err := buildSameRules()
			must(t, err)
			traffic := c.play()
			c.install(next)
			must(t, c.Stop("a1"))
			c.restart("a1")
			c.awaitServing()
			traffic.awaitAcknowledged()

			c.kill(replicas...)
			if powerCut {
				must(t, os.RemoveAll(c.deployment.MarkerDir))
			}
			c.restart(replicas...)
			c.awaitServing()
			traffic.finish()
			c.auditAllAcknowledged()
		})
	}
}
