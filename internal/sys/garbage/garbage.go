// Package garbage sets how often a node collects its garbage.
package garbage

import (
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// Soft limits on Go's own memory. A replica's databases come on top.
const (
	ReplicaHeapBytes = 640 << 20
	ShimHeapBytes    = 96 << 20
)

const (
	collectionGap = 2 * time.Second
	// The room for garbage stays within these percentages of the live heap.
	minGCPercent, maxGCPercent = 100, 400
)

// CollectLazily spends memory, up to a limit, to collect garbage less often, since every
// collection shows in the slowest waits.
//
// Go leaves room for garbage in proportion to the live heap. But half of a replica's is
// the log that it keeps for its peers, however few tasks come. So the room follows the
// rate at which garbage is made instead.
func CollectLazily(limitBytes int64) {
	if os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		debug.SetGCPercent(maxGCPercent)
		debug.SetMemoryLimit(limitBytes)
		go spaceCollections()
	}
}

func spaceCollections() {
	heap := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}}
	var before uint64
	percent := maxGCPercent
	for range time.Tick(collectionGap) {
		metrics.Read(heap)
		allocated, live := heap[0].Value.Uint64(), heap[1].Value.Uint64()
		wanted := int(min(max(100*(allocated-before)/max(live, 1), minGCPercent), maxGCPercent))
		// A change pauses the process for a moment, so a small one is not made.
		if before = allocated; 4*max(wanted-percent, percent-wanted) > percent {
			percent = wanted
			debug.SetGCPercent(percent)
		}
	}
}
