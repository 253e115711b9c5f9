package garbage

import (
	"fmt"
	"os"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A large heap is mostly read at random, and on small pages nearly each read must first walk the page tables. In a
// virtual machine that takes longer than the read. Most Linux systems give huge pages only to memory that asks
// for them, which Go's does not. See journal/huge-pages.md.

// onHeap makes what it is given live there.
var onHeap *byte

// adviseHugePages asks for them, for the heap as far as it has grown. A refusal costs only time.
func adviseHugePages() {
	maps, _ := os.ReadFile("/proc/self/maps")
	onHeap = new(byte)
	if start, end := stretchAround(string(maps), uintptr(unsafe.Pointer(onHeap))); end > start {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, end-start, unix.MADV_HUGEPAGE)
		for at := start &^ (2<<20 - 1); at < end; at += 2 << 20 {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, at, 2<<20, unix.MADV_COLLAPSE)
		}
	}
}

// stretchAround returns the unbroken run of mappings that has an address. Go keeps its heap in one, far from all others.
func stretchAround(maps string, address uintptr) (start, end uintptr) {
	for line := range strings.Lines(maps) {
		var from, to uintptr
		if _, err := fmt.Sscanf(line, "%x-%x", &from, &to); err != nil || from > address && from != end {
			break
		}
		if from != end {
			start = from
		}
		end = to
	}
	if address >= end {
		return 0, 0
	}
	return start, end
}
