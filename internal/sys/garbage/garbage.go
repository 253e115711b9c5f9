// Package garbage sets how often a node collects its garbage.
package garbage

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"
)

// Soft limits on Go's own memory, for as long as what is live fits well within them. A replica's databases come on top.
const (
	ReplicaHeapBytes = 640 << 20
	// A shim may have thousands of connections over TLS, and a stand-in keeps an index of all its calls.
	ShimHeapBytes    = 1 << 30
	StandinHeapBytes = 8 << 30
)

const (
	collectionGap = 2 * time.Second
	// The room for garbage stays within these percentages of the live heap.
	minGCPercent, maxGCPercent = 25, 400
	// It is as much as the live heap, or leastRoomBytes if that is less, however little garbage is made.
	leastRoomBytes = 64 << 20
	// Each sample for the heap's profile walks a stack. At Go's own rate that took 0.6% of an engine.
	heapSampleBytes = 4 << 20
)

// CollectLazily spends memory, up to a limit, to collect garbage less often, since every
// collection shows in the slowest waits.
//
// Go leaves room for garbage in proportion to the live heap. But much of a replica's is
// the log that it keeps for its peers, however few tasks come. So the room follows the
// rate at which garbage is made instead.
func CollectLazily(limitBytes int64) {
	runtime.MemProfileRate = heapSampleBytes
	if os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		debug.SetGCPercent(maxGCPercent)
		followLiveHeap(limit{least: limitBytes})
		go spaceCollections()
	}
}

var exemptBytes atomic.Int64

// Exempt tells of memory that lasts long and has no pointers, or with a negative number that it is gone. It
// costs a collection nothing, so it earns no room for garbage.
func Exempt(bytes int64) { exemptBytes.Add(bytes) }

// counted returns the part of a live heap that is not exempt.
func counted(live uint64) uint64 { return live - min(live, uint64(exemptBytes.Load())) }

// roomBeside returns the room for garbage that a live heap earns. What has pointers earns half as much again as itself,
// since a collection must read it. The rest, such as the tasks that an outage piles up, earns little once there is ample room.
func roomBeside(live, withPointers uint64) uint64 {
	const ampleBytes = 128 << 20
	return min(live*3/2, max(withPointers*3/2, ampleBytes, live*minGCPercent/100))
}

type limit struct{ least, now int64 }

// followLiveHeap runs after each collection. A fixed limit would free nothing once the live heap had reached
// it. The collector would only run without a rest, and just when the node is busiest.
func followLiveHeap(l limit) {
	used := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}, {Name: "/gc/scan/heap:bytes"}}
	metrics.Read(used)
	live := used[0].Value.Uint64()
	wanted, exempt := max(l.least, int64(live+roomBeside(counted(live), used[2].Value.Uint64())+used[1].Value.Uint64())), int64(live-counted(live))
	if differsMuch(wanted-exempt, l.now-exempt) {
		l.now = wanted
		debug.SetMemoryLimit(wanted)
	}
	runtime.AddCleanup(new(*int), followLiveHeap, l)
}

func spaceCollections() {
	heap := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}}
	var before uint64
	percent := int64(maxGCPercent)
	for range time.Tick(collectionGap) {
		metrics.Read(heap)
		allocated, live := heap[0].Value.Uint64(), heap[1].Value.Uint64()
		room := max(allocated-before, min(live, leastRoomBytes), counted(live)*minGCPercent/100)
		wanted := int64(min(max(100*room/max(live, 1), 1), maxGCPercent))
		if before = allocated; differsMuch(wanted, percent) {
			percent = wanted
			debug.SetGCPercent(int(percent))
		}
	}
}

// A change of a setting pauses the process for a moment, so a small one is not made.
func differsMuch(wanted, is int64) bool { return 5*max(wanted-is, is-wanted) > is }
