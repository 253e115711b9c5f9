package store

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/s2"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/node/migrate"
	"larchfield.example/unidose/internal/sys/durable"
)

// An upgrade makes a new log and a new state in a folder of their own, and then replaces the label.
// Until that moment the old disk is as it was, and its own build can still open it. From that moment
// on, Open puts the new log and state in place, however often it is interrupted.
const upgradeFolder = "upgrade"

// afterUpgradeStep is a variable so that a test can crash at each.
var afterUpgradeStep = func(step string) {}

// UncleanError refuses a disk of an earlier format that lacks the checkpoint with which a cell ends a
// clean stop. Only the build that wrote its entries can replay them.
type UncleanError struct {
	Format int
	// LastIndex is that of the last entry in it that decides anything.
	LastIndex uint64
}

func (e *UncleanError) Error() string {
	return fmt.Sprintf("this disk of format %d was not part of a clean stop of its cell", e.Format)
}

// Upgrade converts a disk of an earlier format, and leaves any other to Open. check is shown the
// result before it takes effect.
func Upgrade(options Options, cell string, check func(engine.Disk, *wire.Checkpoint) error) error {
	return upgrade(options, func(old, next *Store, format int) error {
		began := time.Now()
		head, checkpoint, err := old.copyCheckpoint(next, format)
		if err != nil || head == nil {
			return err
		}
		slog.Info("converting the disk", "from_format", format, "to_format", migrate.Format, "entry", checkpoint.GetIndex())
		if checkpoint != nil {
			if err := next.convertState(format, cell, checkpoint); err != nil {
				return err
			}
		}
		if err := check(next, checkpoint); err != nil {
			return err
		}
		afterUpgradeStep("converted the state")
		// Any entries after the checkpoint are Raft's own empty ones, on which nothing rests.
		head.BaseIndex, head.BaseTerm, head.LastIndex = checkpoint.GetIndex(), checkpoint.GetTerm(), checkpoint.GetIndex()
		if err := next.log.open(next.path(logFolder), next.KeepLogBytes, &replica.Saved{}); err != nil {
			return err
		}
		if err := next.log.write(&replica.LogWrite{Head: head}); err != nil {
			return err
		}
		slog.Info("converted the disk", "took", time.Since(began).Round(time.Millisecond))
		return nil
	})
}

// NeedsUpgrade reports whether the disk is of an earlier format.
func NeedsUpgrade(options Options) bool {
	format, _ := (&Store{Options: options}).readLabel() // Open says what is wrong with a label.
	return migrate.Knows(format)
}

// Abandon empties a disk of an earlier format. The caller must know that its cell has all that is on it.
func Abandon(options Options) error {
	return upgrade(options, func(old, _ *Store, _ int) error { return os.RemoveAll(old.path(lastingFile)) })
}

