//go:build amd64 || arm64

package prefetch

import "unsafe"

// lines fetches each cache line that has one of those bytes, and the first in any case. No address can make it fault.
//
//go:noescape
func lines(from unsafe.Pointer, bytes uintptr)
