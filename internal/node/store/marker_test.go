package store

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"larchfield.example/unidose/internal/core/wire"
)

func TestAStartThatCanKeepNoMarkerRemovesTheOneThatWasLeft(t *testing.T) {
	earlier := &marker{bootFile{path: filepath.Join(t.TempDir(), "a1")}, []byte("this boot")}
	if err := earlier.write(&wire.Marker{Incarnation: 1, Syncs: 3}); err != nil {
		t.Fatal(err)
	}
	defer earlier.file.Close()
	blind := &marker{bootFile: bootFile{path: earlier.path}}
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

func TestAMarkerThatIsCleanedAwayIsMadeAgain(t *testing.T) {
	for name, clean := range map[string]func(path string) error{
		"the file goes":       os.Remove,
		"the folder goes":     func(path string) error { return os.RemoveAll(filepath.Dir(path)) },
		"the folder is moved": func(path string) error { return os.Rename(filepath.Dir(path), filepath.Dir(path)+".old") },
		"a longer file takes its place": func(path string) error {
			return errors.Join(os.Remove(path), os.WriteFile(path, make([]byte, 100), 0o600))
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMarker(filepath.Join(t.TempDir(), "markers"), "a1")
			if err := errors.Join(m.write(&wire.Marker{Syncs: 1}), clean(m.path), m.write(&wire.Marker{Syncs: 2})); err != nil {
				t.Fatal(err)
			}
			if got := m.read(); got.GetSyncs() != 2 {
				t.Errorf("after the second sync the marker is %v", got)
			}
			if moved := newMarker(filepath.Dir(m.path)+".old", "a1").read(); moved != nil {
				t.Errorf("if it were moved back, %v would vouch for an old disk", moved)
			}
		})
	}
}

func TestTheFolderOfMarkersMayGoBeforeOrAfterItsFirstUse(t *testing.T) {
	markers := filepath.Join(t.TempDir(), "markers")
	s, _, err := Open(Options{Dir: t.TempDir(), MarkerDir: markers, Deployment: "d", Name: "a1"})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	for count := uint64(1); count <= 2; count++ {
		if err := errors.Join(os.RemoveAll(markers), s.NoteActed(&wire.Digest{Index: count}), s.marker.write(&wire.Marker{Syncs: count})); err != nil {
			t.Fatal(err)
		}
		if s.readActed().GetIndex() != count || s.marker.read().GetSyncs() != count {
			t.Errorf("at %d the note is %v, and the marker %v", count, s.readActed(), s.marker.read())
		}
	}
}

func TestAReplicaGoesOnIfItsMarkerCannotBeMadeAgain(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "markers")
	m := newMarker(dir, "a1")
	if err := errors.Join(m.write(&wire.Marker{Syncs: 1}), os.RemoveAll(dir), os.WriteFile(dir, nil, 0o600), m.write(&wire.Marker{Syncs: 2})); err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(os.Remove(dir), m.write(&wire.Marker{Syncs: 3})); err != nil || m.read().GetSyncs() != 3 {
		t.Errorf("once the way is clear the marker is %v: %v", m.read(), err)
	}
}
