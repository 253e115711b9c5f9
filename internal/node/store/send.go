package store

import (
	"archive/tar"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"larchfield.example/unidose/internal/core/archive"
	"larchfield.example/unidose/internal/core/wire"
)

const (
	// A round of lastRoundBytes is soon sent, so the checkpoint may follow it.
	lastRoundBytes = 32 << 20
	// maxRounds ends a snapshot whose files change as fast as they are sent.
	maxRounds = 8
)

const (
	// continuesRecord is in the header of a file that only adds to what the receiver has under its name.
	continuesRecord = "UNIDOSE.continues"
	// ownIndexRecord is in that of an empty index, which the receiver is to make for itself.
	ownIndexRecord = "UNIDOSE.own_index"
)

// A stateFile is the start of a file in the state's folder. While the state is not replaced,
// the same name and size mean the same bytes. Pebble's are listed with no checksum.
type stateFile = archive.FileStart

// A sender writes one snapshot.
type sender struct {
	store      *Store
	generation uint64
	stream     *tar.Writer
	sent       map[string]stateFile
	bytes      int64
	// held is what the receiver said it had, until each is looked at. indexes says that it makes its own.
	held    map[string]stateFile
	indexes bool
	buffer  [128 << 10]byte
}

// SendSnapshot streams the state's files as they are, so the replica neither waits nor
// decodes anything. It leaves out what the receiver holds.
//
// A snapshot is of use only if the log still reaches back to its checkpoint, and a busy
// cell's log is much shorter than the time that gigabytes take. So the segments and tables go
// first, in rounds that each send what is new since the one before. The checkpoint is chosen
// only when little is left, and after the call of choosing. The receiver removes whatever that turns out not to need.
//
// It checks each file that it sends. A failure of its own files stops this replica, so that a
// peer leads while they are mended.
func (s *Store) SendSnapshot(w io.Writer, held *wire.HeldFiles, choosing func()) error {
	return s.stream(w, func(out *sender) error {
		out.held = map[string]stateFile{}
		for _, file := range held.GetFiles() {
			out.held[file.Name] = stateFile{Name: file.Name, Bytes: file.Bytes, Checksum: file.Checksum}
			out.indexes = out.indexes || archive.IsIndex(file.Name)
		}
		return out.sendAll(choosing)
	})
}

// Scrub checks each segment and table as a snapshot would, and likewise stops the replica
// for damage. w is given their bytes, and so sets the pace.
func (s *Store) Scrub(w io.Writer) error {
	s.swap.RLock()
	s.tendParities()
	s.swap.RUnlock()
	return s.stream(w, func(out *sender) error {
		_, err := out.sendRound()
		return err
	})
}

func (s *Store) stream(w io.Writer, send func(*sender) error) error {
	s.swap.RLock()
	out := sender{store: s, generation: s.generation, stream: tar.NewWriter(w), sent: map[string]stateFile{}}
	s.swap.RUnlock()
	err := send(&out)
	if _, own := errors.AsType[*ownError](err); !own || isShortage(err) {
		return err
	}
	// The files of a state that has been replaced prove nothing.
	return out.hold(func() error {
		err = blame(fmt.Errorf("checking its files: %w", err))
		s.Fail(err)
		return err
	})
}

// An ownError comes from the sender's files, and not from its connection.
type ownError struct{ error }

func (e *ownError) Unwrap() error { return e.error }

func (out *sender) sendAll(choosing func()) error {
	for range maxRounds {
		bytes, err := out.sendRound()
		if err != nil {
			return err
		}
		if bytes <= lastRoundBytes {
			break
		}
	}
	choosing()
	return out.sendCheckpoint()
}

// hold runs do between two checkpoints, unless the state has been replaced.
func (out *sender) hold(do func() error) error {
	s := out.store
	s.swap.RLock()
	defer s.swap.RUnlock()
	if s.state == nil || s.generation != out.generation {
		return ErrReplaced
	}
	s.writing.Lock()
	defer s.writing.Unlock()
	return do()
}

func (out *sender) sendRound() (bytes int64, err error) {
	var files []stateFile
	err = out.hold(func() error {
		if files, err = archiveFiles(out.store.state); err != nil {
			return &ownError{err}
		}
		levels, err := out.store.state.SSTables()
		slices.Reverse(levels) // The deepest tables last the longest.
		for _, table := range slices.Concat(levels...) {
			files = append(files, stateFile{Name: table.BackingSSTNum.String() + tableSuffix, Bytes: int64(table.Size)})
		}
		return err
	})
	before := out.bytes
	for _, file := range files {
		if err == nil {
			if err = out.send(out.store.path(stateFolder), file); errors.Is(err, fs.ErrNotExist) {
				err = nil // It has expired, or been compacted. If it is still needed, freeze finds that out.
			}
		}
	}
	return out.bytes - before, err
}

