package store_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/node/store"
)

// run has the disk keep an executable with those contents, and removes the original.
func (d *disk) run(contents string) (build uint64) {
	executable := filepath.Join(d.t.TempDir(), "unidose")
	must(d.t, os.WriteFile(executable, []byte(contents), 0o700))
	build, err := store.HashBuild(executable)
	must(d.t, err)
	must(d.t, d.KeepBuild(build, executable))
	must(d.t, os.Remove(executable))
	return build
}

func TestAKeptBuildIsTriedOnceForAnEntryAndOnlyIfItIsWhole(t *testing.T) {
	d := newDisk(t)
	build := d.run("old")
	path, err := d.FallBack(build, 7)
	must(t, err)
	d.reopen()
	if _, err := d.FallBack(build, 7); err == nil {
		t.Error("it was tried twice at one entry")
	}
	_, err = d.FallBack(build, 8)
	must(t, err)

	must(t, os.WriteFile(path, []byte("other"), 0o700))
	if _, err := d.FallBack(build, 9); err == nil {
		t.Error("other bytes passed for the build")
	}
	d.run("old")
	_, err = d.FallBack(build, 9)
	must(t, err)
}

// The replica stops in order to execute the copy, and would stay down. A noexec mount is refused by the same call.
func TestNoReplicaGoesBackToACopyThatMayNotBeExecuted(t *testing.T) {
	d := newDisk(t)
	build := d.run("old")
	must(t, os.Chmod(filepath.Join(d.options.Dir, "builds", store.BuildName(build)), 0o600))
	if _, err := d.FallBack(build, 7); err == nil {
		t.Error("it would have stopped for nothing")
	}
	d.run("old")
	_, err := d.FallBack(build, 7)
	must(t, err)
}

func TestNoCopyTakesTheLastRoomOnADisk(t *testing.T) {
	store.CrowdDisks(t)
	d, executable := newDisk(t), filepath.Join(t.TempDir(), "unidose")
	must(t, os.WriteFile(executable, []byte("old"), 0o700))
	build, err := store.HashBuild(executable)
	must(t, err)
	err = d.KeepBuild(build, executable)
	if copies, _ := os.ReadDir(filepath.Join(d.options.Dir, "builds")); err == nil || len(copies) > 0 {
		t.Errorf("it made %d copies, and returned %v", len(copies), err)
	}
}

func TestOnlyTheThreeBuildsThatRanLastAreKept(t *testing.T) {
	d := newDisk(t)
	var builds []uint64
	for i := range 5 {
		builds = append(builds, d.run(fmt.Sprint(i)))
		ranAt := time.Unix(int64(1000+i), 0)
		must(t, os.Chtimes(filepath.Join(d.options.Dir, "builds", store.BuildName(builds[i])), ranAt, ranAt))
	}
	for i, build := range builds {
		if _, err := d.FallBack(build, 1); (err == nil) != (i >= 2) {
			t.Errorf("build %d: %v", i, err)
		}
	}
}

func TestTheNoteOfHowFarAReplicaHasActedOutlivesItsProcess(t *testing.T) {
	d := newDisk(t)
	acted := &wire.Digest{Index: 7, Value: 8, Stretch: 9}
	must(t, d.NoteActed(acted))
	if d.reopen(); !d.saved.Acted.EqualVT(acted) {
		t.Errorf("the note is %v", d.saved.Acted)
	}
}
