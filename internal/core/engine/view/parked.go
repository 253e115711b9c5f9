package view

import (
	"cmp"
	"encoding/binary"
	"iter"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"larchfield.example/unidose/internal/core/engine/ondisk"
	"larchfield.example/unidose/internal/core/engine/trail"
)

// ParkedAbout yields the subject's tasks in a tenant's queue, and perhaps a few others, each an encoded wire.Task.
func (v *View) ParkedAbout(tenant, subject string) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for place := range v.latestParked(tenant, subject, v.Parked[tenant].Head, math.MaxInt64) {
			if !yield(v.Table.Get(ondisk.ParkedKey(tenant, place))) {
				return
			}
		}
	}
}

// FirstParked is where ParkedFrom begins.
const FirstParked = "/0"

// ParkedFrom returns up to limit of the parked tasks that the cell owes, each an encoded
// wire.Task, and where to go on from. That is empty after the last.
func (v *View) ParkedFrom(from string, limit int, leavesOut func(tenant string) bool) (tasks [][]byte, next string) {
	first, digits, _ := strings.Cut(from, "/")
	for _, tenant := range slices.Sorted(maps.Keys(v.Parked)) {
		queue := v.Parked[tenant]
		if tenant < first || queue.Arriving || leavesOut(tenant) {
			continue
		}
		place := queue.Live
		if reached, _ := strconv.ParseUint(digits, 10, 64); tenant == first {
			place = max(place, reached)
		}
		for ; place < queue.Tail; place++ {
			if len(tasks) == limit {
				return tasks, tenant + "/" + strconv.FormatUint(place, 10)
			}
			tasks = append(tasks, v.Table.Get(ondisk.ParkedKey(tenant, place)))
		}
	}
	return tasks, ""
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
	wanted, until := trail.SubjectMark(subject), ondisk.RankOf(untilMS)
	candidatesIn := func(b block, visit func(candidate)) {
		for place, stubs := b.end-uint64(len(b.stubs)/ondisk.StubBytes), b.stubs; len(stubs) >= ondisk.StubBytes; place, stubs = place+1, stubs[ondisk.StubBytes:] {
			stub := binary.BigEndian.Uint64(stubs)
			if about := subject == "" || uint16(stub) == wanted; about && place >= from && stub>>ondisk.StubMarkBits <= until {
				visit(candidate{stub >> ondisk.StubMarkBits, place})
			}
		}
	}
	return func(yield func(uint64) bool) {
		var blocks []block
		queue := v.Parked[tenant]
		for end := queue.Tail; end > from; end = (end - 1) / ondisk.StubsPerBlock * ondisk.StubsPerBlock {
			b, wanted := block{end: end, stubs: queue.Stubs}, false
			if end%ondisk.StubsPerBlock == 0 {
				b.stubs = v.Table.Get(ondisk.StubsKey(tenant, end-1))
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
