package garbage

import (
	"runtime"
	"runtime/debug"
	"syscall"
)

// UseHugePages asks for them, for the first gigabyte of the heap. It is for the start of a process.
//
// A large heap is read at random, and on small pages nearly each read must first walk the page tables. Many systems
// give huge pages only to memory that has asked before it is touched, and Go's does not ask. So the heap is grown now,
// and emptied again. That takes no memory, and Go keeps the addresses. See journal/huge-pages.md.
func UseHugePages() {
	const heapBytes = 1 << 30
	// Go would clear all of a larger piece if any part of it had been used before.
	const pieceBytes = 4 << 20
	percent := debug.SetGCPercent(-1)
	pieces := make([][]byte, heapBytes/pieceBytes)
	for i := range pieces {
		pieces[i] = make([]byte, pieceBytes)
		_ = syscall.Madvise(pieces[i], syscall.MADV_HUGEPAGE) // A refusal costs only time.
	}
	runtime.KeepAlive(pieces)
	debug.SetGCPercent(percent)
	debug.FreeOSMemory()
}
