package engine

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"larchfield.example/unidose/internal/core/wire"
)

// Machines that are restored with their memory go on in the same stretch, with no election, and
// use its indexes again. So a point also has a hash of the log up to it, and the engine keeps the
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

// HashEntry follows Begin, with the entry as it is in the log.
func (e *Engine) HashEntry(encoded []byte) {
	l := e.state.Lineage
	if len(l.Hashes) == hashesPerPage*wire.HashBytes {
		e.storeHashes((l.Index-2)/hashesPerPage, l.Hashes)
		l.Hashes = nil
	}
	l.Chain = NextChain(l.Chain, encoded)
	l.Hashes = binary.BigEndian.AppendUint32(l.Hashes, max(1, uint32(l.Chain)))
}

// NextChain returns the hash of a log that has one more entry.
func NextChain(chain uint64, entry []byte) uint64 {
	var hash xxhash.Digest
	hash.ResetWithSeed(chain)
	_, _ = hash.Write(entry)
	return hash.Sum64()
}

func (e *Engine) storeHashes(page uint64, hashes []byte) {
	e.table.set(hashPageKey(page), hashes)
	pages := make([][]byte, min(page+1, hashPages))
	copy(pages, e.past.pages)
	pages[page%hashPages], e.past.pages = hashes, pages
}
