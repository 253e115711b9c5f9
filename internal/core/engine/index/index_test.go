package index

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// The hashes are few, and lie on both sides of the table's end, so runs of places are long and wrap round.
func TestATableFindsJustWhatWasAddedAndNotRemoved(t *testing.T) {
	random, table, model := rand.New(rand.NewPCG(1, 2)), New[uint32](), map[Hash][]uint32{}
	anyHash := func() Hash { return Hash{}.Plus(random.IntN(40) - 20) }
	count := 0
	for slot := uint32(1); slot < 20_000; slot++ {
		if hash := anyHash(); len(model[hash]) > 0 && random.IntN(100) < 55 {
			i := random.IntN(len(model[hash]))
			table.Remove(hash, model[hash][i])
			model[hash], count = slices.Delete(model[hash], i, i+1), count-1
		} else {
			table.Add(hash, slot)
			model[hash], count = append(model[hash], slot), count+1
		}
		hash := anyHash()
		if found := slices.Sorted(table.With(hash)); !slices.Equal(found, model[hash]) || table.Len() != count {
			t.Fatalf("at step %d it has %v of %d, and should have %v of %d", slot, found, table.Len(), model[hash], count)
		}
	}
}

func TestAHashDependsOnBothNamesAndOnItsTable(t *testing.T) {
	one, other := New[uint32](), New[uint32]()
	hashes := map[Hash]bool{one.Hash("a", "b"): true, one.Hash("b", "a"): true, one.Hash("a", "a"): true, one.Hash("b", "b"): true, other.Hash("a", "b"): true}
	if len(hashes) != 5 || !hashes[one.Hash("a", "b")] {
		t.Errorf("five names have the hashes %v", hashes)
	}
}
