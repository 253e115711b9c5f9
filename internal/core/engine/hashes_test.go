package engine

import (
	"testing"

	"larchfield.example/unidose/internal/core/wire"
)

func TestAPointIsHeldAgainstItsHashForAsLongAsThatIsKept(t *testing.T) {
	const stretch, kept = 7, hashPages * hashesPerPage
	e := &Engine{table: &table{}, state: &wire.EngineState{Lineage: &wire.Lineage{Stretch: stretch}}}
	e.table.openLayer(0)
	hashes := []uint32{0}
	for index := uint64(1); index <= kept+2*hashesPerPage+3; index++ {
		e.extendLineage(0)
		e.HashEntry([]byte("the same entry"))
		hashes = append(hashes, e.Ancestry().Hash())
		if from := index - min(index-1, 3); wire.HashAt(e.Ancestry().HashesSince(from), index, from) != hashes[from] {
			t.Fatalf("at entry %d, the latest hashes lack that of entry %d", index, from)
		}
	}
	for index := uint64(1); index < uint64(len(hashes)); index++ {
		if e.Ancestry().Contradicts(stretch, index, hashes[index]) {
			t.Fatalf("the log's own entry %d passes for another history's", index)
		}
		if want := index > 2*hashesPerPage; e.Ancestry().Contradicts(stretch, index, ^hashes[index]) != want {
			t.Fatalf("another hash at entry %d should be found out: %v", index, want)
		}
	}
}
