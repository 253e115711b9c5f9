package lineage

import (
	"maps"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"larchfield.example/unidose/internal/core/wire"
)

type table map[string][]byte

func (t table) Get(key string) []byte { return t[key] }

func (t table) Set(key string, value []byte) { t[key] = value }

func (t table) Keys(after, through string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(t)), func(key string) bool { return key <= after || key > through })
}

// grow applies entries, the first with that nonce, and returns the last one's point.
func (l *Lineage) grow(nonce uint64, entries int, text string) *wire.Point {
	for range entries {
		l.Extend(nonce)
		l.HashEntry([]byte(text))
		nonce = 0
	}
	return &wire.Point{Stretch: l.end.Stretch, Index: l.end.Index, Hash: l.Ancestry().Hash()}
}

func (l *Lineage) reopened() *Lineage { return Open(maps.Clone(l.table.(table)), proto.CloneOf(l.end)) }

func TestWhatARestoredCellForgotStaysLostUntilItIsWrittenOff(t *testing.T) {
	for name, nonce := range map[string]uint64{"under a new leader": 9, "in the same stretch": 0} {
		live := Open(table{}, &wire.Lineage{})
		first, backedUp := live.grow(7, 20, "a"), live.grow(8, 300, "a")
		restored := live.reopened()
		seen, seenLater := live.grow(0, 30, "lost"), live.grow(0, 1, "lost")

		behind := restored.Ancestry()
		restored.grow(nonce, 600, "other")
		if behind.Contradicts(seen.Stretch, seen.Index, seen.Hash) || !restored.Ancestry().Contradicts(seen.Stretch, seen.Index, seen.Hash) {
			t.Errorf("%s: a point should contradict a log only once that has gone another way", name)
		}
		want := func(fates ...Fate) {
			for i, point := range []*wire.Point{first, backedUp, seen, seenLater} {
				if got, afterStart := restored.FateOf(point), restored.reopened().FateOf(point); got != fates[i] || afterStart != got {
					t.Errorf("%s: entry %d has fate %d, and %d after a start, want %d", name, point.Index, got, afterStart, fates[i])
				}
			}
		}
		want(Kept, Kept, Lost, Lost)
		restored.WriteOff(seen)
		want(Kept, Kept, WrittenOff, Lost)
		restored.WriteOff(seenLater)
		restored.WriteOff(seen)
		want(Kept, Kept, WrittenOff, WrittenOff)
	}
}

func TestAPointIsHeldAgainstItsHashForAsLongAsThatIsKept(t *testing.T) {
	const stretch, kept = 7, hashPages * hashesPerPage
	l := Open(table{}, &wire.Lineage{Stretch: stretch})
	hashes := []uint32{0}
	for index := uint64(1); index <= kept+2*hashesPerPage+3; index++ {
		l.Extend(0)
		l.HashEntry([]byte("the same entry"))
		hashes = append(hashes, l.Ancestry().Hash())
		if from := index - min(index-1, 3); wire.HashAt(l.Ancestry().HashesSince(from), index, from) != hashes[from] {
			t.Fatalf("at entry %d, the latest hashes lack that of entry %d", index, from)
		}
	}
	for index := uint64(1); index < uint64(len(hashes)); index++ {
		if l.Ancestry().Contradicts(stretch, index, hashes[index]) {
			t.Fatalf("the log's own entry %d passes for another history's", index)
		}
		if want := index > 2*hashesPerPage; l.Ancestry().Contradicts(stretch, index, ^hashes[index]) != want {
			t.Fatalf("another hash at entry %d should be found out: %v", index, want)
		}
	}
}
