// Package index finds the slots of a slab by their names. It keeps only hashes, so it has no keys to allocate
// or to fetch from memory, and it can drop a slot without reading its name.
//
// As in a map, a random seed keeps a client from choosing names that collide. It differs between
// replicas, so a Hash can't be looked into. Each table has its own, so that replicas in one process, as in the
// simulator, would disagree if anything came to depend on it.
package index

import (
	"hash/maphash"
	"iter"

	"larchfield.example/unidose/internal/core/prefetch"
)

// Hash stands for a name in one table. A few names may share it.
type Hash struct{ bits uint32 }

// Plus returns the hash of a related name. Small steps mostly stay within a cache line.
func (h Hash) Plus(steps int) Hash { return Hash{h.bits + uint32(steps)} }

// Table is a hash table with linear probing.
type Table[S ~uint32] struct {
	seed maphash.Seed
	// The length of places is a power of two. A free place has slot zero.
	places []place[S]
	count  int
}

type place[S ~uint32] struct {
	hash Hash
	slot S
}

// A table has at least placesPerSlot, so that most searches end at their first or second place.
const minPlaces, placesPerSlot = 8, 3

// New returns an empty table.
func New[S ~uint32]() Table[S] {
	return Table[S]{seed: maphash.MakeSeed(), places: make([]place[S], minPlaces)}
}

// Hash returns that of a name within a group.
func (t *Table[S]) Hash(group, name string) Hash {
	return Hash{uint32(maphash.String(t.seed, group)>>32 + maphash.String(t.seed, name))}
}

func (t *Table[S]) wrap(i uint32) uint32 { return i & uint32(len(t.places)-1) }

// Prefetch readies the table for any use of that hash.
func (t *Table[S]) Prefetch(burst *prefetch.Burst, hash Hash) {
	prefetch.AddFront(burst, &t.places[t.wrap(hash.bits)], 24)
}

// With yields the slots that were added under the hash. The caller must compare their names.
func (t *Table[S]) With(hash Hash) iter.Seq[S] {
	return func(yield func(S) bool) {
		for i := hash.bits; ; i++ {
			at := t.places[t.wrap(i)]
			if at.slot == 0 || at.hash == hash && !yield(at.slot) {
				return
			}
		}
	}
}

// Add takes a slot other than zero.
func (t *Table[S]) Add(hash Hash, slot S) {
	if t.count++; t.count*placesPerSlot > len(t.places) {
		old := t.places
		t.places = make([]place[S], 2*len(old))
		for _, moved := range old {
			if moved.slot != 0 {
				t.put(moved)
			}
		}
	}
	t.put(place[S]{hash, slot})
}

func (t *Table[S]) put(added place[S]) {
	i := t.wrap(added.hash.bits)
	for t.places[i].slot != 0 {
		i = t.wrap(i + 1)
	}
	t.places[i] = added
}

// Remove undoes an Add.
func (t *Table[S]) Remove(hash Hash, slot S) {
	gap := t.wrap(hash.bits)
	for ; t.places[gap].slot != slot; gap = t.wrap(gap + 1) {
		if t.places[gap].slot == 0 {
			panic("index: the slot was not added under that hash")
		}
	}
	// A search stops at a gap. So whatever had to pass this place moves back into it.
	for i := t.wrap(gap + 1); t.places[i].slot != 0; i = t.wrap(i + 1) {
		if t.wrap(i-t.places[i].hash.bits) >= t.wrap(i-gap) {
			t.places[gap], gap = t.places[i], i
		}
	}
	t.places[gap] = place[S]{}
	t.count--
}

// Len counts the slots.
func (t *Table[S]) Len() int { return t.count }
