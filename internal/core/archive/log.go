package archive

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"larchfield.example/unidose/internal/core/invariant"
	"larchfield.example/unidose/internal/core/prefetch"
)

// A Log is the items that are stored, and after them those that are not yet. It is for one goroutine.
type Log struct {
	Reader
	// open is the last of the runs.
	open *Batch
	// savedExpired is what the batch before it had expired.
	savedExpired uint64
	digest       func(uint64)
	newest       []byte
}

// A Batch is what one checkpoint adds to a log, and how far the log had then expired.
type Batch struct {
	run
	kind    Kind
	expired uint64
}

// NewLog goes on from what is stored. It gives digest a number for each change, which is the same on every replica.
func NewLog(stored *Version, kind Kind, digest func(uint64)) *Log {
	l := &Log{Reader: *stored.Reader(kind), savedExpired: stored.logs[kind].expired, digest: digest}
	l.openBatch()
	return l
}

func (l *Log) openBatch() {
	l.open = &Batch{run: run{first: l.last + 1}, kind: l.kind}
	l.runs = append(slices.Clip(l.runs), &l.open.run)
}

// maxChunkBytes is how much memory a busy log takes at a time for its blocks.
const maxChunkBytes = 256 << 10

// Append puts a copy of the item in the next slot, whatever its own Slot says.
func (l *Log) Append(item Item) (slot uint64) {
	b := l.open
	if size := item.size() + binary.MaxVarintLen32; size > cap(b.tail)-len(b.tail) {
		room := max(2*(len(b.tail)+size), min(b.count*size, maxChunkBytes))
		b.tail = append(make([]byte, 0, room), b.tail...)
	}
	start := len(b.tail)
	b.tail = item.appendTo(b.tail)
	l.newest = slices.Clip(b.tail[len(b.tail)-len(item.Value):])
	l.digest(xxhash.Sum64(b.tail[start:]))
	if b.index(l.secret.ofItem(&item), item.Rank, item.Class); b.count%blockItems == 0 {
		b.full, b.tail = append(b.full, b.tail), b.tail[len(b.tail):]
	}
	l.last++
	prefetch.Bytes(b.tail[len(b.tail):min(cap(b.tail), len(b.tail)+2*len(l.newest))])
	return l.last
}

// Newest returns the value that was last appended. It may be kept, and must not be changed.
func (l *Log) Newest() []byte { return l.newest }

// Expire empties the slots up to that one.
func (l *Log) Expire(through uint64) {
	invariant.Assert(through <= l.last, "only a slot that was filled can expire")
	if through > l.expired {
		l.expired = through
		l.digest(through)
	}
}

// Save returns the changes since the last Save, or nil if there are none. The log keeps
// the items until it is told that they are Stored.
func (l *Log) Save() *Batch {
	saved := l.open
	if saved.count == 0 && l.expired == l.savedExpired {
		return nil
	}
	if saved.expired, l.savedExpired = l.expired, l.expired; saved.count == 0 {
		return new(*saved)
	}
	l.openBatch()
	saved.link()
	items := saved.keyed()
	for way := range items {
		items[way] += items[way] / 4
	}
	l.open.expect(items)
	return saved
}

// Stored lets go of the batches that a newer version of the same disk has.
func (l *Log) Stored(stored *Version) {
	onDisk := stored.logs[l.kind]
	unwritten := slices.IndexFunc(l.runs, func(r *run) bool { return r.first > onDisk.last })
	invariant.Assert(unwritten >= 0 && l.runs[unwritten].first == onDisk.last+1, "a disk has only what its log has saved")
	l.runs = slices.Concat(onDisk.runs, l.runs[unwritten:])
}

// Bytes is roughly how much memory the batch takes. A nil one takes none.
func (b *Batch) Bytes() (bytes int) {
	const indexBytesPerItem = 56
	if b == nil {
		return 0
	}
	for _, block := range b.full {
		bytes += len(block)
	}
	return bytes + len(b.tail) + b.count*indexBytesPerItem
}

// Equal reports whether two batches, which may be nil, make the same changes.
func (b *Batch) Equal(other *Batch) bool {
	if b == nil || other == nil {
		return b == other
	}
	sameItems := bytes.Equal(b.tail, other.tail) && slices.EqualFunc(b.full, other.full, bytes.Equal)
	return sameItems && b.kind == other.kind && b.first == other.first && b.expired == other.expired
}
