package store_test

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"larchfield.example/unidose/internal/core/replica"
)

// A disk may come back older, blank, or saying that it is damaged. What it must never do
// is claim a checkpoint and quietly lack a record under it: the replica would take a
// resend for a new task.
func TestNoFlippedByteOrLostTailMakesARecordVanishQuietly(t *testing.T) {
	if testing.Short() {
		t.Skip("it opens over a thousand damaged disks")
	}
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.DiscardHandler))
	t.Run("after a flush", func(t *testing.T) { damageEachFile(t, 4) })
	t.Run("after a compaction", func(t *testing.T) { damageEachFile(t, 6) })
}

func damageEachFile(t *testing.T, checkpoints uint64) {
	original := newDisk(t)
	for index := uint64(1); index <= checkpoints; index++ {
		if index%2 == 1 {
			original.reopen() // This moves what was in the WAL into a table.
		}
		original.writeLog(1, 0, index, index)
		original.checkpoint(index)
	}
	original.close()

	files := os.DirFS(original.options.Dir)
	must(t, fs.WalkDir(files, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		contents, err := fs.ReadFile(files, name)
		stride := 1 + len(contents)/8
		if strings.HasPrefix(name, "state/MANIFEST") {
			stride = 1 // It says which tables there are.
		}
		for at := 0; at < len(contents); at += stride {
			contents[at] ^= 0xff
			t.Run(fmt.Sprintf("%s flipped at %d", name, at), func(t *testing.T) { wantHonest(t, files, name, contents) })
			contents[at] ^= 0xff
			t.Run(fmt.Sprintf("%s cut at %d", name, at), func(t *testing.T) { wantHonest(t, files, name, contents[:at]) })
		}
		return err
	}))
}

// wantHonest opens a copy of the files in which one has other contents.
func wantHonest(t *testing.T, files fs.FS, name string, contents []byte) {
	d := closedDisk(t)
	must(t, os.CopyFS(d.options.Dir, files))
	must(t, os.WriteFile(filepath.Join(d.options.Dir, name), contents, 0o600))
	d.reopen()
	for index := uint64(1); index <= d.saved.Checkpoint.GetIndex(); index++ {
		if value, err := d.Get(fmt.Sprint("record", index)); string(value) != "dispensed" && !errors.Is(err, replica.ErrDamaged) {
			t.Fatalf("at checkpoint %d, record %d is %q (%v)", d.saved.Checkpoint.Index, index, value, err)
		}
	}
}