// sendCheckpoint freezes the state, and sends what the rounds have not.
func (out *sender) sendCheckpoint() error {
	folder, err := os.MkdirTemp(out.store.path(transferFolder), "out")
	if err != nil {
		return &ownError{err}
	}
	defer os.RemoveAll(folder)
	frozen := filepath.Join(folder, stateFolder)
	files, err := out.freeze(frozen)
	if err != nil {
		return &ownError{fmt.Errorf("%s: %w", freezing, err)}
	}
	for _, file := range files {
		if err := out.send(frozen, file); err != nil {
			return err
		}
	}
	return out.stream.Close()
}

// freezing is in each error of freeze, by which a later start knows what to check again.
const freezing = "freezing its state"

// freeze copies the state with hard links, checks that the copy has the checkpoint, and lists its files.
func (out *sender) freeze(frozen string) (files []stateFile, err error) {
	s := out.store
	var index uint64
	if err := out.hold(func() (err error) {
		if files, err = archiveFiles(out.store.state); err != nil {
			return err
		}
		index, err = s.linked, s.state.Checkpoint(frozen, pebble.WithFlushedWAL())
		for _, segment := range files {
			if err == nil {
				err = os.Link(s.path(stateFolder, segment.Name), filepath.Join(frozen, segment.Name))
			}
		}
		return err
	}); err != nil {
		return nil, err
	}
	checkpoint, _, err := s.inspect(frozen, true)
	if err != nil {
		return nil, err
	}
	if checkpoint.Index != index { // Pebble takes damage in its newest log for a torn write.
		return nil, fmt.Errorf("its files hold the checkpoint at entry %d, and not that at %d", checkpoint.Index, index)
	}
	entries, err := os.ReadDir(frozen)
	for _, entry := range entries {
		info, err := entry.Info()
		if err != nil {
			return nil, err
		}
		if !archive.IsFile(entry.Name()) {
			files = append(files, stateFile{Name: entry.Name(), Bytes: info.Size()})
		}
	}
	return files, err
}

// unsent returns how much of a file the receiver lacks.
func (out *sender) unsent(file stateFile) int64 {
	if sent := out.sent[file.Name]; sent == file || archive.IsFile(file.Name) {
		return file.Bytes - sent.Bytes
	}
	return file.Bytes
}

func (out *sender) send(folder string, file stateFile) error {
	if out.sent[file.Name] == file {
		return nil
	}
	if out.indexes && archive.IsIndex(file.Name) {
		return out.askForIndex(file)
	}
	if err := out.skipHeld(folder, file); err != nil || out.sent[file.Name] == file {
		return err
	}
	path, header := filepath.Join(folder, file.Name), &tar.Header{Name: file.Name, Size: out.unsent(file)}
	contents, err := out.store.fs.Open(path)
	if err != nil {
		return &ownError{err}
	}
	defer contents.Close()
	if filepath.Ext(path) == tableSuffix {
		if err := out.store.checkTable(path); err != nil {
			return &ownError{err}
		}
	}
	var sent stateFile
	if header.Size < file.Bytes {
		sent, header.PAXRecords = out.sent[file.Name], map[string]string{continuesRecord: "true"}
	}
	if err := out.stream.WriteHeader(header); err != nil {
		return err
	}
	out.sent[file.Name], out.bytes = file, out.bytes+header.Size
	sent.Name = path
	if err := out.copy(out.stream, contents, &sent, file.Bytes); err != nil {
		return err
	}
	// The receiver takes nothing without the checkpoint, which comes later.
	if archive.IsFile(file.Name) && sent.Checksum != file.Checksum {
		return &ownError{fmt.Errorf("the checksum of %s is wrong", path)}
	}
	return nil
}

// copy goes on from what has been read of a file, up to that end.
func (out *sender) copy(to io.Writer, from io.ReaderAt, read *stateFile, end int64) error {
	for read.Bytes < end {
		piece := out.buffer[:min(end-read.Bytes, int64(len(out.buffer)))]
		if _, err := from.ReadAt(piece, read.Bytes); err != nil {
			return &ownError{fmt.Errorf("reading %s: %w", read.Name, err)}
		}
		if _, err := io.MultiWriter(read, to).Write(piece); err != nil {
			return err
		}
	}
	return nil
}

// askForIndex follows the segment's items, unless those expired before they were sent.
func (out *sender) askForIndex(index stateFile) error {
	if _, sent := out.sent[archive.ItemsOf(index.Name)]; !sent {
		return nil
	}
	out.sent[index.Name] = index
	return out.stream.WriteHeader(&tar.Header{Name: index.Name, PAXRecords: map[string]string{ownIndexRecord: "true"}})
}
