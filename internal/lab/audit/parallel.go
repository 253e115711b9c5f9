package audit

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// parallelFromLines is the size of evidence below which goroutines cost more
// than they save.
const parallelFromLines = 10_000

// inParallel calls do for 0 to n-1, on every core if there are many lines.
func inParallel(n, lines int, do func(i int)) {
	if lines < parallelFromLines {
		for i := range n {
			do(i)
		}
		return
	}
	step := 1 + n/1024
	var taken atomic.Int64
	take := func() int { return int(taken.Add(int64(step))) - step }
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for first := take(); first < n; first = take() {
				for i := first; i < min(first+step, n); i++ {
					do(i)
				}
			}
		})
	}
	workers.Wait()
}
