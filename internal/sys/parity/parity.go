// Package parity mends a file that never changes, from a small one that is kept beside it.
//
// The file is cut into pages. Its parity has the checksum of each, which shows the bad ones, and a
// stripe in which every sixteenth page is added up by exclusive or. So it mends any damage within
// 60 KiB, or any bad pages of which no two are a multiple of sixteen apart.
package parity

import (
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"
)

const (
	pageBytes   = 4 << 10
	stripeBytes = 16 * pageBytes
	// A parity has the pages' checksums, the stripe, the file's length, and its own checksum.
	checksumBytes, lengthBytes = 4, 8
)

var order = binary.LittleEndian

// A Writer is given the whole file. The zero Writer is ready for use.
type Writer struct {
	length    int
	checksums []uint32
	stripe    [stripeBytes]byte
}

// Write never fails.
func (w *Writer) Write(more []byte) (int, error) {
	for rest := more; len(rest) > 0; {
		if w.length%pageBytes == 0 {
			w.checksums = append(w.checksums, 0)
		}
		piece, checksum := rest[:min(len(rest), pageBytes-w.length%pageBytes)], &w.checksums[len(w.checksums)-1]
		*checksum = crc32.Update(*checksum, crc32.IEEETable, piece)
		add(w.stripe[w.length%stripeBytes:], piece)
		w.length, rest = w.length+len(piece), rest[len(piece):]
	}
	return len(more), nil
}

// add goes as far as the shorter of the two.
func add(to, from []byte) { subtle.XORBytes(to, to, from) }

// Parity returns that of all that was written.
func (w *Writer) Parity() []byte {
	parity, _ := binary.Append(nil, order, w.checksums) // Only a type can be wrong.
	parity = order.AppendUint64(append(parity, w.stripe[:min(w.length, stripeBytes)]...), uint64(w.length))
	return order.AppendUint32(parity, crc32.ChecksumIEEE(parity))
}

// IsWhole reports whether a parity is itself as it was written.
func IsWhole(parity []byte) bool {
	end := len(parity) - checksumBytes
	return end >= lengthBytes && crc32.ChecksumIEEE(parity[:end]) == order.Uint32(parity[end:])
}

// Mend returns the file as it was written, from what is left of it.
func Mend(file, parity []byte) ([]byte, error) {
	if !IsWhole(parity) {
		return nil, errors.New("its parity is missing or damaged")
	}
	end := len(parity) - checksumBytes - lengthBytes
	mended := make([]byte, order.Uint64(parity[end:]))
	copy(mended, file)
	var found Writer
	_, _ = found.Write(mended)
	difference := found.stripe[:]
	add(difference, parity[checksumBytes*len(found.checksums):end])

	number := 0
	for page := range slices.Chunk(mended, pageBytes) {
		if wanted := order.Uint32(parity[checksumBytes*number:]); found.checksums[number] != wanted {
			if add(page, difference[number*pageBytes%stripeBytes:]); crc32.ChecksumIEEE(page) != wanted {
				return nil, errors.New("it has more damage than its parity can mend")
			}
		}
		number++
	}
	return mended, nil
}
