package store_test

import (
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
)

// A copy taken from a running replica may lack any file, or have only its start.
// That must show when the disk is opened, and not at some later read.
func TestACopyWithAFileMissingOrCutShortOpensWholeOrBlank(t *testing.T) {
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.DiscardHandler))
	original := newDisk(t)
	for index := uint64(1); index <= 4; index++ {
		original.reopen()
		original.writeLog(1, 0, index, index)
		original.checkpoint(index)
	}
	original.close()

	files := os.DirFS(original.options.Dir)
	must(t, fs.WalkDir(files, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		for how, spoil := range map[string]func(path string) error{
			"missing":   os.Remove,
			"cut short": func(path string) error { return os.Truncate(path, 10) },
		} {
			t.Run(name+" "+how, func(t *testing.T) {
				d := closedDisk(t)
				d.options.Fail = func(err error) { t.Errorf("it stopped: %v", err) }
				must(t, os.CopyFS(d.options.Dir, files))
				must(t, spoil(filepath.Join(d.options.Dir, name)))
				d.reopen()
				for index := uint64(1); index <= d.saved.Checkpoint.GetIndex(); index++ {
					if !d.has(fmt.Sprint("record", index)) {
						t.Errorf("record %d is gone", index)
					}
				}
			})
		}
		return nil
	}))
}
