package e2e

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/lab/history"
	"larchfield.example/unidose/internal/node/transport"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/keys"
)

// shortLog makes a replica that is a moment behind need a snapshot.
func shortLog(d *config.Deployment) { d.KeepLogBytes = 16 << 10 }

// proveWhole has a replica answer for every order so far, and then makes it one of
// the only three. The audit compares its answers with those given before.
func (c *cell) proveWhole(name string) {
	c.t.Helper()
	orders := map[history.Request]bool{}
	for _, attempt := range c.evidence().Attempts {
		if attempt.Op == "order" {
			orders[attempt.Request] = true
		}
	}
	var reading sync.WaitGroup
	readers := make(chan struct{}, 32)
	for order := range orders {
		readers <- struct{}{}
		reading.Go(func() {
			defer func() { <-readers }()
			if got := insist(func() answer { return c.caller.get(name, order) }); got.status != http.StatusOK {
				c.t.Errorf("%s has lost order %s: %v", name, order.OrderID, got)
			}
		})
	}
	reading.Wait()
	c.awaitServing()
	c.kill(without(replicas, name)[:2]...)
	c.play().finish()
	c.auditAllAcknowledged()
}

func TestAReplicaWithAWipedOrOlderDiskCatchesUp(t *testing.T) {
	for _, test := range []struct {
		name            string
		older, snapshot bool
	}{
		{"wiped, from the log", false, false},
		{"wiped, from a snapshot", false, true},
		{"older, from the log", true, false},
		{"older, from a snapshot", true, true},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := startCell(t, func(d *config.Deployment) {
				if test.snapshot {
					shortLog(d)
				}
			})
			traffic := c.play()
			victim := c.byRank()[1]
			data, backup := c.member(victim).Data, filepath.Join(c.deployment.Dir, "backup")
			must(t, os.Mkdir(backup, 0o700))
			if test.older {
				c.kill(victim)
				must(t, os.CopyFS(backup, os.DirFS(data)))
				c.restart(victim)
				c.awaitServing()
				traffic.awaitAcknowledged()
			}
			c.kill(victim)
			must(t, os.RemoveAll(data))
			must(t, os.Rename(backup, data))
			traffic.awaitAcknowledged()

			logged := len(c.log(victim))
			c.restart(victim)
			c.awaitServing()
			traffic.finish()
			if took := strings.Contains(c.log(victim)[logged:], "installing a snapshot"); took != test.snapshot {
				t.Errorf("%s took a snapshot: %v", victim, took)
			}
			c.proveWhole(victim)
		})
	}
}

func middle(contents []byte) int { return len(contents) / 2 }

// Every write in a file of the log begins with the same stamp, and then its checksum.
const stampBytes = 8

func inLastWrite(log []byte) int       { return bytes.LastIndex(log, log[:stampBytes]) + stampBytes }
func inWriteBeforeLast(log []byte) int { return bytes.LastIndex(log, log[:stampBytes]) - 1 }

// flip inverts a byte in each file that matches.
func flip(t *testing.T, pattern string, at func(contents []byte) int) {
	t.Helper()
	paths, err := filepath.Glob(pattern)
	must(t, err)
	flipped := 0
	for _, path := range paths {
		contents, err := os.ReadFile(path)
		must(t, err)
		if len(contents) > 0 {
			contents[at(contents)] ^= 0xff
			must(t, os.WriteFile(path, contents, 0o600))
			flipped++
		}
	}
	if flipped == 0 {
		t.Fatalf("there is no %s to damage", pattern)
	}
}

