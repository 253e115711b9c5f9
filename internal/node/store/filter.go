package store

import (
	"hash/maphash"
	"sync/atomic"
)

// keysPerWord lets about one absent key in a hundred through a full filter.
const keysPerWord = 5

// A filter is a Bloom filter that keeps each key's bits in one word, so that asking
// costs one fetch from memory. One goroutine may add while others ask.
type filter struct {
	seed  maphash.Seed
	words []atomic.Uint64
	// keys counts the different keys added, a little low.
	keys int
}

func newFilter(keys int) *filter {
	return &filter{seed: maphash.MakeSeed(), words: make([]atomic.Uint64, keys/keysPerWord+1)}
}

func (f *filter) place(key string) (word *atomic.Uint64, bits uint64) {
	hash := maphash.String(f.seed, key)
	for shift := 0; shift < 30; shift += 6 {
		bits |= 1 << (hash >> shift % 64)
	}
	return &f.words[hash>>32*uint64(len(f.words))>>32], bits
}

func (f *filter) add(key string) {
	if word, bits := f.place(key); word.Or(bits)&bits != bits {
		f.keys++
	}
}

// mayHave is true for every key that was added.
func (f *filter) mayHave(key string) bool {
	word, bits := f.place(key)
	return word.Load()&bits == bits
}

func (f *filter) full() bool { return f.keys >= len(f.words)*keysPerWord }
