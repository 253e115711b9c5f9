package connector

import (
	"sync"

	"github.com/cespare/xxhash/v2"
)

// recentKeys is how many a recent is sure to have. It keeps at most twice as many.
const recentKeys = 256

// A recent has a value for each of the latest keys. It is safe for concurrent use, and the zero value is empty.
type recent[V any] struct {
	mu           sync.Mutex
	newer, older map[uint64]V
}

func (r *recent[V]) get(key string) (value V, found bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.find(xxhash.Sum64String(key))
}

// swap returns the value that the key had.
func (r *recent[V]) swap(key string, value V) (earlier V, found bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	hash := xxhash.Sum64String(key)
	earlier, found = r.find(hash)
	if r.newer == nil || len(r.newer) == recentKeys {
		r.newer, r.older = map[uint64]V{}, r.newer
	}
	r.newer[hash] = value
	return earlier, found
}

func (r *recent[V]) find(hash uint64) (value V, found bool) {
	if value, found = r.newer[hash]; !found {
		value, found = r.older[hash]
	}
	return value, found
}
