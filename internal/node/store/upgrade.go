package store

import (
	"cmp"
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

	"larchfield.example/unidose/internal/core/archive"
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

// draftFolder, within that, has the copy of a state with no archive, from which a new state is made.
const draftFolder = "draft"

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
// result before it takes effect. After any error the disk is as it was, even if it is damaged: its own build may mend it.
func Upgrade(options Options, cell string, rules engine.Rules, check func(engine.Disk, *wire.Checkpoint) error) error {
	return upgrade(options, func(old, next *Store, format int) error {
		if why, err := os.ReadFile(old.path(damagedFile)); err == nil {
			return fmt.Errorf("%w, as found earlier: %s", replica.ErrDamaged, why)
		}
		began := time.Now()
		head, checkpoint, err := old.copyCheckpoint(next, format)
		if err != nil || head == nil {
			return err
		}
		slog.Info("converting the disk", "from_format", format, "to_format", migrate.Format, "entry", checkpoint.GetIndex())
		convert := next.convertInPlace
		if !migrate.HasArchive(format) {
			convert = next.convertToArchive
		}
		if err := convert(checkpoint, func(table migrate.Table) ([]byte, error) {
			return migrate.Convert(format, cell, rules, checkpoint.Engine, table)
		}); err != nil {
			return err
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
		if err := next.log.write(&replica.LogWrite{Head: head}, &next.reserve); err != nil {
			return err
		}
		slog.Info("converted the disk", "took", time.Since(began).Round(time.Millisecond))
		return nil
	})
}

// NeedsUpgrade reports whether the disk is of an earlier format.
func NeedsUpgrade(options Options) bool {
	format, _ := (&Store{Options: options}).readLabelOrMirror() // Open says what is wrong with a label.
	return migrate.Knows(format)
}

// Abandon empties a disk of an earlier format. The caller must know that its cell has all that is on it.
func Abandon(options Options) error {
	return upgrade(options, func(old, _ *Store, _ int) error { return os.RemoveAll(old.path(lastingFile)) })
}

// GiveUp has Open set aside a damaged disk of an earlier format. The caller must know that its cell serves without it.
func GiveUp(options Options, damage error) error { return (&Store{Options: options}).Condemn(damage) }

// upgrade has fill make the next log and state, which begin as empty folders.
func upgrade(options Options, fill func(old, next *Store, format int) error) error {
	old := &Store{Options: options}
	if !NeedsUpgrade(options) || old.exists(divergedFile) || old.exists(restoringFile) {
		return nil
	}
	lock, err := durable.Lock(options.Dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	format, err := old.readLabelOrMirror()
	if err != nil || !migrate.Knows(format) {
		return err // Another process has been quicker.
	}
	next := &Store{Options: options, fs: vfs.Default, cache: pebble.NewCache(cacheBytes)}
	defer next.cache.Unref()
	next.Dir = old.path(upgradeFolder)
	if err = os.RemoveAll(next.Dir); err == nil {
		err = errors.Join(os.MkdirAll(next.path(logFolder), 0o700), os.Mkdir(next.path(stateFolder), 0o700), os.Mkdir(next.path(transferFolder), 0o700))
	}
	if err == nil {
		err = fill(old, next, format)
	}
	if err = errors.Join(err, next.closeFiles(), durable.SyncFolder(next.Dir), durable.SyncFolder(old.Dir)); err != nil {
		return errors.Join(err, os.RemoveAll(next.Dir))
	}
	afterUpgradeStep("made the next disk")
	return old.writeLabel(labelFile)
}

// copyCheckpoint opens a copy of the state as that of next. The head is nil if the replica never wrote its log.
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
		if err := next.mendFromMirrors(); err != nil {
			return err
		}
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
		if isLinked(file.Name()) {
			clone = vfs.LinkOrCopy
		}
		if err := clone(vfs.Default, filepath.Join(from, file.Name()), filepath.Join(to, file.Name())); err != nil {
			return err
		}
	}
	return err
}

func isLinked(name string) bool {
	return archive.IsFile(name) || slices.Contains([]string{tableSuffix, paritySuffix, oldSegmentSuffix}, filepath.Ext(name))
}

// A conversion changes a table, and returns the engine's state that goes with it.
type conversion func(migrate.Table) (state []byte, err error)

// convertInPlace changes the open state and the checkpoint, and reads no record.
func (s *Store) convertInPlace(checkpoint *wire.Checkpoint, convert conversion) (err error) {
	if checkpoint == nil {
		return nil
	}
	table := &upgradeTable{state: s.state, batch: s.state.NewBatch(), shownAt: time.Now()}
	defer table.batch.Close()
	if checkpoint.Engine, err = convert(table); err != nil {
		return err
	}
	afterUpgradeStep("converted the table")
	return errors.Join(table.setCheckpoint(checkpoint), table.commitInPlace())
}

// convertToArchive replaces the open state, which has no archive, with one that has. It changes the checkpoint too.
func (s *Store) convertToArchive(checkpoint *wire.Checkpoint, convert conversion) (err error) {
	if err := errors.Join(s.closeState(), os.Rename(s.path(stateFolder), s.path(draftFolder)), os.Mkdir(s.path(stateFolder), 0o700)); err != nil {
		return err
	}
	draft, err := s.openPebble(s.path(draftFolder), s.stateOptions())
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, draft.Close()) }()
	if _, err := s.openState(); err != nil || checkpoint == nil {
		return err
	}
	records, err := openOldRecords(draft, s.path(draftFolder))
	if err != nil {
		return err
	}
	s.archive.Skip(archive.Records, records.slots.Expired)
	table := &upgradeTable{state: draft, batch: draft.NewBatch(), records: records, loader: newLoader(s.archive), shownAt: time.Now()}
	defer table.batch.Close()
	table.Drop(oldCatalogKey, oldBlockPrefix)

	checkpoint.Engine, err = convert(table)
	manifest, writeErr := table.finish()
	if err := cmp.Or(err, writeErr); err != nil {
		return err
	}
	afterUpgradeStep("filled the archive")
	s.publish(s.archive.Version())
	return errors.Join(table.Set(string(manifestKey), manifest), table.setCheckpoint(checkpoint), table.copyTo(s.state))
}

// finishUpgrade is for a disk that has this build's label. It does nothing unless an upgrade has just given it that.
func (s *Store) finishUpgrade() error {
	if !s.exists(upgradeFolder) {
		return nil
	}
	afterUpgradeStep("labelled the disk")
	if err := s.mirrorLabel(); err != nil { // The old one must not outlast the old state.
		return err
	}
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
