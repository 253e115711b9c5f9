package store_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"larchfield.example/unidose/internal/core/archive"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/node/migrate/migratetest"
	"larchfield.example/unidose/internal/node/store"
	"larchfield.example/unidose/pharmacy/pharmacytest"
)

// oldDisk returns a replica's disk in a deployment that a released build left.
func oldDisk(t *testing.T, deployment, name string) *disk {
	d := closedDisk(t)
	d.options.Dir, d.options.Name = filepath.Join(deployment, "data", name), name
	label, err := os.ReadFile(filepath.Join(d.options.Dir, "label"))
	must(t, err)
	d.options.Deployment = strings.TrimSuffix(strings.Fields(string(label))[3], ",")
	return d
}

func (d *disk) upgrade() error {
	return store.Upgrade(d.options, d.options.Name[:1], pharmacytest.Rules, func(engine.Disk, *wire.Checkpoint) error { return nil })
}

// upgraded returns all that the replica would start from.
func (d *disk) upgraded() map[string]string {
	must(d.t, d.upgrade())
	d.reopen()
	defer d.close()
	if len(d.saved.Entries) > 0 || d.saved.Loss() != "" {
		d.t.Errorf("it has %d old entries, and the loss %q", len(d.saved.Entries), d.saved.Loss())
	}
	all := map[string]string{"checkpoint": string(wire.Marshal(d.saved.Checkpoint))}
	for key, err := d.Next(""); key != ""; key, err = d.Next(key) {
		value, getErr := d.Get(key)
		must(d.t, errors.Join(err, getErr))
		all[key] = string(value)
	}
	delete(all, "\x00manifest") // It has the disk's own secret.
	for _, kind := range kinds {
		log := d.Archive().Reader(kind)
		for slot := log.Expired() + 1; slot <= log.Last(); slot++ {
			item, _ := log.At(slot)
			latest, _ := log.Latest(item.Group, item.Name)
			all[fmt.Sprint(kind, slot)] = fmt.Sprint(item, latest.Slot)
		}
		must(d.t, log.Err())
	}
	return all
}

// filesIn leaves out the folder of an upgrade that is under way.
func filesIn(t testing.TB, dir string) map[string]string {
	files := map[string]string{}
	must(t, fs.WalkDir(os.DirFS(dir), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || strings.HasPrefix(path, "upgrade/") {
			return err
		}
		contents, err := os.ReadFile(filepath.Join(dir, path))
		files[path] = string(contents)
		return err
	}))
	return files
}

func forEachFormat(t *testing.T, test func(t *testing.T, deployment string)) {
	forEachOf(t, migratetest.Releases(), test)
}

func forEachOf(t *testing.T, releases []string, test func(t *testing.T, deployment string)) {
	for _, release := range releases {
		t.Run(release, func(t *testing.T) { test(t, migratetest.Unpack(t, "../../..", release)) })
	}
}

func TestReplicasThatStoppedTogetherUpgradeToOneState(t *testing.T) {
	forEachFormat(t, func(t *testing.T, deployment string) {
		want := oldDisk(t, deployment, "a1").upgraded()
		for _, name := range []string{"a2", "a3", "a4", "a5"} {
			if got := oldDisk(t, deployment, name).upgraded(); len(want) < 200 || !maps.Equal(got, want) {
				t.Errorf("%s has %d keys, which are not the %d of a1", name, len(got), len(want))
			}
		}
	})
}

func TestACrashAtAnyStepOfAnUpgradeLosesNothing(t *testing.T) {
	forEachFormat(t, func(t *testing.T, deployment string) {
		d := oldDisk(t, deployment, "a1")
		before, crashes := filesIn(t, d.options.Dir), map[string]string{}
		store.WatchUpgrades(t, func(step string) {
			crashes[step] = t.TempDir()
			must(t, os.CopyFS(crashes[step], os.DirFS(d.options.Dir)))
		})
		want := d.upgraded()
		store.WatchUpgrades(t, func(string) {})
		if len(crashes) != 9 {
			t.Errorf("the steps were %v", crashes)
		}
		for step, dir := range crashes {
			if files := filesIn(t, dir); files["label"] == before["label"] && !maps.Equal(files, before) {
				t.Errorf("when it had %s, the previous build's disk had changed", step)
			}
			d.options.Dir = dir
			if !maps.Equal(d.upgraded(), want) {
				t.Errorf("a crash when it had %s left another state", step)
			}
		}
	})
}

