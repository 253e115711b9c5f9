package cli

import (
	"os"
	"runtime"
)

// spareThreads lets a node on a small machine run more threads than it has cores. Its
// loop, its log and its engine each hold one while they wait in the kernel, and Go is slow to take
// those back for the requests.
func spareThreads() {
	const least = 6
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) < least {
		runtime.GOMAXPROCS(least)
	}
}
