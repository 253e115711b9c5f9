package shimd

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/cespare/xxhash/v2"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/sys/durable"
)

// memorySyncInterval is how much of its memory a shim may lose in a power cut. Syncing
// every write would slow the replicas' syncs wherever they share a disk with it.
const memorySyncInterval = 5 * time.Second

// A memory is the file that lets a shim still be a witness after a restart. It is
// written over in place, in the background. An old or damaged one only makes the shim
// a poorer witness: it can never fence a cell that has lost nothing.
type memory struct {
	path, deployment string
	// file is nil until it has been opened for a write.
	file     *os.File
	syncedAt time.Time
	// latest holds the newest contents that are not yet being written.
	latest chan []*wire.Testimony
	done   chan struct{}
}

// openMemory asks nothing of the disk but a read, since a shim must start on one that is full or has failed.
func openMemory(dir, deployment string) (*memory, []*wire.Testimony) {
	m := &memory{
		path: filepath.Join(dir, "memory"), deployment: deployment,
		latest: make(chan []*wire.Testimony, 1), done: make(chan struct{}),
	}
	saved := m.read()
	go m.write()
	return m, saved
}

// The file holds a checksum, a length and a wire.Memory. A longer one's end may follow.
func (m *memory) read() []*wire.Testimony {
	contents, err := os.ReadFile(m.path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && len(contents) == 0 {
		return nil
	}
	const headerBytes = checksumBytes + 4
	var saved wire.Memory
	if len(contents) >= headerBytes {
		encoded := contents[headerBytes:]
		encoded = encoded[:min(len(encoded), int(binary.BigEndian.Uint32(contents[checksumBytes:])))]
		if binary.BigEndian.Uint64(contents) == xxhash.Sum64(encoded) && saved.UnmarshalVT(encoded) == nil && saved.Deployment == m.deployment {
			return saved.Cells
		}
	}
	slog.Warn("the shim's memory of its cells is damaged or another deployment's, and is left unread", "path", m.path, "error", err)
	return nil
}

func (m *memory) replace(cells []*wire.Testimony) {
	select {
	case <-m.latest:
	default:
	}
	m.latest <- cells
}

func (m *memory) write() {
	defer close(m.done)
	failing := false
	for cells := range m.latest {
		err := m.save(cells)
		if err != nil && !failing {
			slog.Error("could not save the shim's memory of its cells", "error", err)
		}
		failing = err != nil
	}
}

func (m *memory) save(cells []*wire.Testimony) (err error) {
	if m.file == nil {
		if m.file, err = os.OpenFile(m.path, os.O_WRONLY|os.O_CREATE, 0o600); err != nil {
			return err
		}
	}
	encoded := wire.Marshal(&wire.Memory{Deployment: m.deployment, Cells: cells})
	header := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, xxhash.Sum64(encoded)), uint32(len(encoded)))
	if _, err := m.file.WriteAt(append(header, encoded...), 0); err != nil || time.Since(m.syncedAt) <= memorySyncInterval {
		return err
	}
	if m.syncedAt.IsZero() {
		err = durable.SyncFolder(filepath.Dir(m.path))
	}
	m.syncedAt = time.Now()
	return errors.Join(err, m.file.Sync())
}

func (m *memory) close() error {
	close(m.latest)
	if <-m.done; m.file == nil {
		return nil
	}
	return errors.Join(m.file.Sync(), m.file.Close())
}
