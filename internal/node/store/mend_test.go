package store_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"larchfield.example/unidose/internal/core/archive"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/node/replicad"
	"larchfield.example/unidose/internal/node/store"
	"larchfield.example/unidose/internal/setup/config"
)

// newMendingDisk has peers whose copies are its own sound files, each with an edit.
func newMendingDisk(t *testing.T, edits ...func([]byte) []byte) (watchedDisk, map[string]string) {
	logger := slog.Default()
	t.Cleanup(func() { slog.SetDefault(logger) })
	slog.SetDefault(slog.New(slog.DiscardHandler))
	d := newWatchedDisk(t)
	d.runSteadily(5, 5) // The newest segment then has several blocks.
	d.close()
	defer d.reopen()
	sound := filesIn(t, d.options.Dir)
	d.options.Borrow = func(file string, mend func([]io.ReaderAt) error) error {
		var copies []io.ReaderAt
		for _, edit := range edits {
			copies = append(copies, bytes.NewReader(edit([]byte(sound["state/"+file]))))
		}
		return mend(copies)
	}
	return d, sound
}

func flipAt(eighths int) func([]byte) []byte {
	return func(b []byte) []byte {
		b[(len(b)-1)*eighths/8] ^= 1
		return b
	}
}

func emptied([]byte) []byte { return nil }

// meetDamage edits a file, and ends as a replica does whose snapshot finds that.
func (d watchedDisk) meetDamage(path string, edit func([]byte) []byte) {
	d.t.Helper()
	contents, err := os.ReadFile(path)
	must(d.t, errors.Join(err, os.WriteFile(path, edit(contents), 0o600)))
	if d.SendSnapshot(io.Discard) == nil {
		d.t.Fatalf("the damage to %s was not found", path)
	}
	must(d.t, d.Condemn(d.stopped()))
}

func TestEachFileOfASegmentIsMendedThoughNoPeerHasItWhole(t *testing.T) {
	d, sound := newMendingDisk(t, emptied, flipAt(0), flipAt(8))
	for name, whole := range sound {
		if !archive.IsFile(name) || !strings.Contains(name, "0000001.") && !strings.HasSuffix(d.newest("*.items"), name) {
			continue
		}
		for how, edit := range map[string]func([]byte) []byte{
			"its first byte": flipAt(0), "its middle": flipAt(4), "its last byte": flipAt(8), "all of it": emptied,
			"its second half, to zeros": func(b []byte) []byte { clear(b[len(b)/2:]); return b },
			"another file's frames":     func([]byte) []byte { return []byte(sound["state/"+filepath.Base(d.recordSegments()[1])]) },
		} {
			d.meetDamage(filepath.Join(d.options.Dir, name), edit)
			d.reopen()
			if mended, _ := os.ReadFile(filepath.Join(d.options.Dir, name)); d.saved.SetAside || !d.Mended() || string(mended) != whole {
				t.Fatalf("damage to %s was not mended: %s", name, how)
			}
		}
	}
	must(t, holds(d, steady(5)))
}

func TestATableIsMendedFromItsParity(t *testing.T) {
	for eighths := range 9 {
		d := newWatchedDisk(t) // It has one table, so none is being compacted.
		d.options.Borrow = func(string, func([]io.ReaderAt) error) error { return errors.New("no peer is needed") }
		if d.meetDamage(d.newest("*.sst"), flipAt(eighths)); eighths%2 == 0 { // A start may be the first to meet it.
			must(t, os.Remove(filepath.Join(d.options.Dir, "DAMAGED")))
		}
		if d.reopen(); d.Scrub(io.Discard) != nil {
			must(t, d.Condemn(d.stopped()))
			d.reopen()
		}
		if err := errors.Join(d.SendSnapshot(io.Discard), holds(d, steady(4))); d.saved.SetAside || err != nil {
			t.Fatalf("a flip at %d eighths was not mended: %v", eighths, err)
		}
	}
}

func TestEachTableHasItsParityAndLeavesNoneBehind(t *testing.T) {
	d := newDisk(t)
	for index := range uint64(12) { // Each start writes a table, and a few of those are compacted.
		d.checkpoint(index + 1)
		d.reopen()
	}
	if d.wantProtectedTables() >= 12 {
		t.Error("no table was removed")
	}
	snapshot, err := d.ReceiveSnapshot(bytes.NewReader(snapshotBytes(t)))
	must(t, err)
	must(t, d.Install(snapshot))
	snapshot.Discard()
	d.wantProtectedTables()
}

func TestAStartDeletesAParityWhoseTableHasGone(t *testing.T) {
	d := newWatchedDisk(t)
	must(t, os.WriteFile(filepath.Join(d.options.Dir, "state", "000000.sst.parity"), nil, 0o600))
	d.reopen()
	d.wantProtectedTables()
}

