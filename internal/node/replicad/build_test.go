package replicad

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/node/store"
)

func TestTheNoteIsSyncedOnlyWhileTheCoreItselfIsStuck(t *testing.T) {
	dir := t.TempDir()
	disk, _, err := store.Open(store.Options{Dir: dir, MarkerDir: t.TempDir(), Name: "a1", Fail: func(err error) { t.Error(err) }})
	if err != nil {
		t.Fatal(err)
	}
	defer disk.Close()
	if err := disk.NoteActed(&wire.Digest{Index: 1}); err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		n := &Node{store: disk}
		n.ctx, n.stop = context.WithCancelCause(t.Context())
		go n.syncNoteWhenStuck()
		for _, inFlush := range []bool{false, true} {
			time.Sleep(time.Second)
			if _, err := os.Stat(filepath.Join(dir, "acted")); (err == nil) != inFlush {
				t.Errorf("the core is stuck: %v; looking for the note: %v", inFlush, err)
			}
			n.jobEdges.Add(1)
		}
	})
}
