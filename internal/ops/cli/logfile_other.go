//go:build !linux

package cli

import "time"

func isBeingWritten(string) bool { return false }

func creationOf(string) time.Time { return time.Time{} }
