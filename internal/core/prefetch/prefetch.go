// Package prefetch asks the processor to bring memory into its cache, and does not wait for it. That
// changes no result. An ordinary read would hold up all that follows once a few hundred instructions had passed it.
package prefetch

import "unsafe"

// Of fetches all of a value.
func Of[T any](value *T) { lines(unsafe.Pointer(value), unsafe.Sizeof(*value)) }

// Front fetches the first bytes of a value.
func Front[T any](value *T, bytes uintptr) { lines(unsafe.Pointer(value), bytes) }

// Bytes fetches those of a slice.
func Bytes(bytes []byte) { lines(unsafe.Pointer(unsafe.SliceData(bytes)), uintptr(len(bytes))) }

// String fetches the bytes of one.
func String(text string) { lines(unsafe.Pointer(unsafe.StringData(text)), uintptr(len(text))) }
