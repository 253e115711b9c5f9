//go:build !linux

package cli

func isBeingWritten(string) bool { return false }
