package standin

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"larchfield.example/unidose/internal/sys/durable"
)

// A store names a stand-in's database, which is its action log. The name outlasts a restart, but no copy or restore.
//
// It is made from a random seed, and from the inode and the time of change of the seed's file, which no copy can keep.
// The log's inode is part of it too. If the log is overwritten by an older one, that is shorter than it has been, and the seed is drawn again.
type store struct{ logPath, seedPath, lengthPath string }

func storeOf(logPath string) store {
	hidden := filepath.Join(filepath.Dir(logPath), "."+filepath.Base(logPath))
	return store{logPath, hidden + ".seed", hidden + ".length"}
}

// open returns the name, given the log's present length.
func (s store) open(length int64) (name string, err error) {
	_, err = os.Stat(s.seedPath)
	if errors.Is(err, fs.ErrNotExist) || length < s.notedLength() {
		err = durable.Replace(s.seedPath, strings.NewReader(randomRef()))
	}
	if err != nil {
		return "", err
	}
	seed, err := os.ReadFile(s.seedPath)
	var file, log unix.Stat_t
	if err := errors.Join(err, unix.Stat(s.seedPath, &file), unix.Stat(s.logPath, &log)); err != nil {
		return "", err
	}
	sum := sha256.Sum256(fmt.Append(seed, file.Ino, file.Ctim, log.Ino))
	return hex.EncodeToString(sum[:16]), nil
}

// A lengthNote is the length file, mapped into memory. To write it after each sync of thousands of logs would cost
// more than those do, and to keep it open would take too many files.
type lengthNote []byte

func (s store) mapLength() (lengthNote, error) {
	file, err := os.OpenFile(s.lengthPath, os.O_RDWR|os.O_CREATE, 0o644)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if err := binary.Write(file, binary.BigEndian, s.notedLength()); err != nil { // So the disk has room for it.
		return nil, err
	}
	return unix.Mmap(int(file.Fd()), 0, 8, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
}

// set follows each sync of the log. It needs none itself, since too low a length only hides a restore.
func (n lengthNote) set(length int64) { binary.BigEndian.PutUint64(n, uint64(length)) }

func (s store) notedLength() int64 {
	noted, err := os.ReadFile(s.lengthPath)
	if err != nil || len(noted) != 8 {
		return 0
	}
	return int64(binary.BigEndian.Uint64(noted))
}
