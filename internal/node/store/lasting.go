package store

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/sys/durable"
)

const (
	lastingFile   = "acted"
	lastingFormat = "entry %d, digest %x, stretch %x"
)

// A lastingNote is a synced copy of the note of how far the replica has acted. To sync every note would
// slow every task, so the copy is made only when the replica is stuck, and is removed before it acts again.
type lastingNote struct {
	mu   sync.Mutex
	path string
	// latest is the last note that was given, or nil if that is not known. kept says that the file may exist.
	latest *wire.Digest
	kept   bool
}

// read returns nil if there is no copy, or it is damaged.
func (n *lastingNote) read(path string) (*wire.Digest, error) {
	text, err := os.ReadFile(path)
	n.path, n.latest, n.kept = path, nil, err == nil
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	note := &wire.Digest{}
	if _, unread := fmt.Sscanf(string(text), lastingFormat, &note.Index, &note.Value, &note.Stretch); unread == nil && string(text) == lastingText(note) {
		n.latest = note
	}
	return n.latest, err
}

func lastingText(note *wire.Digest) string {
	return labelText(fmt.Sprintf(lastingFormat, note.Index, note.Value, note.Stretch))
}

// follow is given each note before it is acted on. An empty one is a suspect's, which acts on nothing.
func (n *lastingNote) follow(note *wire.Digest) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if note.Index == 0 || note.EqualVT(n.latest) {
		return nil
	}
	n.latest = note
	if !n.kept {
		return nil
	}
	if err := os.Remove(n.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	n.kept = false
	return durable.SyncFolder(filepath.Dir(n.path))
}

// SyncActed makes the latest note outlast a reboot. Any goroutine may call it.
func (s *Store) SyncActed() error {
	n := &s.lasting
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.kept || n.latest == nil {
		return nil
	}
	n.kept = true
	return durable.Replace(n.path, strings.NewReader(lastingText(n.latest)))
}
