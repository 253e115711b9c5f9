package cli

import (
	"os"
	"runtime/debug"
)

// Soft limits on Go's own memory. A replica's databases come on top.
const (
	replicaHeapBytes = 640 << 20
	shimHeapBytes    = 96 << 20
)

// collectLazily spends memory, up to a limit, to collect garbage less often. A
// node's live heap is small, and every collection shows in the slowest waits.
func collectLazily(limitBytes int64) {
	if os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		debug.SetGCPercent(400)
		debug.SetMemoryLimit(limitBytes)
	}
}
