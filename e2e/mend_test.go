package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// spoil inverts a byte in each of a replica's files that match, while it may be using them. Each replica has another place.
func (c *cell) spoil(name, pattern string) {
	c.t.Helper()
	paths, err := filepath.Glob(filepath.Join(c.member(name).Data, "state", pattern))
	if must(c.t, err); len(paths) == 0 {
		c.t.Fatalf("%s has no %s", name, pattern)
	}
	for _, path := range paths {
		contents, err := os.ReadFile(path)
		must(c.t, err)
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		must(c.t, err)
		at := len(contents) * int(name[1]-'0') / 6
		_, err = file.WriteAt([]byte{^contents[at]}, int64(at))
		must(c.t, err)
		must(c.t, file.Close())
	}
}

func (c *cell) playUntilFiveBlocksAreStored() {
	traffic := c.play()
	eventually(c.t, func() error { // Five places are then in five blocks.
		info, err := os.Stat(filepath.Join(c.member("a5").Data, "state", "records-0000000000000001.items"))
		if err == nil && info.Size() < int64(len(c.histories))*40<<10 {
			err = fmt.Errorf("only %d bytes are stored", info.Size())
		}
		return err
	})
	traffic.finish()
}

func (c *cell) wantAllMended() {
	for _, name := range replicas {
		if log := c.log(name); strings.Contains(log, "setting the disk aside") || !strings.Contains(log, "mended the disk") {
			c.t.Errorf("%s did not mend its disk:\n%s", name, log)
		}
	}
}

func TestACellWithABadBlockOnEveryDiskLosesNothing(t *testing.T) {
	c := startCell(t, shortLog)
	c.playUntilFiveBlocksAreStored()

	// All five find it as they start, so none has a peer that serves.
	c.kill(replicas...)
	for _, name := range replicas {
		c.spoil(name, "*.items")
	}
	c.restart(replicas...)
	c.awaitServing()

	// Nothing reads it until a wiped replica needs a snapshot, and then each leader in turn does.
	for _, name := range without(replicas, "a5") {
		c.spoil(name, "*.items")
		c.spoil(name, "*.sst")
	}
	c.kill("a5")
	must(t, os.RemoveAll(c.member("a5").Data))
	c.restart("a5")
	c.awaitLogged("a5", "installing a snapshot")
	c.awaitServing()
	c.wantAllMended()
	c.proveWhole("a5")
}

// Pebble reports a bad table from the background, which is a reason to stop. A replica that waits for a loan must still lend.
func TestACellStartsWithABadTableBesideEachBadBlock(t *testing.T) {
	c := startCell(t, shortLog)
	for range 2 { // Each start writes a table, and then compacts it with the last.
		c.playUntilFiveBlocksAreStored()
		c.kill(replicas...)
		if len(c.histories) == 2 {
			for _, name := range replicas {
				c.spoil(name, "records-*.items")
				c.spoil(name, "*.sst")
			}
		}
		c.restart(replicas...)
		c.awaitServing()
	}
	c.wantAllMended()
	c.proveWhole("a5")
}

func TestACellWithABadLabelLogAndManifestOnEveryDiskLosesNothing(t *testing.T) {
	c := startCell(t)
	c.play().finish()
	c.kill(replicas...)
	for _, name := range replicas {
		for _, pattern := range []string{"label", "state/*.log", "state/MANIFEST-??????"} {
			flip(t, filepath.Join(c.member(name).Data, pattern), middle)
		}
		flip(t, filepath.Join(c.member(name).Data, "log/*.log"), func(log []byte) int { return inLastWrite(log) * int(name[1]-'0') / 7 })
	}
	c.restart(replicas...)
	c.awaitServing()
	c.wantAllMended()
	c.proveWhole("a5")
}
