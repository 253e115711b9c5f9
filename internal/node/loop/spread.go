package loop

import (
	"sync"
	"sync/atomic"
)

// maxHelpers and their caller are about as many as memory can keep up with.
const maxHelpers = 5

// Spread does each part once, and returns when all are done. Each part goes to whoever is free, so a helper that
// has yet to get a processor holds nobody up.
func Spread(parts int, do func(part int)) {
	var taken atomic.Int64
	var unfinished sync.WaitGroup
	unfinished.Add(parts)
	work := func() {
		for part := taken.Add(1); part <= int64(parts); part = taken.Add(1) {
			do(int(part - 1))
			unfinished.Done()
		}
	}
	for range min(parts-1, maxHelpers) {
		go work()
	}
	work()
	unfinished.Wait()
}
