package store

import (
	"os"
	"path/filepath"
	"testing"

	"larchfield.example/unidose/internal/core/wire"
)

func TestAStartThatCanKeepNoMarkerRemovesTheOneThatWasLeft(t *testing.T) {
	earlier := &marker{path: filepath.Join(t.TempDir(), "a1"), boot: []byte("this boot")}
	if err := earlier.write(&wire.Marker{Incarnation: 1, Syncs: 3}); err != nil {
		t.Fatal(err)
	}
	defer earlier.file.Close()
	blind := &marker{path: earlier.path}
	if err := blind.write(&wire.Marker{Incarnation: 2, Syncs: 1}); err != nil {
		t.Fatal(err)
	}
	if left := earlier.read(); left != nil {
		t.Errorf("%v would vouch for a copy of the disk from before that start", left)
	}
}

func TestAStartThatCannotLookForAnOldMarkerMustNotWrite(t *testing.T) {
	// Permissions would not keep root out, but a link to itself does.
	dir := filepath.Join(t.TempDir(), "markers")
	if err := os.Symlink(dir, dir); err != nil {
		t.Fatal(err)
	}
	if newMarker(dir, "a1").write(nil) == nil {
		t.Error("it went on, though a marker may be there")
	}
}

func TestAReplicaGoesOnWhereThereCanBeNoMarker(t *testing.T) {
	if err := newMarker(filepath.Join(os.DevNull, "markers"), "a1").write(&wire.Marker{Incarnation: 1}); err != nil {
		t.Error(err)
	}
}
