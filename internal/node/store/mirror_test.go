package store_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/node/store"
)

const (
	pebbleLogs      = "state/*.log"
	pebbleManifests = "state/MANIFEST-??????"
)

// newMirroredDisk has four checkpoints in a table, and four in several blocks of Pebble's log.
func newMirroredDisk(t *testing.T) *disk {
	d := newLog(t, 1)
	for index := uint64(1); index <= 8; index++ {
		if d.checkpoint(index, engine.Write{Key: "long", Value: bytes.Repeat([]byte{'x'}, 20<<10)}); index == 4 {
			d.reopen()
		}
	}
	d.borrowFrom()
	return d
}

func (d *disk) lastOf(pattern string) string {
	paths, err := filepath.Glob(filepath.Join(d.options.Dir, pattern))
	must(d.t, err)
	return paths[len(paths)-1]
}

func editFile(t testing.TB, path string, edit func([]byte) []byte) {
	contents, err := os.ReadFile(path)
	must(t, errors.Join(err, os.WriteFile(path, edit(contents), 0o600)))
}

func (d *disk) wantAllCheckpoints() {
	d.t.Helper()
	if d.reopen(); d.saved.SetAside || d.saved.Checkpoint.GetIndex() != 8 || !d.has("record1") {
		d.t.Fatalf("it came back with the checkpoint %v", d.saved.Checkpoint)
	}
}

func TestAFileThatNoPeerHasIsMendedFromItsMirror(t *testing.T) {
	for _, pattern := range []string{"label", pebbleLogs, pebbleManifests, "state/OPTIONS-*"} {
		for how, damage := range map[string]func(path string){
			"its start":  func(path string) { editFile(t, path, flipAt(0)) },
			"its middle": func(path string) { editFile(t, path, flipAt(4)) },
			"its end":    func(path string) { editFile(t, path, flipAt(8)) },
			"emptied":    func(path string) { editFile(t, path, emptied) },
			"removed":    func(path string) { must(t, os.Remove(path)) },
		} {
			t.Run(fmt.Sprint(pattern, " ", how), func(t *testing.T) {
				d := newMirroredDisk(t)
				d.close()
				damage(d.lastOf(pattern))
				d.wantAllCheckpoints()
			})
		}
	}
}

func TestAFileAndItsMirrorMayBothBeDamaged(t *testing.T) {
	d := newMirroredDisk(t)
	d.close()
	path := d.lastOf(pebbleLogs)
	editFile(t, path, func(b []byte) []byte { return flipAt(1)(flipAt(5)(b)) })
	editFile(t, path+".mirror", func(b []byte) []byte { return flipAt(3)(flipAt(7)(b)) })
	d.wantAllCheckpoints()
}

func TestAnUnreadablePageIsMendedFromTheMirror(t *testing.T) {
	for _, pattern := range []string{pebbleLogs, pebbleManifests} {
		d := newMirroredDisk(t)
		d.close()
		info, err := os.Stat(d.lastOf(pattern))
		must(t, errors.Join(err, os.Link(d.lastOf(pattern), filepath.Join(t.TempDir(), "held"))))
		store.OpenOn(t, badSectorFS{vfs.Default, info})
		if d.wantAllCheckpoints(); !d.Mended() {
			t.Errorf("%s was not mended", pattern)
		}
	}
}

func TestDamageThatASnapshotFindsIsMendedFromTheMirror(t *testing.T) {
	for pattern, eighths := range map[string]int{pebbleLogs: 3, pebbleManifests: 3, "state/OPTIONS-*": 0} {
		d := newMirroredDisk(t)
		editFile(t, d.lastOf(pattern), flipAt(eighths))
		found := d.SendSnapshot(io.Discard)
		if found == nil {
			t.Fatalf("the damage to %s was not found", pattern)
		}
		for range 2 { // The note may outlive the damage.
			must(t, d.Condemn(found))
			d.wantAllCheckpoints()
		}
	}
}

func TestAnUnreadableMirrorHarmsNoSoundDisk(t *testing.T) {
	for _, pattern := range []string{pebbleLogs, pebbleManifests} {
		d := newMirroredDisk(t)
		d.close()
		mirror := d.lastOf(pattern) + ".mirror"
		store.OpenOn(t, errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if isRead := op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt; isRead && op.Path == mirror {
				return &os.PathError{Op: "read", Path: op.Path, Err: syscall.EIO}
			}
			return nil
		})))
		d.options.Fail = func(err error) { panic(err) } // Open would never return.
		d.wantAllCheckpoints()
	}
}