// upgrade has fill make the next log and state, which begin as empty folders.
func upgrade(options Options, fill func(old, next *Store, format int) error) error {
	old := &Store{Options: options}
	if !NeedsUpgrade(options) || old.exists(damagedFile) || old.exists(divergedFile) {
		return nil
	}
	lock, err := durable.Lock(options.Dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	format, err := old.readLabel()
	if err != nil || !migrate.Knows(format) {
		return err // Another process has been quicker.
	}
	next := &Store{Options: options, fs: vfs.Default, cache: pebble.NewCache(cacheBytes)}
	defer next.cache.Unref()
	next.Dir = old.path(upgradeFolder)
	if err = os.RemoveAll(next.Dir); err == nil {
		err = errors.Join(os.MkdirAll(next.path(logFolder), 0o700), os.MkdirAll(next.path(stateFolder), 0o700))
	}
	if err == nil {
		err = fill(old, next, format)
	}
	if err = errors.Join(err, next.closeFiles(), durable.SyncFolder(next.Dir), durable.SyncFolder(old.Dir)); err != nil {
		if errors.Is(err, replica.ErrDamaged) {
			err = old.Condemn(err) // Open then sets it aside.
		}
		return errors.Join(err, os.RemoveAll(next.Dir))
	}
	afterUpgradeStep("made the next disk")
	return old.writeLabel()
}

// copyCheckpoint opens a copy of the state in next. The head is nil if the replica never wrote its log.
func (s *Store) copyCheckpoint(next *Store, format int) (head *wire.LogHead, checkpoint *wire.Checkpoint, err error) {
	var saved replica.Saved
	err = unpanicked(func() error {
		if err := errors.Join(s.log.open(s.path(logFolder), 0, &saved), s.closeFiles()); err != nil {
			return err
		}
		from := s.path(stateFolder)
		if !s.exists(stateFolder) {
			from = s.path(replacedFolder) // It crashed as it installed a snapshot.
		}
		if err := cloneState(from, next.path(stateFolder)); err != nil {
			return err
		}
		afterUpgradeStep("copied the state")
		checkpoint, err = next.openState()
		return err
	})
	if err != nil {
		return nil, nil, blame(err)
	}
	if saved.Head.GetBaseIndex() > checkpoint.GetIndex() {
		return nil, nil, fmt.Errorf("%w: entries are missing from the log", replica.ErrDamaged)
	}
	last := checkpoint.GetIndex()
	for _, entry := range saved.Entries {
		if len(entry.Data) > 0 {
			last = max(last, entry.GetIndex())
		}
	}
	if last > checkpoint.GetIndex() || checkpoint.GetSpanOpen() || checkpoint != nil && saved.Head == nil {
		return nil, nil, &UncleanError{Format: format, LastIndex: last}
	}
	return saved.Head, checkpoint, nil
}

// cloneState links the files that opening a state never changes, so a large one takes little time or room.
func cloneState(from, to string) error {
	files, err := os.ReadDir(from)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, file := range files {
		clone := vfs.Copy
		if slices.Contains([]string{tableSuffix, recordSegmentSuffix}, filepath.Ext(file.Name())) {
			clone = vfs.LinkOrCopy
		}
		if err := clone(vfs.Default, filepath.Join(from, file.Name()), filepath.Join(to, file.Name())); err != nil {
			return err
		}
	}
	return errors.Join(err, durable.SyncFolder(to))
}

// convertState changes the checkpoint that it is given too.
func (s *Store) convertState(format int, cell string, checkpoint *wire.Checkpoint) (err error) {
	table := &upgradeTable{state: s.state, batch: s.state.NewBatch()}
	defer table.batch.Close()
	if checkpoint.Engine, err = migrate.Convert(format, cell, checkpoint.Engine, table); err != nil {
		return err
	}
	if err := table.batch.Set(checkpointKey, s2.Encode(nil, wire.Marshal(checkpoint)), nil); err != nil {
		return err
	}
	return table.commit(pebble.Sync)
}

// finishUpgrade is for a disk that has this build's label. It does nothing unless an upgrade has just given it that.
func (s *Store) finishUpgrade() error {
	if !s.exists(upgradeFolder) {
		return nil
	}
	afterUpgradeStep("labelled the disk")
	for _, name := range []string{stateFolder, logFolder} {
		if !s.exists(upgradeFolder, name) {
			continue
		}
		if err := os.RemoveAll(s.path(name)); err != nil {
			return err
		}
		afterUpgradeStep("removed the old " + name)
		if err := errors.Join(durable.Rename(s.path(upgradeFolder, name), s.path(name)), durable.SyncFolder(s.path(upgradeFolder))); err != nil {
			return err
		}
		afterUpgradeStep("moved the new " + name)
	}
	// Format 7's marker has only the two counts. Without it the replica would be suspect.
	if counts, _ := os.ReadFile(s.marker.path); len(counts) == len(s.marker.boot)+16 {
		if numbers := s.marker.readNote("", 2); numbers != nil {
			if err := s.marker.write(&wire.Marker{Incarnation: numbers[0], Syncs: numbers[1]}); err != nil {
				return err
			}
		}
	}
	return os.RemoveAll(s.path(upgradeFolder))
}
