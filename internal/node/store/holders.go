package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"os"
	"path/filepath"
	"syscall"

	"google.golang.org/protobuf/proto"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/sys/durable"
)

// The holders belong to the machine, and outlast its disk. See package succession.
const holdersFile = "holders"

// RevokedFile has the revoked keys that the machine has heard of.
const RevokedFile = "revoked.json"

// besideDisk is what a data folder may have that is no part of a disk. A new volume has the first.
var besideDisk = []string{"lost+found", holdersFile, holdersFile + ".new", RevokedFile, RevokedFile + ".new"}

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

// WriteHolders syncs them, with the owner's name. On a full disk it writes over the file's one block.
func WriteHolders(dir, owner string, holders *wire.Holders) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	owned := proto.CloneOf(holders)
	owned.Owner = owner
	encoded, path := wire.Marshal(owned), filepath.Join(dir, holdersFile)
	contents := append(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(encoded)), encoded...)
	err := durable.Replace(path, bytes.NewReader(contents))
	if !errors.Is(err, syscall.ENOSPC) {
		return err
	}
	file, unopened := os.OpenFile(path, os.O_WRONLY, 0)
	if unopened != nil {
		return err
	}
	_, err = file.Write(contents)
	return errors.Join(err, file.Truncate(int64(len(contents))), file.Sync(), file.Close())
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
