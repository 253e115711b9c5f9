package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"os"
	"path/filepath"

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

// MakeRoom deletes what a machine that is losing its name can do without: the copies of its executables, and
// the second copy of a sound label. On a full disk it could otherwise never note the holders that let it erase the rest.
func MakeRoom(options Options) error {
	s := &Store{Options: options}
	if _, err := s.readLabel(labelFile); err != nil {
		return s.remove(buildsFolder)
	}
	return s.remove(buildsFolder, labelMirror)
}
