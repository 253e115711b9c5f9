package store

import (
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"larchfield.example/unidose/internal/sys/room"
)

// ShrinkFilters makes a filter soon outgrown, and its scan take many checkpoints.
func ShrinkFilters(t *testing.T) {
	spare, scan := spareKeys, maxScanKeys
	t.Cleanup(func() { spareKeys, maxScanKeys = spare, scan })
	spareKeys, maxScanKeys = 400, 50
}

// KnowsAbsent reports whether Get would answer without reading the state.
func (s *Store) KnowsAbsent(key string) bool { return s.absence.certain(key) }

// ShrinkSegments makes a segment of records end after a few blocks.
func ShrinkSegments(t *testing.T) {
	items := segmentItems
	t.Cleanup(func() { segmentItems = items })
	segmentItems = 80
}

// OpenStateOn opens a state with no log or label, and returns its checkpoint's index.
func OpenStateOn(t *testing.T, fs vfs.FS) (*Store, uint64, error) {
	s := &Store{Options: Options{Fail: func(err error) { t.Error(err) }}, fs: fs}
	checkpoint, err := s.openState()
	return s, checkpoint.GetIndex(), err
}

// CloseState closes what OpenStateOn opened.
func (s *Store) CloseState() error { return s.closeFiles() }

// UseFS is for the files that are opened from now on, other than by a state that is already open.
func (s *Store) UseFS(fs vfs.FS) { s.fs = fs }

// ReopenState closes the state, and opens it again as Open would.
func (s *Store) ReopenState() error {
	if err := s.closeFiles(); err != nil {
		return err
	}
	return blame(unpanicked(func() error {
		_, err := s.openState()
		return err
	}))
}

// CrowdDisks leaves no disk room enough for a copy of an executable.
func CrowdDisks(t *testing.T) {
	copies := roomForCopies
	t.Cleanup(func() { roomForCopies = copies })
	roomForCopies = math.MaxUint64
}

// WatchUpgrades calls after with each step of an upgrade.
func WatchUpgrades(t *testing.T, after func(step string)) {
	before := afterUpgradeStep
	t.Cleanup(func() { afterUpgradeStep = before })
	afterUpgradeStep = after
}

// BootID begins a marker.
var BootID = bootID

// OpenOn gives that file system to each disk that is opened from now on.
func OpenOn(t *testing.T, fs vfs.FS) {
	t.Cleanup(func() { machineFS = vfs.Default })
	machineFS = fs
}

// FillDisks leaves each disk only so much room.
func FillDisks(t *testing.T, free uint64) {
	t.Cleanup(func() { measureDisk = room.Of })
	measureDisk = func(string) (room.Disk, error) { return room.Disk{Size: 1 << 40, Free: free}, nil }
}