func TestADiskThatCanNotBeUpgradedIsLeftAsItIs(t *testing.T) {
	forEachFormat(t, func(t *testing.T, deployment string) {
		early, clean := oldDisk(t, deployment, "b1"), oldDisk(t, deployment, "b5")
		before := filesIn(t, deployment)
		if _, unclean := errors.AsType[*store.UncleanError](early.upgrade()); !unclean {
			t.Error("a replica that was stopped before its cell was not refused as unclean")
		}
		refusal := errors.New("the rules refuse it")
		if err := store.Upgrade(clean.options, "b", pharmacytest.Rules, func(engine.Disk, *wire.Checkpoint) error { return refusal }); !errors.Is(err, refusal) {
			t.Errorf("a failed check gave %v", err)
		}
		if err := clean.open(); err == nil || !strings.Contains(err.Error(), "converts it") {
			t.Errorf("opening it without an upgrade gave %v", err)
		}
		if !maps.Equal(filesIn(t, deployment), before) {
			t.Error("the files have changed")
		}
	})
}

func TestRecordsKeepTheirSlotsIfEarlierOnesHadExpired(t *testing.T) {
	const expired = 21
	deployment := migratetest.Unpack(t, "../../..", 11)
	whole, d := oldDisk(t, deployment, "a1").upgraded(), oldDisk(t, deployment, "a2")
	state, err := pebble.Open(filepath.Join(d.options.Dir, "state"), &pebble.Options{})
	must(t, err)
	catalog, closer, err := state.Get([]byte("\x00catalog"))
	must(t, err)
	catalog = append(binary.BigEndian.AppendUint64(nil, expired), catalog[8:]...)
	must(t, errors.Join(closer.Close(), state.Set([]byte("\x00catalog"), catalog, pebble.Sync), state.Close()))

	got, slot := d.upgraded(), 1
	for ; whole[fmt.Sprint(archive.Records, slot)] != ""; slot++ {
		if key := fmt.Sprint(archive.Records, slot); (got[key] == whole[key]) != (slot > expired) {
			t.Errorf("slot %d has %.40q", slot, got[key])
		}
	}
	if slot <= expired+1 {
		t.Errorf("the disk has only %d records", slot-1)
	}
}

func TestAFlippedBitInAnOldRecordSetsTheDiskAside(t *testing.T) {
	forEachOf(t, migratetest.WithoutArchive, func(t *testing.T, deployment string) {
		d := oldDisk(t, deployment, "a1")
		flipBit(t, filepath.Join(d.options.Dir, "state", "0000000000000000.records"), 100)
		d.wantKeptUntilGivenUp()
	})
}

// wantKeptUntilGivenUp is for a damaged disk, which the build that wrote it might still mend.
func (d *disk) wantKeptUntilGivenUp() {
	d.t.Helper()
	before := filesIn(d.t, d.options.Dir)
	damage := d.upgrade()
	if !errors.Is(damage, replica.ErrDamaged) || !maps.Equal(filesIn(d.t, d.options.Dir), before) {
		d.t.Fatalf("its files have changed, or the upgrade gave %v", damage)
	}
	must(d.t, store.GiveUp(d.options, damage))
	if d.reopen(); d.saved.Loss() != replica.SetAside {
		d.t.Errorf("it has the loss %q", d.saved.Loss())
	}
}

