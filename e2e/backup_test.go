package e2e

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/client"
	"larchfield.example/unidose/internal/ops/cluster"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/keys"
	"larchfield.example/unidose/internal/setup/layout"
)

// says runs a command on the deployment in dir.
func (c *cell) says(dir string, succeeds bool, phrase, name string, args ...string) string {
	c.t.Helper()
	return c.binarySays(c.binary(), dir, succeeds, phrase, name, args...)
}

func (c *cell) binarySays(binary, dir string, succeeds bool, phrase, name string, args ...string) string {
	c.t.Helper()
	output, err := exec.CommandContext(c.context(), binary, append([]string{name, dir}, args...)...).CombinedOutput()
	if (err == nil) != succeeds || !bytes.Contains(output, []byte(phrase)) {
		c.t.Fatalf("%s %q should have said %q: %v\n%s", name, args, phrase, err, output)
	}
	return string(output)
}

// successor is a cell on other ports, in a folder that restore has made. It calls the same stand-ins.
func (c *cell) successor(dir string) *cell {
	d, err := config.Load(c.deployment.App, dir)
	must(c.t, err)
	port, release, err := cluster.ReservePorts(1)
	must(c.t, err)
	c.t.Cleanup(release)
	address := func() string { port++; return fmt.Sprint("127.0.0.1:", port) }
	for i := range d.Cells[0].Replicas {
		member := &d.Cells[0].Replicas[i]
		member.API, member.Peer, member.Ports = address(), address(), nil
	}
	for i := range d.Systems {
		d.Systems[i].Shims[0].Monitor, d.Systems[i].Standin = "", c.deployment.Systems[i].Standin
	}
	must(c.t, d.Save())
	next := &cell{t: c.t, deployment: d}
	next.Cluster = cluster.New(d, cluster.Options{Binary: c.binary(), Only: func(node config.Node) bool { return node.Role != config.RoleStandin }})
	next.caller = next.newCaller(http2)
	c.t.Cleanup(next.shutDown)
	return next
}

func (c *cell) named(standins bool) (names []string) {
	for _, node := range c.Nodes() {
		if (node.Role == config.RoleStandin) == standins {
			names = append(names, node.Name)
		}
	}
	return names
}

// These are the runbook's steps, for one who has kept only the backup's key.
func TestACellComesBackElsewhereFromItsBackupAndItsKeyAlone(t *testing.T) {
	c := startCell(t, ownCabinets)
	old, store, dir := c.deployment.Dir, t.TempDir(), filepath.Join(t.TempDir(), "new")
	place, key := "file://"+store, keys.BackupFile(old)
	must(t, os.Remove(key)) // An earlier build's init made none.
	kept, rejected, cancelled := newOrder("kept", "ann", "d0005", 4), newOrder("rejected", "ann", "d0005", 1), newOrder("cancelled", "cy", "d0003", 1)
	keptAs, rejectedAs := c.caller.place("a1", kept), c.caller.place("a1", rejected)
	traffic := c.play()
	c.says(old, true, "Keep a copy", "backup", "--to", place)
	c.caller.cancel("a1", cancelled)
	c.says(old, true, "backup 0000000002", "backup", "--to", place)
	c.says(old, true, "The backup of cell a is", "status")
	if reads := slices.DeleteFunc(c.trail("--hospital", "h900", "--patient", "ann"), func(e trailEntry) bool { return e.What != "backup" }); len(reads) != 2 {
		t.Errorf("each of her two records was read once, and her trail has %+v", reads)
	}

	lost, overridden, cancelledLater := newOrder("lost", "bob", "d0005", 4), newOrder("overridden", "bob", "d0005", 1), newOrder("later", "di", "d0003", 1)
	c.caller.place("a1", lost)
	c.caller.place("a1", overridden)
	c.caller.override("a1", overridden)
	c.caller.cancel("a1", cancelledLater)
	told := c.events("a1", "")
	traffic.finish()
	c.kill(c.named(false)...)
	c.kill(c.named(true)...)
	c.restart(c.named(true)...)

	c.says(dir, false, "key is missing", "restore", "--from", place)
	c.says(dir, true, "is whole", "backup", "--to", place, "--verify", "--key", key)
	c.says(dir, true, "The authority is new", "restore", "--from", place, "--key", key, "--configuration")
	next := c.successor(dir)
	c.says(dir, true, "you attest", "restore", "--from", place)
	must(t, next.StartAll())
	if output, err := next.unfence(); err == nil || !strings.Contains(output, `tokens ["operator"] may have been revoked`) {
		t.Fatalf("nothing knows whether the old token was revoked, and it gave %s (%v)", output, err)
	}
	if output, err := next.unfence("--tokens-checked"); err != nil {
		t.Fatal(output)
	}

	if got, too := next.caller.place("a2", kept), next.caller.place("a3", rejected); !bytes.Equal(got.body, keptAs.body) || !bytes.Equal(too.body, rejectedAs.body) {
		t.Errorf("the records are now %v and %v", got, too)
	}
	for what, test := range map[string]struct {
		got  answer
		want string
	}{
		"an order that was cancelled before the backup": {next.caller.place("a1", cancelled), `"reason":"cancelled"`},
		"a dose from the lost time":                     {next.caller.place("a1", lost), `"state":"dispensed"`},
		"the order that was overridden then":            {next.caller.place("a1", overridden), `"reason":"unknown"`},
		"its override":                                  {next.caller.override("a1", overridden), `"state":"dispensed"`},
		"an order whose cancellation was lost":          {next.caller.place("a1", cancelledLater), "may have been cancelled"},
	} {
		if !bytes.Contains(test.got.body, []byte(test.want)) {
			t.Errorf("%s got %v", what, test.got)
		}
	}
	next.wantDoses("bob", 2)
	if got := next.read("a1", "/v1/hospitals/h900/events?after="+told.Next); got.status != http.StatusGone {
		t.Errorf("a cursor from before the restore got %v", got)
	}
	toldAgain := next.events("a2", "").Events
	for _, was := range told.Events {
		if was.Kind != "failed" && !slices.ContainsFunc(toldAgain, func(now client.Event) bool { return now.ID == was.ID }) {
			t.Errorf("%+v is not among %+v", was, toldAgain)
		}
	}
	for _, attempt := range c.evidence().Attempts {
		if was := (answer{body: attempt.Body}).record(); attempt.Op == "order" && was.State == client.Dispensed {
			if now := next.caller.place("a4", attempt.Request).record(); now.State != was.State || now.Position != was.Position {
				t.Fatalf("%+v is now %+v", was, now)
			}
		}
	}
	c.wantEachPerformedOnce()
	c.says(dir, true, "backup 0000000003", "backup", "--to", place)
}

