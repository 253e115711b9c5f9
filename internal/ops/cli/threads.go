package cli

import (
	"os"
	"runtime"
)

// spareThreads lets a node on a small machine run more threads than it has cores. Its
// loop and its log each hold one while they wait in the kernel, and Go is slow to take
// those back for the requests.
func spareThreads() {
	const least = 5
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) < least {
		runtime.GOMAXPROCS(least)
	}
}
