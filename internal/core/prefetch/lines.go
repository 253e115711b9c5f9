//go:build amd64 || arm64

package prefetch

// lines fetches the cache line of each address. No address can make it fault.
//
//go:noescape
func lines(addresses []uintptr)
