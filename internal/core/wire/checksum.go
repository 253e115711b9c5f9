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
	encoded := Append(make([]byte, start, start+size), entry, size)
	copy(encoded, checksumTag)
	binary.LittleEndian.PutUint32(encoded[len(checksumTag):], crc32.Checksum(encoded[start:], castagnoli))
	return encoded
}

// isSpoiled is true of an entry that has only one of the tag and the right checksum. Those of earlier
// builds have neither. Half of the tag must be there, so that none of those has a checksum by chance.
func isSpoiled(entry []byte) bool {
	if len(entry) < len(checksumTag)+crc32.Size || entry[0] != checksumTag[0] && entry[1] != checksumTag[1] {
		return false
	}
	sum := entry[len(checksumTag):]
	return bytes.HasPrefix(entry, checksumTag) != (binary.LittleEndian.Uint32(sum) == crc32.Checksum(sum[crc32.Size:], castagnoli))
}
