package lineage

import (
	"slices"

	"larchfield.example/unidose/internal/core/wire"
)

// Ancestry is the history of the log, as far as an engine had applied it at one moment. It
// never changes and reads no disk, so it may be used while that engine runs.
type Ancestry struct {
	// These are as in a wire.Lineage.
	Stretch, Index, Parent, ParentEnd, Chain uint64
	hashes                                   []byte
	past
}

// past is the stored part of the log's history. Its map and slice are replaced, and never changed.
type past struct {
	// ends has the index at which each earlier stretch ended.
	ends map[uint64]uint64
	// pages has the full pages of hashes, each in its place among the hashPages.
	pages [][]byte
}

// Ancestry returns that of the entries applied so far.
func (l *Lineage) Ancestry() Ancestry {
	end := l.end
	return Ancestry{end.Stretch, end.Index, end.Parent, end.ParentEnd, end.Chain, end.Hashes, l.past}
}

// Hash returns that of the whole log.
func (a Ancestry) Hash() uint32 { return a.hashAt(a.Index) }

// Has reports whether the entry is one of this history's.
func (a Ancestry) Has(stretch, index uint64, hash uint32) bool {
	switch stretch {
	case 0:
		return true // The entries before the first nonce hold nothing.
	case a.Stretch:
		return index <= a.Index && !a.hashDiffers(index, hash)
	}
	return index <= a.ends[stretch] && !a.hashDiffers(index, hash)
}

// Contradicts reports whether an entry that was committed somewhere can't be part of
// this history, however much more of it is still to be applied.
func (a Ancestry) Contradicts(stretch, index uint64, hash uint32) bool {
	if index > a.Index && (stretch == a.Stretch || a.ends[stretch] == 0) {
		return false
	}
	return !a.Has(stretch, index, hash)
}

// hashAt returns that of the log up to an entry which has been applied, or zero if it is not kept.
func (a Ancestry) hashAt(index uint64) uint32 {
	page, open := (index-1)/hashesPerPage, (a.Index-1)/hashesPerPage
	switch {
	case index == 0 || page+hashPages < open:
		return 0
	case page == open:
		return wire.HashAt(a.hashes, a.Index, index)
	}
	return wire.HashAt(a.page(page), (page+1)*hashesPerPage, index)
}

// HashesSince returns the hashes from that entry to the last, or a page or two of the latest if
// that is fewer. They must not be changed.
func (a Ancestry) HashesSince(index uint64) []byte {
	hashes, wanted := a.hashes, (a.Index+1-min(index, a.Index))*wire.HashBytes
	if a.Index > hashesPerPage && wanted > uint64(len(hashes)) {
		hashes = slices.Concat(a.page((a.Index-1)/hashesPerPage-1), hashes)
	}
	return hashes[uint64(len(hashes))-min(wanted, uint64(len(hashes))):]
}

// hashDiffers reports whether the log up to an entry which has been applied is known to have had another hash.
func (a Ancestry) hashDiffers(index uint64, hash uint32) bool {
	if hash == 0 {
		return false
	}
	own := a.hashAt(index)
	return own != 0 && own != hash
}

func (p past) page(number uint64) []byte {
	if place := int(number % hashPages); place < len(p.pages) {
		return p.pages[place]
	}
	return nil
}
