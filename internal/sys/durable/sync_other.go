//go:build !linux || portable

package durable

import "os"

// SyncData makes a file's contents durable. On macOS a plain fsync leaves them in the
// drive's cache, so Go's Sync asks for F_FULLFSYNC there.
func SyncData(file *os.File) error { return file.Sync() }
