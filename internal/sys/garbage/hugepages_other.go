//go:build !linux

package garbage

// UseHugePages does nothing but on Linux.
func UseHugePages() {}
