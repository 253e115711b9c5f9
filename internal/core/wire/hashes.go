package wire

import "encoding/binary"

// HashBytes is the size of each in a run of the log's hashes. None of them is zero.
const HashBytes = 4

// HashAt returns the hash of the log up to an index, from a run of hashes that ends at the
// index last. It returns zero if the run does not have it.
func HashAt(run []byte, last, index uint64) uint32 {
	if index > last || last-index >= uint64(len(run)/HashBytes) {
		return 0
	}
	return binary.BigEndian.Uint32(run[len(run)-int(last-index+1)*HashBytes:])
}
