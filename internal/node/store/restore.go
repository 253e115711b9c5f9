package store

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"larchfield.example/unidose/internal/core/archive"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/node/dump"
	"larchfield.example/unidose/internal/node/migrate"
	"larchfield.example/unidose/internal/sys/durable"
)

// restoringFile is in each folder from before a restore writes anything there until all of them are filled.
const restoringFile = "RESTORING"

// Occupied returns those of a cell's folders that a restore may not fill. What an interrupted restore has left does not count.
func Occupied(disks []Options) (folders []string, err error) {
	interrupted := slices.ContainsFunc(disks, func(o Options) bool { return (&Store{Options: o}).exists(restoringFile) })
	for _, disk := range disks {
		files, err := os.ReadDir(disk.Dir)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		allowed := slices.Clone(besideDisk)
		if interrupted {
			allowed = append(allowed, restoredFiles...)
		}
		if slices.ContainsFunc(files, func(file fs.DirEntry) bool { return !slices.Contains(allowed, file.Name()) }) {
			folders = append(folders, disk.Dir)
		}
	}
	return folders, nil
}

// restoredFiles are in the order of their removal. A disk that has run has a log too.
var restoredFiles = []string{stateFolder, transferFolder, labelFile, labelFile + ".new", restoringFile}

// Restore fills some of a cell's empty folders from a dump, whose pieces give must pass on with each log's in order.
// The cell is fenced in the result. After an error the folders are empty again.
func Restore(disks []Options, rules engine.Rules, head dump.Head, give func(take func(dump.Piece) error) error) error {
	if head.Format != migrate.Format && !migrate.KnowsBackups(head.Format) {
		return fmt.Errorf("it is in format %d, which this build of format %d can't read: restore it with the build that made it", head.Format, migrate.Format)
	}
	var stores []*Store
	for _, disk := range disks {
		lock, err := durable.Lock(disk.Dir)
		if err != nil {
			return err
		}
		defer lock.Close()
		stores = append(stores, &Store{Options: disk})
	}
	if occupied, err := Occupied(disks); err != nil {
		return err
	} else if len(occupied) > 0 {
		return fmt.Errorf("%s is not empty", occupied[0])
	}
	inEach := func(steps ...func(*Store) error) error {
		for _, step := range steps {
			var working errgroup.Group
			for _, s := range stores {
				working.Go(func() error { return step(s) })
			}
			if err := working.Wait(); err != nil {
				return err
			}
		}
		return nil
	}
	draft := stores[0].path(transferFolder)
	err := inEach((*Store).markRestoring)
	if err == nil {
		err = rebuild(Options{Dir: draft, MarkerDir: draft, Fail: disks[0].Fail}, rules, head, give)
	}
	if err == nil {
		err = inEach(func(s *Store) error { return s.takeState(draft) }, func(s *Store) error { return s.remove(transferFolder) })
	}
	if err != nil {
		return errors.Join(err, inEach(func(s *Store) error { return s.remove(restoredFiles...) }))
	}
	return inEach(func(s *Store) error { return s.remove(restoringFile) })
}

func (s *Store) markRestoring() error {
	if err := errors.Join(durable.Create(s.path(restoringFile), strings.NewReader("")), durable.SyncFolder(s.Dir), durable.SyncFolder(filepath.Dir(s.Dir))); err != nil {
		return err
	}
	return s.remove(stateFolder, transferFolder)
}

func (s *Store) remove(names ...string) error {
	for _, name := range names {
		if err := errors.Join(os.RemoveAll(s.path(name)), durable.SyncFolder(s.Dir)); err != nil {
			return err
		}
	}
	return nil
}

// takeState links the files of a draft that is in this folder. No two replicas may share a file.
func (s *Store) takeState(draft string) error {
	files, err := os.ReadDir(filepath.Join(draft, stateFolder))
	if err := errors.Join(err, os.Mkdir(s.path(stateFolder), 0o700)); err != nil {
		return err
	}
	take := copyFile
	if draft == s.path(transferFolder) {
		take = os.Link
	}
	for _, file := range files {
		if err := take(filepath.Join(draft, stateFolder, file.Name()), s.path(stateFolder, file.Name())); err != nil {
			return err
		}
	}
	return errors.Join(durable.SyncFolder(s.path(stateFolder)), s.writeLabel(labelFile))
}

func copyFile(from, to string) error {
	original, err := os.Open(from)
	if err != nil {
		return err
	}
	defer original.Close()
	return durable.Create(to, original)
}

// rebuild makes a disk whose state is the dump's, but fenced.
func rebuild(options Options, rules engine.Rules, head dump.Head, give func(take func(dump.Piece) error) error) (err error) {
	s, _, err := Open(options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.Close()) }()
	for kind, log := range dump.Logs {
		s.archive.Skip(log, head.Logs[kind].After)
	}
	items, checkpoint := newLoader(s.archive), &wire.Checkpoint{}
	err = give(func(piece dump.Piece) error {
		switch piece.Kind {
		case dump.Checkpoint:
			return checkpoint.UnmarshalVT(piece.Data)
		case dump.Table:
			return s.addRows(piece.Data)
		}
		log, slot, expired := dump.Logs[piece.Kind], piece.Slots.After, head.Logs[piece.Kind].After
		return dump.EachItem(piece.Data, func(item archive.Item) error {
			if slot++; slot <= expired {
				return nil
			}
			return items.Append(log, item)
		})
	})
	if _, unwritten := items.finish(); err != nil || unwritten != nil {
		return errors.Join(err, unwritten)
	}
	s.publish(s.archive.Version())
	if head.Format != migrate.Format {
		if err := s.convertInPlace(checkpoint, func(table migrate.Table) ([]byte, error) {
			return migrate.ConvertBackup(head.Format, head.Cell, rules, checkpoint.Engine, table)
		}); err != nil {
			return fmt.Errorf("converting it from format %d: %w", head.Format, err)
		}
	}
	write, err := replica.Restored(head.Cell, rules, s, checkpoint)
	if err != nil {
		return err
	}
	return s.WriteCheckpoint(s.generation, write)
}

func (s *Store) addRows(rows []byte) error {
	batch := s.state.NewBatch()
	defer batch.Close()
	if err := dump.EachRow(rows, func(key, value []byte) error { return batch.Set(key, value, nil) }); err != nil {
		return err
	}
	return batch.Commit(pebble.NoSync)
}
