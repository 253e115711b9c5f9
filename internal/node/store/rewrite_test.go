package store_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

// Nothing at a start shows that the last sync failed, so every start must act as if it had.
func TestAStartWritesAgainWhatAFailedSyncMayHaveLeftOnlyInTheCache(t *testing.T) {
	for _, pattern := range []string{"log/*.log", "state/MANIFEST-??????"} {
		t.Run(filepath.Dir(pattern), func(t *testing.T) {
			d := newDisk(t)
			d.writeLog(1, 0, 1, 1)
			d.writeLog(1, 0, 2, 2)
			d.checkpoint(1)
			d.reopen() // Pebble now has nothing left to flush, which would begin a new manifest.
			d.close()
			paths, err := filepath.Glob(filepath.Join(d.options.Dir, pattern))
			must(t, err)
			newest, longAgo := paths[len(paths)-1], time.Unix(1e9, 0)
			must(t, os.Chtimes(newest, longAgo, longAgo))

			d.reopen()
			info, err := os.Stat(newest)
			if must(t, err); info.ModTime().Equal(longAgo) {
				t.Errorf("%s was not written again", newest)
			}
			d.reopen()
			if d.wantLog("1@1 2@1"); !d.has("record1") {
				t.Error("the checkpoint is gone")
			}
		})
	}
}
