//go:build !amd64 && !arm64

package prefetch

import "unsafe"

func lines([]uintptr) {}

func stretch(unsafe.Pointer, uintptr) {}
