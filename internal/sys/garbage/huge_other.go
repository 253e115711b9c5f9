//go:build !linux

package garbage

func useHugePages() {}
