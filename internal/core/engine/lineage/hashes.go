package lineage

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"larchfield.example/unidose/internal/core/wire"
)

// Machines that are restored with their memory go on in the same stretch, with no election, and
// use its indexes again. So a point also has a hash of the log up to it, and a Lineage keeps the
// hashes of the latest million entries to hold a point against. That is a day of an idle cell's
// log, and a cell whose shims are away is nearly idle.
//
// It is the entries that are hashed, and not the state, or a replica that had diverged would
// have its cell fenced.

const (
	// The hashes are stored in pages, each of which takes the place of the oldest.
	hashesPerPage = 256
	hashPages     = 4096
)

// Entry 1 has the first hash of page 0.
func hashPageKey(page uint64) string {
	return string(binary.BigEndian.AppendUint16([]byte("l="), uint16(page%hashPages)))
}

// HashEntry follows Extend, with the entry as it is in the log.
func (l *Lineage) HashEntry(encoded []byte) {
	end := l.end
	if len(end.Hashes) == hashesPerPage*wire.HashBytes {
		l.storeHashes((end.Index-2)/hashesPerPage, end.Hashes)
		end.Hashes = nil
	}
	end.Chain = NextChain(end.Chain, encoded)
	end.Hashes = binary.BigEndian.AppendUint32(end.Hashes, HashOf(end.Chain))
}

// HashOf returns what a point keeps of a chain. It is never zero, which stands for a hash that is not known.
func HashOf(chain uint64) uint32 { return max(1, uint32(chain)) }

// NextChain returns the hash of a log that has one more entry.
func NextChain(chain uint64, entry []byte) uint64 {
	var hash xxhash.Digest
	hash.ResetWithSeed(chain)
	_, _ = hash.Write(entry)
	return hash.Sum64()
}

func (l *Lineage) storeHashes(page uint64, hashes []byte) {
	l.table.Set(hashPageKey(page), hashes)
	pages := make([][]byte, min(page+1, hashPages))
	copy(pages, l.past.pages)
	pages[page%hashPages], l.past.pages = hashes, pages
}
