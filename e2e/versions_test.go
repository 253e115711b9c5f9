package e2e

import (
	"bytes"
	"errors"
	"flag"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"

	"larchfield.example/unidose/client"
	"larchfield.example/unidose/internal/lab/history"
	"larchfield.example/unidose/internal/setup/config"
)

var upgradeRate = flag.Float64("upgrade.rate", rate, "the orders a second that flow during the test of an upgrade")

// blocksAfter returns a page's blocks of code in that language, from a heading on.
func blocksAfter(page, heading, language string) (blocks []string) {
	text, _ := os.ReadFile(filepath.Join("../docs", page)) // It then has none.
	_, section, _ := strings.Cut(string(text), "# "+heading+"\n")
	for _, block := range regexp.MustCompile("(?s)```"+language+"\n(.*?)```").FindAllStringSubmatch(section, -1) {
		blocks = append(blocks, block[1])
	}
	return blocks
}

// buildWithAllergies follows the guide.
var buildWithAllergies = sync.OnceValues(func() (string, error) {
	code := blocksAfter("library.md", "Adding a check to the pharmacy", "go")
	if len(code) != 3 {
		return "", errors.New("the guide no longer adds its check in three steps")
	}
	const calls, second = "\tCalls: []once.AnyCall{formulary, cabinet, billing, register},\n", "\t// 2. "
	return buildEdited("allergies", code[0], map[string]string{calls: code[1], second: code[2] + second})
})

// roll restarts those nodes on a binary, one at a time.
func (c *cell) roll(binary string, names ...string) {
	c.t.Helper()
	for _, name := range names {
		must(c.t, errors.Join(c.Install(name, binary), c.Stop(name)))
		c.restart(name)
		c.awaitServing()
		if strings.HasPrefix(name, "shim-") {
			c.awaitProbe(name, "/readyz", 200, "ok")
		}
	}
}

// addAllergies follows the page on upgrades.
func (c *cell) addAllergies(binary string) {
	free, err := net.Listen("tcp", "127.0.0.1:0")
	must(c.t, errors.Join(err, free.Close()))
	table := strings.Replace(blocksAfter("operating/upgrades.md", "A new outside system", "toml")[0], "127.0.0.1:7425", free.Addr().String(), 1)
	file, err := os.OpenFile(filepath.Join(c.deployment.Dir, "unidose.toml"), os.O_APPEND|os.O_WRONLY, 0)
	must(c.t, err)
	_, err = file.WriteString(table)
	must(c.t, errors.Join(err, file.Close()))
	c.binarySays(binary, c.deployment.Dir, true, "", "keys", "shim-allergies")
	for _, role := range []string{"standin", "shim"} {
		node := exec.CommandContext(c.t.Context(), binary, role, c.deployment.Dir, role+"-allergies")
		must(c.t, node.Start())
		c.t.Cleanup(func() { _ = node.Wait() }) // It is killed.
	}
}

