package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/sys/durable"
)

// The holders belong to the machine, and outlast its disk. See package succession.
const holdersFile = "holders"

// besideDisk is what a data folder may have that is no part of a disk. A new volume has the first.
var besideDisk = []string{"lost+found", holdersFile, holdersFile + ".new"}

// markerName is the machine's, since two that have had one name may share a marker_dir.
func (o Options) markerName() string { return o.Deployment + "-" + cmp.Or(o.Machine, o.Name) }

// ReadHolders returns nil if the folder has none, or they are damaged. The cell's other machines then tell them again.
func ReadHolders(dir string) *wire.Holders {
	contents, _ := os.ReadFile(filepath.Join(dir, holdersFile))
	holders := &wire.Holders{}
	if len(contents) < crc32.Size || binary.BigEndian.Uint32(contents) != crc32.ChecksumIEEE(contents[crc32.Size:]) || holders.UnmarshalVT(contents[crc32.Size:]) != nil {
		return nil
	}
	return holders
}

// WriteHolders syncs them.
func WriteHolders(dir string, holders *wire.Holders) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	encoded := wire.Marshal(holders)
	return durable.Replace(filepath.Join(dir, holdersFile), bytes.NewReader(append(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(encoded)), encoded...)))
}

// NameOn returns the id of the one of those names whose disk the folder has, or zero if it has no disk.
func NameOn(dir, deployment string, names []string) (id uint64, err error) {
	for i, name := range names {
		s := &Store{Options: Options{Dir: dir, Deployment: deployment, Name: name}}
		if _, err = s.readLabelOrMirror(); err == nil {
			return uint64(i + 1), nil
		} else if errors.Is(err, fs.ErrNotExist) && !s.exists(logFolder) {
			return 0, nil
		}
	}
	return 0, fmt.Errorf("%s has a disk that is of none of its cell's replicas: %w", dir, err)
}

// Erase deletes a disk that is not open. The marker goes first and the label last, so that one
// which is half erased never passes for current, nor for empty.
func Erase(options Options) error {
	lock, err := durable.Lock(options.Dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	marker := filepath.Join(options.MarkerDir, options.markerName())
	files, err := os.ReadDir(options.Dir)
	if err := errors.Join(err, (&bootFile{path: marker}).remove(), (&bootFile{path: marker + actedSuffix}).remove()); err != nil {
		return err
	}
	var names []string
	for _, file := range files {
		if !slices.Contains(besideDisk, file.Name()) && file.Name() != labelFile {
			names = append(names, file.Name())
		}
	}
	return (&Store{Options: options}).remove(append(names, labelFile)...)
}