func (d *disk) wantProtectedTables() int {
	d.close()
	defer d.reopen()
	var tables, protected []string
	for name := range filesIn(d.t.(*testing.T), d.options.Dir) {
		if table, is := strings.CutSuffix(name, ".parity"); is {
			protected = append(protected, table)
		} else if strings.HasSuffix(name, ".sst") {
			tables = append(tables, name)
		}
	}
	slices.Sort(tables)
	if slices.Sort(protected); len(tables) == 0 || !slices.Equal(tables, protected) {
		d.t.Errorf("of the tables %v, these have parity: %v", tables, protected)
	}
	return len(tables)
}

func TestADiskIsSetAsideOnlyOnceItCannotBeMended(t *testing.T) {
	d, sound := newMendingDisk(t, flipAt(4))
	path, hopeless := d.recordSegments()[0], d.options.Borrow
	d.meetDamage(path, flipAt(4))

	stopped := errors.New("stopped while it waited")
	d.options.Borrow = func(string, func([]io.ReaderAt) error) error { return stopped }
	if err := d.open(); !errors.Is(err, stopped) || len(d.recordSegments()) == 0 {
		t.Fatalf("a replica that stopped waiting must leave its disk in place: %v", err)
	}
	d.options.Borrow = hopeless
	name := "state/" + filepath.Base(path)
	d.reopen()
	if d.close(); !d.saved.SetAside || filesIn(t, d.options.Dir)["damaged/"+name] != string(flipAt(4)([]byte(sound[name]))) {
		t.Error("the disk was not set aside as it was")
	}
}

func TestOnlyASegmentsFileIsLent(t *testing.T) {
	d := newWatchedDisk(t)
	items := filepath.Base(d.newest("*.items"))
	for name, lent := range map[string]bool{items: true, "../state/" + items: false, "../label": false, filepath.Base(d.newest("*.sst")): false} {
		if _, err := store.Lend(d.options.Dir, name).ReadAt(make([]byte, 1), 0); (err == nil) != lent {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// Pebble may report a bad table while the disk is being opened. That table is then mended, and compacted away before the replica stops.
func TestADiskIsKeptIfTheFileThatWasBlamedIsNoLongerPartOfIt(t *testing.T) {
	d, _ := newMendingDisk(t)
	for _, gone := range []string{"reading state/000001.sst", "reading the segment records-00000000000fffff"} {
		must(t, d.Condemn(fmt.Errorf("%w: %s: its checksum is wrong", replica.ErrDamaged, gone)))
		if d.reopen(); d.saved.SetAside {
			t.Fatalf("a sound disk was set aside for %s", gone)
		}
		must(t, holds(d, steady(5)))
	}
}

func TestADiskThatLacksATableWhichItNeedsIsSetAside(t *testing.T) {
	d, _ := newMendingDisk(t)
	must(t, d.Condemn(fmt.Errorf("%w: reading %s", replica.ErrDamaged, d.newest("*.sst"))))
	d.close()
	must(t, os.Remove(d.newest("*.sst")))
	if d.reopen(); !d.saved.SetAside || !d.KeepsDamaged() {
		t.Error("it was kept")
	}
}

// A vouch has no peers to borrow from, and is given when the cell can least spare a disk.
func TestAVouchLeavesADamagedDiskForItsReplicaToMend(t *testing.T) {
	d, _ := newMendingDisk(t, flipAt(0))
	d.meetDamage(d.recordSegments()[0], flipAt(8))
	d.close()
	offline := d.options
	offline.Borrow = replicad.StoreOptions(&config.Deployment{}, config.Replica{}, nil).Borrow
	if err := store.Vouch(offline, 1, replica.Word{}); err == nil || !strings.Contains(err.Error(), "start the replica, which mends it") {
		t.Errorf("the vouch gave %v", err)
	}
	if d.reopen(); d.saved.SetAside || !d.Mended() {
		t.Error("the disk was not mended afterwards")
	}
}

func TestAParityThatWasLostIsWrittenAgain(t *testing.T) {
	for when, tend := range map[string]func(watchedDisk){
		"at a start": func(d watchedDisk) { d.reopen() },
		"by a scrub": func(d watchedDisk) { must(t, d.Scrub(io.Discard)) },
	} {
		d := newWatchedDisk(t)
		d.reopen() // It now has nothing more to flush.
		path := d.newest("*.sst") + ".parity"
		whole, err := os.ReadFile(path)
		must(t, errors.Join(err, os.Truncate(path, 0)))
		tend(d)
		if again, err := os.ReadFile(path); !bytes.Equal(again, whole) {
			t.Errorf("it was not written again %s: %v", when, err)
		}
	}
}

func TestNoParityIsMadeOfADamagedTable(t *testing.T) {
	d := newWatchedDisk(t)
	table := d.newest("*.sst")
	must(t, os.Remove(table+".parity"))
	flipBit(t, table, 20)
	if d.Scrub(io.Discard) == nil || d.stopped() == nil {
		t.Error("the damage was not found")
	}
	if _, err := os.Stat(table + ".parity"); err == nil {
		t.Error("its parity now vouches for the damage")
	}
}