func TestADiskWithAnArchiveKeepsItsFilesOfRecords(t *testing.T) {
	forEachOf(t, migratetest.WithBackups, func(t *testing.T, deployment string) {
		d := oldDisk(t, deployment, "a1")
		for _, name := range []string{"records-0000000000000001.items", "entries-0000000000000001.items"} {
			path := filepath.Join(d.options.Dir, "state", name)
			before, err := os.Stat(path)
			must(t, err)
			defer func() {
				if after, err := os.Stat(path); err != nil || !os.SameFile(before, after) || !after.ModTime().Equal(before.ModTime()) {
					t.Errorf("%s was written again (%v)", name, err)
				}
			}()
		}
		d.upgraded()
	})
}

func TestDamageThatAMirrorMendsDoesNotStopAnUpgrade(t *testing.T) {
	deployment := migratetest.Unpack(t, "../../..", "12-library-2")
	want := oldDisk(t, deployment, "a1").upgraded()
	for name, file := range map[string]string{"a2": "label", "a3": "state/000002.log", "a4": "state/MANIFEST-000001"} {
		d := oldDisk(t, deployment, name)
		flipBit(t, filepath.Join(d.options.Dir, file), 20)
		if !maps.Equal(d.upgraded(), want) {
			t.Errorf("damage to %s left another state", file)
		}
	}
}

func TestExamineFindsWhatWouldStopAnUpgradeAndChangesNothing(t *testing.T) {
	deployment := migratetest.Unpack(t, "../../..", "12-library-2")
	sound, foreign, damaged := oldDisk(t, deployment, "a1"), oldDisk(t, deployment, "a2"), oldDisk(t, deployment, "a3")
	foreign.options.Deployment = "another"
	must(t, store.GiveUp(damaged.options, replica.ErrDamaged))
	before := filesIn(t, deployment)
	sound.options.KeepLogBytes = 1 << 30 // A new log takes far less.
	store.FillDisks(t, 500<<20)
	if _, err := store.Examine(sound.options); err == nil || !strings.Contains(err.Error(), "no room for new tasks") {
		t.Errorf("a disk on which the cell would refuse every task gave %v", err)
	}
	store.FillDisks(t, 1<<30+1<<20)
	if format, err := store.Examine(sound.options); format != 12 || err != nil {
		t.Errorf("a sound disk gave format %d, and %v", format, err)
	}
	store.FillDisks(t, 1<<20)
	for d, want := range map[*disk]string{sound: "are free", foreign: "is labelled", damaged: "DAMAGED"} {
		if _, err := store.Examine(d.options); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gave %v, want %q", d.options.Name, err, want)
		}
	}
	if !maps.Equal(filesIn(t, deployment), before) {
		t.Error("the files have changed")
	}
}

func TestAnAbandonedDiskIsBlank(t *testing.T) {
	d := oldDisk(t, migratetest.Unpack(t, "../../..", 11), "b1")
	must(t, store.Abandon(d.options))
	if d.reopen(); d.saved.Loss() != replica.Blank || d.saved.Checkpoint != nil {
		t.Errorf("it has the loss %q, and the checkpoint at %d", d.saved.Loss(), d.saved.Checkpoint.GetIndex())
	}
}

func TestADamagedOldDiskIsSetAside(t *testing.T) {
	for release, file := range map[string]string{"11": "0000000000000000.records", "12-library-2": "records-0000000000000001.items"} {
		d := oldDisk(t, migratetest.Unpack(t, "../../..", release), "a1")
		must(t, os.Truncate(filepath.Join(d.options.Dir, "state", file), 10))
		d.wantKeptUntilGivenUp()
	}
}

func TestAMarkerOfFormat7StillCounts(t *testing.T) {
	d := oldDisk(t, migratetest.Unpack(t, "../../..", 7), "a1")
	boot, err := store.BootID()
	must(t, err)
	marker := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(boot, 5), 6)
	must(t, os.WriteFile(filepath.Join(d.options.MarkerDir, d.options.Deployment+"-a1"), marker, 0o600))
	must(t, d.upgrade())
	if d.reopen(); !d.saved.Marker.EqualVT(&wire.Marker{Incarnation: 5, Syncs: 6}) {
		t.Errorf("the marker is %v", d.saved.Marker)
	}
}
