package store

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A timedFile takes 5 ms for each write.
type timedFile struct {
	vfs.File
	syncTime time.Duration
	syncs    int
}

func (f *timedFile) WriteAt(more []byte, _ int64) (int, error) {
	time.Sleep(5 * time.Millisecond)
	return len(more), nil
}

func (f *timedFile) SyncData() error {
	f.syncs++
	time.Sleep(f.syncTime)
	return nil
}

func TestALongWriteIsSyncedInPiecesUnlessSyncsAreSlow(t *testing.T) {
	for syncTime, want := range map[time.Duration]int{time.Millisecond: 20, time.Second: 1} {
		synctest.Test(t, func(t *testing.T) {
			disk := &timedFile{syncTime: syncTime}
			file, piece := &archiveFile{file: disk}, make([]byte, 1<<20)
			for i := range int64(40) {
				if _, err := file.WriteAt(piece, i<<20); err != nil {
					t.Fatal(err)
				}
			}
			if disk.syncs != want {
				t.Errorf("40 MiB took %d syncs of %v, want %d", disk.syncs, syncTime, want)
			}
		})
	}
}
