// Package store is a replica's disk. Its data folder holds
//
//	label   whose disk this is, and in which format, with a mirror
//	log/    the Raft log, synced before anything is acknowledged
//	state/  the latest checkpoint, with the records and stored values under it
//	acted   how far the replica had acted, if it was stuck there
//	charter the right to found the cell, until the first write of the log
//	holders which machine holds each name of the cell, once one has been handed over, or stamped
//	builds/ copies of the last few executables that have run on it
//	upgrade/ the next log and state, while a disk of an earlier format is converted
//
// The state is a Pebble database and the archive's files, which a snapshot replaces
// whole. The log is plain files, since a task waits for one sync of the log at its
// admission and one for each reply.
package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"larchfield.example/unidose/internal/core/archive"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/sys/durable"
	"larchfield.example/unidose/internal/sys/room"
)

// Options say where a replica's disk is.
type Options struct {
	Dir, MarkerDir   string
	Deployment, Name string
	// Machine is the node that holds the name, if that is another.
	Machine string
	// KeepLogBytes says how much room to make for a new log. Open lowers it for a small disk.
	KeepLogBytes int
	// Fail is told of an error in the background. The process must then end,
	// without Close: after a failed sync, nobody knows what the disk holds.
	Fail func(error)
	// Without Borrow, Open mends nothing.
	Borrow Borrower
}

// Store is an open disk. One goroutine may write the log, one may write
// checkpoints, and one may call Get, Freeze and Install.
type Store struct {
	Options
	lock   io.Closer
	marker *marker
	// acted is the file for NoteActed.
	acted   bootFile
	lasting lastingNote

	mended bool

	reserve room.Reserve
	// memTableBytes is zero for the largest.
	memTableBytes uint64

	log log
	// hasCharterFile lasts until the first write of the log.
	hasCharterFile bool

	tails tails
	// swap is locked for writing to replace state, and for reading to use it from another
	// goroutine.
	swap    sync.RWMutex
	fs      vfs.FS
	state   *pebble.DB
	cache   *pebble.Cache
	absence absence
	warmed  warmed
	frozen  frozenSet
	// writing is held, within swap, to use archive. That then agrees with state.
	writing sync.Mutex
	archive *archive.Writer
	// version is the archive as of the latest checkpoint in state.
	version atomic.Pointer[archive.Version]
	// generation counts the snapshots installed.
	generation uint64
	// linked is the index of the latest checkpoint in state, or zero.
	linked uint64
}

const (
	logFolder      = "log"
	stateFolder    = "state"
	replacedFolder = "state.replaced"
	transferFolder = "transfer"
	damagedFolder  = "damaged"
	// These files are left by a replica that had to stop.
	damagedFile  = "DAMAGED"
	divergedFile = "DIVERGED"
)

// machineFS is a variable so that a test can give it bad blocks.
var machineFS = vfs.Default

// Open opens a disk and returns what is on it. A damaged disk that can't be mended is set aside, and
// the replica starts blank.
func Open(options Options) (*Store, replica.Saved, error) {
	lock, err := durable.Lock(options.Dir)
	if err != nil {
		return nil, replica.Saved{}, err
	}
	s := &Store{Options: options, lock: lock, cache: pebble.NewCache(cacheBytes)}
	s.fs = spendingFS{machineFS, &s.reserve}
	s.marker = newMarker(options.MarkerDir, options.markerName())
	s.acted.path = s.marker.path + actedSuffix
	if err := s.fitToDisk(); err != nil {
		return nil, replica.Saved{}, errors.Join(err, s.Close())
	}
	saved, err := s.loadMending()
	if errors.Is(err, replica.ErrDamaged) && blamesBadBlock(err) {
		err = fmt.Errorf("%w: %v", errLeftDamaged, err)
	}
	if errors.Is(err, replica.ErrDamaged) {
		slog.Error("setting the disk aside, to catch up from the peers", "error", err, "kept_in", s.path(damagedFolder))
		if err = errors.Join(s.closeFiles(), s.setAside(err)); err == nil {
			saved, err = s.load()
		}
	}
	if err != nil {
		return nil, replica.Saved{}, errors.Join(err, s.Close())
	}
	s.tendParities()
	return s, saved, nil
}

func (s *Store) path(name ...string) string {
	return filepath.Join(append([]string{s.Dir}, name...)...)
}

func (s *Store) load() (saved replica.Saved, err error) {
	if why, err := os.ReadFile(s.path(divergedFile)); err == nil {
		return saved, fmt.Errorf("%s; keep %s for study, and start again with an empty folder", why, s.Dir)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return saved, err
	}
	if why, err := os.ReadFile(s.path(damagedFile)); err == nil {
		return saved, fmt.Errorf("%w, as found earlier: %s", replica.ErrDamaged, why)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return saved, err
	}
	if s.exists(restoringFile) {
		return saved, fmt.Errorf("the restore of %s was interrupted: run it again", s.Dir)
	}
	if err := s.checkLabel(); err != nil {
		return saved, err
	}
	if err := errors.Join(s.mirrorLabel(), s.undoTransfers()); err != nil {
		return saved, err
	}
	if err := unpanicked(func() error { return s.loadFiles(&saved) }); err != nil {
		return saved, blame(err)
	}
	saved.Disk, saved.Marker, saved.SetAside = s, s.marker.read(), s.exists(damagedFolder)
	if saved.MarkerIsOutdated() {
		saved.Marker = nil
	}
	saved.Acted = s.readActed()
	if saved.Charter, err = s.readCharter(); err != nil {
		return saved, err
	}
	saved.Lasting, err = s.lasting.read(s.path(lastingFile))
	return saved, err
}

func (s *Store) loadFiles(saved *replica.Saved) (err error) {
	gap := s.log.open(s.path(logFolder), s.KeepLogBytes, saved)
	if gap != nil && !errors.Is(gap, errLogGap) {
		return gap
	}
	if err := s.mendFromMirrors(); err != nil {
		return err
	}
	if saved.Checkpoint, err = s.openState(); err != nil || gap == nil {
		return err
	}
	if err := s.mendLog(saved); err != nil {
		return fmt.Errorf("%w: %w", gap, err)
	}
	s.noteMended(gap)
	return nil
}

// Close releases the disk, once nothing is using it.
func (s *Store) Close() error {
	s.swap.Lock()
	defer s.swap.Unlock()
	defer s.cache.Unref()
	return errors.Join(s.closeFiles(), s.reserve.Close(), s.marker.close(), s.acted.close(), s.lock.Close())
}

func (s *Store) closeFiles() error {
	return errors.Join(closeIfOpen(&s.log.file), s.closeState())
}
