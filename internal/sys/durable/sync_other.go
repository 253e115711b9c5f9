//go:build !linux || portable

package durable

// The build tag portable selects this fallback on Linux too. internal/node/loop/bell_other.go says why
// and when to use it, from journal/macos.md.

import "os"

// SyncData makes a file's contents durable. On macOS a plain fsync leaves them in the
// drive's cache, so Go's Sync asks for F_FULLFSYNC there.
func SyncData(file *os.File) error { return file.Sync() }
