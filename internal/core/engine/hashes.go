package engine

import (
	"encoding/binary"
	"slices"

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
		e.table.set(hashPageKey((l.Index-2)/hashesPerPage), l.Hashes)
		l.Hashes = nil
	}
	var hash xxhash.Digest
	hash.ResetWithSeed(l.Chain)
	_, _ = hash.Write(encoded)
	l.Chain = hash.Sum64()
	l.Hashes = binary.BigEndian.AppendUint32(l.Hashes, max(1, uint32(l.Chain)))
}

// hashAt returns that of the log up to an entry which has been applied, or zero if it is not kept.
func (e *Engine) hashAt(index uint64) uint32 {
	l := e.state.Lineage
	page, open := (index-1)/hashesPerPage, (l.Index-1)/hashesPerPage
	switch {
	case index == 0 || page+hashPages < open:
		return 0
	case page == open:
		return wire.HashAt(l.Hashes, l.Index, index)
	}
	return wire.HashAt(e.table.getRecent([]byte(hashPageKey(page))), (page+1)*hashesPerPage, index)
}

// HashesSince returns the hashes from that entry to the last, or a page or two of the latest if
// that is fewer. They must not be changed.
func (e *Engine) HashesSince(index uint64) []byte {
	l := e.state.Lineage
	hashes, wanted := l.Hashes, (l.Index+1-min(index, l.Index))*wire.HashBytes
	if l.Index > hashesPerPage && wanted > uint64(len(hashes)) {
		hashes = slices.Concat(e.table.getRecent([]byte(hashPageKey((l.Index-1)/hashesPerPage-1))), hashes)
	}
	return hashes[uint64(len(hashes))-min(wanted, uint64(len(hashes))):]
}

// hashDiffers reports whether the log up to an entry which has been applied is known to have had another hash.
func (e *Engine) hashDiffers(index uint64, hash uint32) bool {
	if hash == 0 {
		return false
	}
	own := e.hashAt(index)
	return own != 0 && own != hash
}
