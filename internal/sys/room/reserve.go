package room

import (
	"errors"
	"os"
	"sync"
	"syscall"
)

// pieceBytes is how much of a Reserve is let go of at a time. Whatever filled the disk may take what a write leaves.
const pieceBytes = 1 << 20

// A Reserve is room that nothing else can take. It is a file with no name, so it ends with its process.
// The zero value is empty, and it is safe for concurrent use.
type Reserve struct {
	mutex sync.Mutex
	file  *os.File
	bytes uint64
}

// Bytes is how much it holds.
func (r *Reserve) Bytes() uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.bytes
}

// Fill makes it hold that much of the folder's disk, unless it holds more.
func (r *Reserve) Fill(dir string, bytes uint64) (err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.bytes >= bytes {
		return nil
	}
	if r.file == nil {
		if r.file, err = createUnnamed(dir); err != nil {
			return err
		}
	}
	if err := allocate(r.file, int64(bytes)); err != nil {
		return errors.Join(err, r.file.Truncate(int64(r.bytes)))
	}
	r.bytes = bytes
	return nil
}

// Spend tries a write again each time that it finds no room, with some more of the reserve, until that is used up.
// It is not for a sync, after whose failure nobody knows what the disk holds.
func (r *Reserve) Spend(write func() error) error {
	for {
		if err := write(); !errors.Is(err, syscall.ENOSPC) || !r.giveUpPiece() {
			return err
		}
	}
}

func (r *Reserve) giveUpPiece() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.bytes == 0 {
		return false
	}
	r.bytes -= min(r.bytes, pieceBytes)
	// A journalling file system may use no freed block until that is committed.
	return r.file.Truncate(int64(r.bytes)) == nil && r.file.Sync() == nil
}

// Close empties it.
func (r *Reserve) Close() (err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.file != nil {
		err, r.file, r.bytes = r.file.Close(), nil, 0
	}
	return err
}
