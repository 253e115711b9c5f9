package wire

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"

	"google.golang.org/protobuf/encoding/protowire"
)

// Disks and connections have checksums of their own, but an entry also waits in memory. If it were
// spoiled there and still decoded, that replica's log would have another hash than its peers'. It
// would pass for the witness of a forgotten history, and the whole cell would be fenced.

const entryChecksum protowire.Number = 131

var (
	checksumTag = protowire.AppendTag(nil, entryChecksum, protowire.Fixed32Type)
	castagnoli  = crc32.MakeTable(crc32.Castagnoli)
)

// ErrSpoiled means that an entry is no longer as its leader made it.
var ErrSpoiled = errors.New("its checksum is wrong")

// EncodeEntry encodes an entry for the log, with a checksum that EntryDecoder checks.
func EncodeEntry(entry *Entry) []byte {
	size, start := entry.SizeVT(), len(checksumTag)+crc32.Size
	return putChecksum(Append(make([]byte, start, start+size), entry, size))
}

// putChecksum fills in the room that has been left before an entry.
func putChecksum(encoded []byte) []byte {
	sum := encoded[copy(encoded, checksumTag):]
	binary.LittleEndian.PutUint32(sum, crc32.Checksum(sum[crc32.Size:], castagnoli))
	return encoded
}

func isSpoiled(entry []byte) bool {
	if len(entry) == 0 { // Raft itself begins each term with an empty entry.
		return false
	}
	rest, found := bytes.CutPrefix(entry, checksumTag)
	return !found || len(rest) < crc32.Size || binary.LittleEndian.Uint32(rest) != crc32.Checksum(rest[crc32.Size:], castagnoli)
}
