package engine

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"

	"larchfield.example/unidose/internal/core/wire"
)

// A queue may have millions of tasks, and one that is parked again goes to its back. So that a list can
// choose among them without reading them, each has a stub: the time of its admission, and below that the
// lower half of its mark. Stubs are written a block at a time, and a queue's first block may begin late.

const (
	stubBytes     = 8
	stubsPerBlock = 512
	stubMarkBits  = 16
)

func stubsKey(tenant string, place uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte("Q"+tenant+"/"), place/stubsPerBlock))
}

// indexParked is for the task at that place, which follows the last. It only ever appends to the open block
// of stubs, so a View may share that.
func indexParked(set func(key string, value []byte), queue *wire.ParkedQueue, place uint64, task *wire.Task, plan *Plan, hasItsID bool) {
	if hasItsID {
		set(parkedIDKey(task.Tenant, task.Id), binary.AppendUvarint(nil, place))
	}
	queue.Stubs = binary.BigEndian.AppendUint64(queue.Stubs, rankOf(task.AdmittedMs)<<stubMarkBits|uint64(uint16(markOf("", plan.Subject))))
	if (place+1)%stubsPerBlock == 0 {
		set(stubsKey(queue.Tenant, place), queue.Stubs)
		queue.Stubs = nil
	}
}

// latestParked yields the places, from that one on, of a tenant's parked tasks that were admitted by untilMS, the
// latest admitted first. Unless the subject is empty, it passes over nearly all that are about another.
func (v *View) latestParked(tenant, subject string, from uint64, untilMS int64) iter.Seq[uint64] {
	type candidate struct{ rank, place uint64 }
	// Sorting a million would take longer than a page may. So a block's are sorted only once they may be next.
	type block struct {
		highest, end uint64
		stubs        []byte
	}
	wanted, until := uint16(markOf("", subject)), rankOf(untilMS)
	candidatesIn := func(b block, visit func(candidate)) {
		for place, stubs := b.end-uint64(len(b.stubs)/stubBytes), b.stubs; len(stubs) >= stubBytes; place, stubs = place+1, stubs[stubBytes:] {
			stub := binary.BigEndian.Uint64(stubs)
			if about := subject == "" || uint16(stub) == wanted; about && place >= from && stub>>stubMarkBits <= until {
				visit(candidate{stub >> stubMarkBits, place})
			}
		}
	}
	return func(yield func(uint64) bool) {
		var blocks []block
		queue := v.parked[tenant]
		for end := queue.tail; end > from; end = (end - 1) / stubsPerBlock * stubsPerBlock {
			b, wanted := block{end: end, stubs: queue.stubs}, false
			if end%stubsPerBlock == 0 {
				b.stubs = v.get(stubsKey(tenant, end-1))
			}
			if candidatesIn(b, func(c candidate) { b.highest, wanted = max(b.highest, c.rank), true }); wanted {
				blocks = append(blocks, b)
			}
		}
		slices.SortFunc(blocks, func(a, b block) int { return cmp.Compare(b.highest, a.highest) })
		var sorted []candidate
		for i, b := range blocks {
			candidatesIn(b, func(c candidate) { sorted = append(sorted, c) })
			slices.SortFunc(sorted, func(a, b candidate) int { return cmp.Compare(b.rank, a.rank) })
			for ; len(sorted) > 0 && (i+1 == len(blocks) || sorted[0].rank >= blocks[i+1].highest); sorted = sorted[1:] {
				if !yield(sorted[0].place) {
					return
				}
			}
		}
	}
}
