package store_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
)

func TestASyncedNoteLastsUntilTheReplicaActsAgain(t *testing.T) {
	d, stuck := newDisk(t), &wire.Digest{Index: 17, Value: 2, Stretch: 3}
	must(t, d.WriteLog(&replica.LogWrite{Head: &wire.LogHead{TendsNote: true}}))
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

// That build has acted further, and left the note as it was.
func TestASyncedNoteIsVoidOnceABuildThatKnowsNothingOfItHasRun(t *testing.T) {
	d := newDisk(t)
	must(t, d.NoteActed(&wire.Digest{Index: 17}))
	must(t, d.SyncActed())
	for _, tends := range []bool{false, true} {
		must(t, d.WriteLog(&replica.LogWrite{Head: &wire.LogHead{TendsNote: tends}}))
		if d.reopen(); d.saved.Lasting != nil {
			t.Fatalf("the disk has the note %v", d.saved.Lasting)
		}
	}
}
