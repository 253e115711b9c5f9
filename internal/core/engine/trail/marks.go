package trail

import (
	"encoding/binary"
	"iter"
	"math"

	"github.com/cespare/xxhash/v2"

	"larchfield.example/unidose/internal/core/engine/table"
	"larchfield.example/unidose/internal/core/wire"
)

// Events are stored in the order that they come, and the trail must find
// those of one subject. An index by subject would cost every read one more write to a
// random key. Instead each gets a mark, a small hash of its tenant and subject, and the
// marks are written a block at a time. A search reads all the marks, which are about a
// hundredth of the data, and then only the items whose marks match.

const (
	markBytes     = 4
	marksPerBlock = 1024
)

// A mark has a hash of the tenant in its upper half, and of the subject in its lower.
type mark uint32

func markOf(tenant, subject string) mark {
	return mark(xxhash.Sum64String(tenant)<<16 | xxhash.Sum64String(subject)&math.MaxUint16)
}

// SubjectMark is a small hash of a subject alone.
func SubjectMark(subject string) uint16 { return uint16(markOf("", subject)) }

// An event whose subject is not known is marked with its task's id, which no subject
// can be mistaken for. One about a run of slots may concern any subject.
func markOfID(tenant, id string) mark { return markOf(tenant, "/"+id) }

func markOfSlots() mark { return markOf("/", "/") }

func markOfEvent(event *wire.Event) mark {
	switch {
	case event.Slots != nil:
		return markOfSlots()
	case event.Subject == "" && event.Id != "":
		return markOfID(event.Tenant, event.Id)
	}
	return markOf(event.Tenant, event.Subject)
}

func (m mark) sameTenant(other mark) bool { return (m^other)>>16 == 0 }

// marksKey has the block with the mark of that event. Events are numbered from 1.
func marksKey(item uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte("Te"), (item-1)/marksPerBlock))
}

// addMark marks the next item, and returns the open block. It only ever appends to a
// block, so a Reader may share one.
func addMark(t *table.Table, open []byte, item uint64, mark mark) []byte {
	open = binary.BigEndian.AppendUint32(open, uint32(mark))
	if item%marksPerBlock != 0 {
		return open
	}
	t.Set(marksKey(item), open)
	return nil
}

// expireMarks drops a block once its last item has gone.
func expireMarks(t *table.Table, item uint64) {
	if item%marksPerBlock == 0 {
		t.Set(marksKey(item), nil)
	}
}

// searchMarks yields the items after one, and up to the last, whose marks are wanted.
func searchMarks(t *table.Frozen, open []byte, after, last uint64, wanted func(mark) bool) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for first := after/marksPerBlock*marksPerBlock + 1; first <= last; first += marksPerBlock {
			block := open
			if first+marksPerBlock-1 <= last {
				block = t.Get(marksKey(first))
			}
			for item := first; len(block) >= markBytes; item, block = item+1, block[markBytes:] {
				if item > after && wanted(mark(binary.BigEndian.Uint32(block))) && !yield(item) {
					return
				}
			}
		}
	}
}
