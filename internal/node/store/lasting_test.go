package store_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"larchfield.example/unidose/internal/core/wire"
)

func TestASyncedNoteLastsUntilTheReplicaActsAgain(t *testing.T) {
	d, stuck := newDisk(t), &wire.Digest{Index: 17, Value: 2, Stretch: 3}
	wantAfterReboot := func(want *wire.Digest) {
		t.Helper()
		d.options.MarkerDir = t.TempDir()
		if d.reopen(); !d.saved.Lasting.EqualVT(want) {
			t.Fatalf("the disk has the note %v, and not %v", d.saved.Lasting, want)
		}
	}
	for _, restarts := range []bool{false, true} {
		must(t, d.NoteActed(stuck))
		must(t, d.SyncActed())
		if restarts {
			wantAfterReboot(stuck)
			must(t, d.NoteActed(&wire.Digest{}))
			must(t, d.NoteActed(stuck))
			wantAfterReboot(stuck)
		}
		must(t, d.NoteActed(&wire.Digest{Index: 18}))
		wantAfterReboot(nil)
	}

	must(t, d.NoteActed(stuck))
	must(t, d.SyncActed())
	path := filepath.Join(d.options.Dir, "acted")
	text, err := os.ReadFile(path)
	must(t, err)
	must(t, os.WriteFile(path, []byte(strings.Replace(string(text), "17", "16", 1)), 0o600))
	wantAfterReboot(nil)
}
