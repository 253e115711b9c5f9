package store_test

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
)

// holders lists the files of a closed disk that have the text.
func (d *disk) holders(text string) (paths []string) {
	d.close()
	must(d.t, filepath.WalkDir(d.options.Dir, func(path string, _ fs.DirEntry, err error) error {
		if contents, _ := os.ReadFile(path); bytes.Contains(contents, []byte(text)) {
			paths = append(paths, path)
		}
		return err
	}))
	return paths
}

func TestAPurgeLeavesNoEntryFromBehindTheBaseInAnyFile(t *testing.T) {
	d := closedDisk(t)
	d.options.KeepLogBytes = 8 << 20
	d.reopen()
	purge := func(base, last uint64) {
		must(t, d.WriteLog(&replica.LogWrite{Head: &wire.LogHead{Term: 4712, BaseIndex: base, LastIndex: last}, Purges: true}))
	}
	d.writeLog(4711, 0, 1, 50)
	purge(40, 50)
	d.writeLog(4712, 40, 51, 52)
	purge(50, 52)
	if paths := d.holders("@4711"); len(paths) > 0 {
		t.Errorf("an old entry is in %v", paths)
	}
	d.reopen()
	d.wantLog("51@4712 52@4712")
}

func TestPurgesLeaveNothingThatWasDeletedInAnyFileOfTheState(t *testing.T) {
	const secret = "zq7Xk2pW9"
	d := newDisk(t)
	d.checkpoint(1, engine.Write{Key: secret, Value: []byte(secret)})
	must(t, d.PurgeState(t.Context()))
	d.checkpoint(2, engine.Write{Key: secret})
	for index := uint64(3); index <= 5; index++ {
		must(t, d.PurgeState(t.Context()))
		d.checkpoint(index)
	}
	if paths := d.holders(secret); len(paths) > 0 {
		t.Errorf("a deleted row is in %v", paths)
	}
	if d.reopen(); !d.has("record1") || !d.has("record5") {
		t.Error("a row was lost")
	}
}