func TestAReplicaWithACorruptedDiskCatchesUp(t *testing.T) {
	for name, damage := range map[string]struct {
		pattern string
		at      func(contents []byte) int
		// noticed is what the replica must then say, which shows that the flip hit its mark.
		noticed string
	}{
		"label":              {"label", middle, "its label can't be read"},
		"log":                {"log/*.log", middle, ""},
		"log's kept entries": {"log/*.log", inWriteBeforeLast, "entries are missing from the log"},
		"log's last write":   {"log/*.log", inLastWrite, ""},
		"state tables":       {"state/*.sst", middle, ""},
		"state's records":    {"state/records-*.items", middle, ""},
		"state WAL":          {"state/*.log", middle, ""},
		"state manifest":     {"state/MANIFEST-*", middle, ""},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCell(t, shortLog)
			traffic := c.play()
			victim := c.byRank()[1]
			// A start moves what was in the WAL into tables.
			c.kill(victim)
			c.restart(victim)
			c.awaitServing()
			traffic.awaitAcknowledged()

			c.kill(victim)
			flip(t, filepath.Join(c.member(victim).Data, damage.pattern), damage.at)
			logged := len(c.log(victim))
			c.restart(victim)
			traffic.finish()
			eventually(t, func() error {
				if !strings.Contains(c.log(victim)[logged:], damage.noticed) {
					return fmt.Errorf("%s has not said %q", victim, damage.noticed)
				}
				return nil
			})
			c.proveWhole(victim)
		})
	}
}

// awaitRefusal waits for a node to stop by itself, with status 1 and a last word
// that mentions each of the phrases.
func (c *cell) awaitRefusal(name string, phrases ...string) {
	c.t.Helper()
	eventually(c.t, func() error {
		if c.PID(name) != 0 {
			return fmt.Errorf("%s is still running", name)
		}
		return nil
	})
	for _, phrase := range append(phrases, "exit status 1") {
		if err := c.Crashed(); err == nil || !strings.Contains(err.Error(), phrase) {
			c.t.Errorf("want %q in: %v", phrase, err)
		}
	}
}

func TestAnotherReplicasDiskIsRefused(t *testing.T) {
	c := startCell(t)
	traffic := c.play()
	c.kill("a1", "a2")
	swap := func() {
		one, other, aside := c.member("a1").Data, c.member("a2").Data, filepath.Join(c.deployment.Dir, "aside")
		for _, move := range [][2]string{{one, aside}, {other, one}, {aside, other}} {
			must(t, os.Rename(move[0], move[1]))
		}
	}
	swap()
	c.restart("a1")
	c.awaitRefusal("a1", "replica a1", "replica a2")

	swap()
	c.restart("a1", "a2")
	traffic.finish()
	c.proveWhole("a2")
}

func TestADiskOfAnotherFormatIsRefused(t *testing.T) {
	c := startCell(t)
	traffic := c.play()
	c.kill("a1")
	path := filepath.Join(c.member("a1").Data, "label")
	original, err := os.ReadFile(path)
	must(t, err)
	label := fmt.Sprintf("format 999, deployment %s, replica a1", c.deployment.ID)
	must(t, os.WriteFile(path, fmt.Appendf(nil, "%s\n%08x\n", label, crc32.ChecksumIEEE([]byte(label))), 0o600))
	c.restart("a1")
	c.awaitRefusal("a1", "format 999")

	must(t, os.WriteFile(path, original, 0o600))
	c.restart("a1")
	traffic.finish()
	c.proveWhole("a1")
}

func TestASnapshotThatHasStalledHoldsUpNoOther(t *testing.T) {
	c := startCell(t, shortLog)
	traffic := c.play()
	traffic.awaitAcknowledged()
	ranked := c.byRank()
	victim, stalled, others := ranked[1], ranked[2], without(replicas, ranked[1])
	c.kill(victim)
	must(t, os.RemoveAll(c.member(victim).Data))
	for _, name := range others {
		must(t, c.Pause(name))
	}
	c.restart(victim)

	identity, err := keys.Load(c.deployment.Dir, stalled)
	must(t, err)
	var conn *transport.Conn
	eventually(t, func() error {
		conn, err = transport.Dial(t.Context(), identity, victim, c.member(victim).Peer, transport.Snapshot)
		return err
	})
	defer conn.Close()
	conn.Send(&wire.SnapshotOffer{})
	go func() { // A byte a second outlasts any timeout.
		for err := error(nil); err == nil; time.Sleep(time.Second) {
			_, err = conn.Write([]byte{0})
		}
	}()
	for _, name := range others {
		must(t, c.Resume(name))
	}
	c.awaitServing()
	traffic.finish()
	c.proveWhole(victim)
}
