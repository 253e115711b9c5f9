package archive

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"

	"larchfield.example/unidose/internal/core/invariant"
)

// Memory is a Folder for simulations and tests. Its keys begin with MemoryPrefix, so the map may
// hold other things too. A clone of the map is a copy of the archive.
type Memory map[string][]byte

// MemoryPrefix begins no key of the engine's.
const MemoryPrefix = "\x00"

const manifestInMemory = MemoryPrefix + "manifest"

// InMemory is an open archive in a Memory, which commits its own manifests and can't fail.
type InMemory struct {
	*Writer
	memory Memory
}

// OpenInMemory opens whatever the map holds.
func OpenInMemory(memory Memory, segmentItems int) *InMemory {
	w, err := Open(Options{Folder: memory, SegmentItems: segmentItems}, memory[manifestInMemory])
	mustNotFail(err)
	return &InMemory{w, memory}
}

// Commit writes batches as a checkpoint does.
func (m *InMemory) Commit(batches []*Batch) {
	if len(batches) > 0 {
		manifest, err := m.Write(batches)
		m.memory[manifestInMemory] = manifest
		mustNotFail(errors.Join(err, m.Tidy()))
	}
}

// Files lists those of the last commit.
func (m *InMemory) Files() []FileStart {
	files, err := FilesOf(m.memory[manifestInMemory])
	mustNotFail(err)
	return files
}

func mustNotFail(err error) {
	if err != nil {
		invariant.Assert(false, "an archive in memory can't fail, but: "+err.Error())
	}
}

// Open implements Folder.
func (m Memory) Open(name string) (File, error) {
	contents, found := m[MemoryPrefix+name]
	if !found {
		return nil, fmt.Errorf("%s is missing", name)
	}
	contents = slices.Clip(contents) // A clone of the map may append to the same bytes.
	file := &memoryFile{memory: m, key: MemoryPrefix + name}
	file.contents.Store(&contents)
	return file, nil
}

// Create implements Folder.
func (m Memory) Create(name string) (File, error) {
	m[MemoryPrefix+name] = []byte{}
	return m.Open(name)
}

// Remove implements Folder.
func (m Memory) Remove(name string) error {
	delete(m, MemoryPrefix+name)
	return nil
}

// List implements Folder.
func (m Memory) List() (names []string, err error) {
	for _, key := range slices.Sorted(maps.Keys(m)) {
		if name, ours := strings.CutPrefix(key, MemoryPrefix); ours {
			names = append(names, name)
		}
	}
	return names, nil
}

// Blame implements Folder.
func (Memory) Blame(err error) error { return err }

// A memoryFile can still be read once it is closed and removed.
type memoryFile struct {
	memory   Memory
	key      string
	contents atomic.Pointer[[]byte]
}

func (f *memoryFile) ReadAt(into []byte, at int64) (int, error) {
	return bytes.NewReader(*f.contents.Load()).ReadAt(into, at)
}

func (f *memoryFile) WriteAt(more []byte, at int64) (int, error) {
	contents := *f.contents.Load()
	if int(at) < len(contents) {
		contents = slices.Clip(contents[:at])
	}
	contents = append(contents, more...)
	f.memory[f.key] = contents
	f.contents.Store(&contents)
	return len(more), nil
}

func (*memoryFile) Sync() error { return nil }

func (*memoryFile) Close() error { return nil }