func TestRestoreRefusesClearlyAndOldMachinesAreFenced(t *testing.T) {
	c := startCell(t)
	dir, store, aside := c.deployment.Dir, t.TempDir(), t.TempDir()
	place := "file://" + store
	refuses := func(phrase string, more ...string) {
		t.Helper()
		c.says(dir, false, phrase, "restore", append([]string{"--from", place}, more...)...)
	}
	c.caller.place("a1", newOrder("kept", "ann", "d0003", 1))
	hasty := c.newCaller(http2)
	for hasty.http.Timeout = 200 * time.Millisecond; hasty.http.Timeout > 10*time.Millisecond; hasty.http.Timeout /= 2 {
		hasty.send("a2", http.MethodPost, "/v1/backup", []byte(`{}`))
	}
	c.says(dir, false, "not a directory", "backup", "--to", "file://"+c.deployment.File())
	c.says(dir, true, "", "backup", "--to", place, "--with-keys")
	c.awaitProbe("a2", "/metrics", http.StatusOK, "unidose_backup_age_seconds")
	if log, err := os.ReadFile(c.LogFile("a2")); err != nil || bytes.Contains(log, []byte("could not answer")) {
		t.Errorf("a backup that hung up is no fault of the replica's: %v\n%s", err, log)
	}
	lost := newOrder("lost", "bob", "d0003", 1)
	c.caller.place("a1", lost)
	refuses("is not empty")

	elsewhere := t.TempDir()
	if output := c.says(elsewhere, true, "", "restore", "--from", place, "--key", keys.BackupFile(dir), "--configuration"); strings.Contains(output, "is new") {
		t.Errorf("with the keys in the backup, it said %s", output)
	}
	c.kill(c.named(false)...)
	for _, name := range c.named(false) {
		if name == "a5" {
			refuses(c.member("a5").Data)
		}
		must(t, os.Rename(filepath.Join(dir, "data", name), filepath.Join(aside, name)))
	}
	other, err := layout.Init(c.deployment.App, t.TempDir(), layout.Options{})
	must(t, err)
	refuses("wrong key", "--key", keys.BackupFile(other.Dir))
	refuses("there is no backup", "--from", "file://"+aside)
	c.says(other.Dir, false, "another deployment", "restore", "--from", place, "--key", keys.BackupFile(dir))
	pieces, err := filepath.Glob(filepath.Join(store, "a", "*.piece"))
	must(t, err)
	must(t, os.Rename(pieces[0], filepath.Join(aside, "piece")))
	refuses("is partial")
	must(t, os.WriteFile(pieces[0], []byte("noise"), 0o600))
	refuses("is damaged")
	must(t, os.Rename(filepath.Join(aside, "piece"), pieces[0]))

	c.says(dir, true, "", "restore", "--from", place)
	refuses("is not empty")
	must(t, os.WriteFile(filepath.Join(c.member("a2").Data, "RESTORING"), nil, 0o600)) // It died at its very last step.
	c.restart("a2")
	c.awaitRefusal("a2", "was interrupted")
	c.says(dir, true, "", "restore", "--from", place)

	// Four old replicas return with their shims, and meet one new replica, which has never had a leader.
	for _, name := range without(c.named(false), "a5") {
		must(t, os.RemoveAll(filepath.Join(dir, "data", name)))
		must(t, os.Rename(filepath.Join(aside, name), filepath.Join(dir, "data", name)))
		c.restart(name)
	}
	c.awaitServing()
	c.restart("a5")
	c.awaitStatus("replica 5 saw entry")
	c.kill("a5")
	must(t, os.Remove(c.LogFile("a5"))) // It may have stopped as diverged by now.
	c.says(dir, false, "it is fenced", "backup", "--to", place)
	c.says(dir, true, "backup 0000000001", "backup", "--to", place, "--verify")
}

