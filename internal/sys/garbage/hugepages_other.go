//go:build !linux

package garbage

func adviseHugePages() {}
