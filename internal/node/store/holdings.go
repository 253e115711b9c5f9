package store

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"sync"

	"larchfield.example/unidose/internal/core/archive"
	"larchfield.example/unidose/internal/core/wire"
)

// Replicas write the same files of items, so a snapshot need carry only what its receiver lacks. That one begins the
// snapshot's folder with links to its own files, and tells the sender how much of each it has. So the newest of them is in two
// states at once, and either may add to it. They would write the same bytes, but nothing rests on that: the replica's own
// checkpoint goes ahead, and spoils the snapshot.

var errOvertaken = errors.New("this replica has written a checkpoint of its own meanwhile, to a file that the snapshot shares")

// tails guards the ends of the archive's files. It is taken before swap.
type tails struct {
	sync.Mutex
	// changes counts the checkpoints that have had batches.
	changes uint64
}

// whileUnchanged fails, and does nothing, if there has been a change since that one.
func (t *tails) whileUnchanged(since uint64, do func() error) error {
	t.Lock()
	defer t.Unlock()
	if t.changes != since {
		return errOvertaken
	}
	return do()
}

// shareFiles begins a snapshot with the archive's files.
func (in *receiver) shareFiles() (held *wire.HeldFiles, err error) {
	s := in.store
	s.tails.Lock()
	defer s.tails.Unlock()
	s.swap.RLock()
	defer s.swap.RUnlock()
	if s.state == nil {
		return nil, ErrReplaced
	}
	manifest, err := get(s.state, manifestKey)
	if err != nil {
		return nil, err
	}
	if in.reindexer, err = archive.NewReindexer(manifest); err != nil {
		return nil, err
	}
	files, err := archive.FilesOf(manifest)
	held, in.since = &wire.HeldFiles{}, s.tails.changes
	for _, file := range files {
		if os.Link(s.path(stateFolder, file.Name), filepath.Join(in.folder, file.Name)) != nil {
			return in.shareNothing()
		}
		in.received[file.Name], in.shared[file.Name] = file, true
		held.Files = append(held.Files, &wire.HeldFiles_File{Name: file.Name, Bytes: file.Bytes, Checksum: file.Checksum})
	}
	return held, err
}

// shareNothing is for a disk that lacks one of its files, or can't link it.
func (in *receiver) shareNothing() (_ *wire.HeldFiles, err error) {
	for name := range in.shared {
		err = errors.Join(err, in.unshare(name))
	}
	return &wire.HeldFiles{}, err
}

// unshare comes before a file is written from its start.
func (in *receiver) unshare(name string) error {
	if !in.shared[name] {
		return nil
	}
	delete(in.shared, name)
	delete(in.received, name)
	return os.Remove(filepath.Join(in.folder, name))
}

// A guardedFile is written only while the replica's own state has not added to it.
type guardedFile struct {
	archive.File
	in *receiver
}

func (f guardedFile) WriteAt(p []byte, at int64) (written int, err error) {
	err = f.in.store.tails.whileUnchanged(f.in.since, func() (err error) {
		written, err = f.File.WriteAt(p, at)
		return err
	})
	return written, err
}

// WhileSound calls use, which may Install the snapshot, unless a checkpoint has spoiled it. Checkpoints wait meanwhile.
func (snapshot *Snapshot) WhileSound(use func()) error {
	if snapshot.sharesWith == nil {
		use()
		return nil
	}
	return snapshot.sharesWith.whileUnchanged(snapshot.since, func() error { use(); return nil })
}

// skipHeld counts as sent what the receiver has of a file, if that is how this replica's own begins.
func (out *sender) skipHeld(folder string, file stateFile) error {
	held, has := out.held[file.Name]
	delete(out.held, file.Name)
	if !has || held.Bytes > file.Bytes {
		return nil
	}
	own := file
	if held.Bytes < file.Bytes {
		contents, err := out.store.fs.Open(filepath.Join(folder, file.Name))
		if err != nil {
			return &ownError{err}
		}
		defer contents.Close()
		own = stateFile{Name: file.Name}
		if err := out.copy(io.Discard, contents, &own, held.Bytes); err != nil {
			return err
		}
	}
	if own == held {
		out.sent[file.Name] = held
	}
	return nil
}
