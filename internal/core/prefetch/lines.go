//go:build amd64 || arm64

package prefetch

import "unsafe"

// lines fetches the cache line of each address. No address can make it fault.
//
//go:noescape
func lines(addresses []uintptr)

// stretch does the same for each line that has one of those bytes, and for the first in any case.
//
//go:noescape
func stretch(from unsafe.Pointer, bytes uintptr)
