package bench

import (
	"runtime"
	"runtime/debug"

	"github.com/prometheus/procfs"
)

// postponeCollections trades memory for punctual sends: with 10,000 orders in flight
// a collection holds some of them for 100 ms. It lets garbage fill about a twelfth of
// the free memory, which on a large machine outlasts a short run.
func postponeCollections() (restore func()) {
	usual := debug.SetGCPercent(400)
	// The collector counts the ballast as live. It is never touched, so it takes no memory.
	ballast := make([]byte, freeBytes()/64)
	return func() {
		runtime.KeepAlive(ballast)
		debug.SetGCPercent(usual)
		runtime.GC() // or the audit would start with the same allowance
	}
}

// freeBytes is zero if it is not known.
func freeBytes() uint64 {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	memory, err := proc.Meminfo()
	if err != nil || memory.MemAvailableBytes == nil {
		return 0
	}
	return *memory.MemAvailableBytes
}
