//go:build !linux

package durable

import "time"

// CreatedAt is known only on Linux, and is zero here.
func CreatedAt(string) time.Time { return time.Time{} }