func TestTwoCellsAreRestoredFromTheMiddleOfAMove(t *testing.T) {
	c := startCell(t)
	dir, place := c.deployment.Dir, "file://"+t.TempDir()
	before, after := newOrder("before", "ann", "d0005", 2), newOrder("after", "ann", "d0005", 2) // Its daily limit is 4.
	c.caller.place("a1", before)
	b := c.grow()
	mover := c.byHand(c.caller.token, "h900")
	mover.step("b1", "copy", mover.lastPage(0), http.StatusNoContent)
	c.says(dir, true, "cell b: backup", "backup", "--to", place)
	eventually(t, func() error { _, err := c.command("move", "h900", "b"); return err })
	c.caller.place("a1", after)

	restore := func(phrase string, lost ...*cluster.Cluster) {
		each := func(do func(*cluster.Cluster, config.Node)) {
			for _, nodes := range lost {
				for _, node := range nodes.Nodes() {
					if node.Role != config.RoleStandin {
						do(nodes, node)
					}
				}
			}
		}
		each(func(nodes *cluster.Cluster, node config.Node) {
			must(t, nodes.Kill(node.Name))
			must(t, os.RemoveAll(node.Data))
		})
		c.says(dir, true, phrase, "restore", "--from", place)
		each(func(nodes *cluster.Cluster, node config.Node) { must(t, nodes.Start(node.Name)) })
	}
	unfence := func(cells ...string) {
		for _, cell := range cells {
			if output, err := c.unfenceCell(cell); err != nil {
				t.Fatal(output)
			}
		}
		c.caller.place("a1", before)
		c.caller.place("a1", after)
		if next := c.caller.place("a3", newOrder(fmt.Sprint("more", len(cells)), "ann", "d0005", 1)); next.record().Reason != "dose_limit" {
			t.Fatalf("one more dose got %v", next)
		}
		c.wantEachPerformedOnce()
	}
	restore("cell a: left alone", b)
	unfence("b")
	restore("cell a: filled", c.Cluster, b)
	unfence("a", "b")
}

func TestARestoreOnOneHostLeavesAloneACellThatStillRuns(t *testing.T) {
	c := startCell(t, onHosts)
	from := []string{"--from", "file://" + t.TempDir(), "--key", keys.BackupFile(c.deployment.Dir)}
	c.says(c.deployment.Dir, true, "", "backup", "--to", from[1])
	host, err := config.Load(c.deployment.App, c.folderOf("a1"))
	must(t, err)
	c.kill("a1")
	must(t, os.RemoveAll(host.Cells[0].Replicas[0].Data))
	c.says(host.Dir, false, "it still runs", "restore", from...)
	c.kill(without(replicas, "a1")...)
	c.says(host.Dir, true, "filled", "restore", from...)
}

func TestARestoreOfTheConfigurationThatDiedBeforeItsBundlesIsRunAgain(t *testing.T) {
	c := startCell(t, onHosts)
	place, dir := "file://"+t.TempDir(), t.TempDir()
	c.says(c.deployment.Dir, true, "", "backup", "--to", place)
	flags := []string{"--from", place, "--key", keys.BackupFile(c.deployment.Dir), "--configuration"}
	c.says(c.deployment.Dir, false, "has a configuration already", "restore", flags...)
	c.says(dir, true, "", "restore", flags...)
	must(t, os.RemoveAll(layout.BundleDir(dir, "")))
	c.says(dir, true, "", "restore", flags...)
	if _, err := config.Load(c.deployment.App, layout.BundleDir(dir, c.member("a1").Host)); err != nil {
		t.Error(err)
	}
}
