package sleep

import (
	"syscall"
	"unsafe"
)

// UntilCounted reads an eventfd, and gives the goroutine's processor back before it waits. Go's monitor would take
// that away after 10 ms, and each time that it does it wakes some sixty times in a row. See journal/path-at-full-size.md.
//
// Nothing between the runtime's two calls may grow the stack.
//
//go:nosplit
//go:norace
func UntilCounted(fd uintptr) syscall.Errno {
	var count uint64
	entersyscallblock()
	_, _, errno := syscall.RawSyscall6(syscall.SYS_READ, fd, uintptr(unsafe.Pointer(&count)), unsafe.Sizeof(count), 0, 0, 0)
	exitsyscall()
	return errno
}

// Go's source promises to keep these, as it does goyield.

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()