func TestARunningCellGoesToOtherRulesAndBackAndIsRaised(t *testing.T) {
	c := startCell(t)
	old := c.binary()
	next, err := buildWithAllergies()
	must(t, err)
	var shims []string
	for _, node := range c.Nodes() {
		if node.Role == config.RoleShim {
			shims = append(shims, node.Name)
		}
	}
	traffic, exported := c.playAt(*upgradeRate), ""
	endStage := func(id string, checked bool) {
		t.Helper()
		traffic.awaitAcknowledged()
		if got := c.caller.place(c.byRank()[0], newOrder(id, "p8", "d0003", 1)); bytes.Contains(got.body, []byte(`"allergies"`)) != checked {
			t.Fatalf("order %s: %v", id, got)
		}
		all, err := exec.CommandContext(c.context(), next, "export", c.deployment.Dir).Output()
		if must(t, err); len(all) <= len(exported) || !strings.HasPrefix(string(all), exported) {
			t.Fatalf("by order %s, the records have changed", id)
		}
		exported = string(all)
	}
	killLeader := func() string {
		leader := c.byRank()[0]
		c.kill(leader)
		c.awaitServing()
		return leader
	}
	why := "--why=orders are checked for allergies"

	c.roll(next, "a1", "a2", "a3")
	c.binarySays(next, c.deployment.Dir, false, "an older build runs on a4, a5, shim-", "upgrade", why)
	c.restart(killLeader())
	c.awaitServing()
	c.roll(next, append([]string{"a4", "a5"}, shims...)...)
	endStage("forward", false)

	c.roll(old, append(c.byRank(), shims...)...)
	c.binarySays(next, c.deployment.Dir, true, "cell a is at rules 0", "upgrade", why)
	endStage("back", false)

	c.roll(next, append(c.byRank(), shims...)...)
	c.binarySays(next, c.deployment.Dir, true, "no shim is ready to call the new system allergies", "status")
	c.addAllergies(next)
	c.binarySays(next, c.deployment.Dir, true, "billing", "systems")
	endStage("again", false)

	// The command begins while a replica is down, and waits for it.
	down := killLeader()
	c.binarySays(next, c.deployment.Dir, true, "nothing is heard from "+down, "status")
	var said bytes.Buffer
	raising := exec.CommandContext(c.context(), next, "upgrade", c.deployment.Dir, why)
	raising.Stdout, raising.Stderr = &said, &said
	must(t, raising.Start())
	if c.restart(down); raising.Wait() != nil || !strings.Contains(said.String(), "cell a is raised from rules 0, library 3 to rules 1") {
		t.Fatalf("upgrade said %s", &said)
	}
	c.awaitServing()
	down = killLeader()
	endStage("raised", true)
	c.binarySays(next, c.deployment.Dir, true, "raise", "acts")
	c.awaitProbe("shim-cabinet", "/metrics", 200, `unidose_build_newest_version{node="shim-cabinet",of="rules",system="cabinet"} 1`)

	// An old build no longer reads the file, so it is given the one from before.
	before := filepath.Join(t.TempDir(), "before")
	must(t, os.Mkdir(before, 0o700))
	entries, err := os.ReadDir(c.deployment.Dir)
	for _, entry := range entries {
		err = errors.Join(err, os.Symlink(filepath.Join(c.deployment.Dir, entry.Name()), filepath.Join(before, entry.Name())))
	}
	file := filepath.Join(before, "unidose.toml")
	text, _ := os.ReadFile(file)
	must(t, errors.Join(err, os.Remove(file), os.WriteFile(file, text[:bytes.LastIndex(text, []byte("[[system]]"))], 0o600), c.Stop("shim-billing")))
	for role, name := range map[string]string{"replica": down, "shim": "shim-billing"} {
		c.binarySays(old, before, false, "this build lacks a version that the cell needs", role, name)
	}
	c.restart(down, "shim-billing")
	c.awaitServing()
	endStage("refused", true)
	traffic.finish()
	c.auditAllAcknowledged()

	// The audit knows only the usual rules, so this comes last.
	if got := c.caller.place("a1", newOrder("allergic", "p7", "d0003", 1)); got.record().Reason != "allergy" {
		t.Errorf("an allergic patient's order: %v", got)
	}
	t.Logf("%d records were exported", strings.Count(exported, "\n"))
}

func TestACellThatIsRestoredFromBeforeItsRaiseGivesEachOrderItsOwnRules(t *testing.T) {
	c := startCell(t)
	next, err := buildWithAllergies()
	must(t, err)
	dir, place := c.deployment.Dir, "file://"+t.TempDir()
	c.says(dir, true, "", "backup", "--to", place)
	early, late := newOrder("early", "ann", "d0003", 1), newOrder("late", "ann", "d0003", 1)
	c.caller.place("a1", early)
	c.roll(next, c.named(false)...)
	c.addAllergies(next)
	c.says(dir, true, "is raised", "upgrade", "--why=allergies")
	c.caller.place("a1", late)

	c.kill(replicas...)
	for _, name := range replicas {
		must(t, os.RemoveAll(c.member(name).Data))
	}
	c.says(dir, true, "", "restore", "--from", place)
	c.restart(replicas...)
	log := "--log=allergies=" + filepath.Join(dir, "data", "standin-allergies", "allergies.jsonl")
	if said, err := c.unfence(log); err == nil || !strings.Contains(said, "run upgrade first") {
		t.Fatalf("unfence said %s", said)
	}
	c.says(dir, true, "is raised", "upgrade", "--why=restored")
	if said, err := c.unfence(log); err != nil {
		t.Fatal(said)
	}
	for order, checked := range map[history.Request]bool{early: false, late: true} {
		if got := c.caller.place("a1", order); got.record().State != client.Dispensed || bytes.Contains(got.body, []byte(`"allergies"`)) != checked {
			t.Errorf("order %s is now %v", order.OrderID, got)
		}
	}
	c.wantDoses("ann", 2)
	c.wantEachPerformedOnce()
}

var buildWithRules1 = sync.OnceValues(func() (string, error) {
	return buildEdited("rules-1", "package pharmacy\n", map[string]string{"\tPlan:  plan,\n": "\tPlan: plan, Version: 1,\n"})
})

func TestACellThatIsAddedBeginsAtTheDeploymentsVersion(t *testing.T) {
	for want, raised := range map[string]bool{"rules 0": false, "rules 1": true} {
		t.Run(want, func(t *testing.T) {
			c := startCell(t)
			next, err := buildWithRules1()
			must(t, err)
			if raised {
				c.roll(next, c.named(false)...)
				c.says(c.deployment.Dir, true, "is raised", "upgrade", "--why=allergies")
			}
			c.growOn(next)
			eventually(t, func() error {
				said, _ := exec.Command(next, "status", c.deployment.Dir).Output()
				if !bytes.Contains(said, []byte("Cell b is at "+want+", library 3")) {
					return errors.New(string(said))
				}
				return nil
			})
		})
	}
}
