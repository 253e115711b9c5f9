// Package prefetch asks the processor to fetch memory that will soon be used, and
// does not wait for it. It reads and changes nothing, so only speed depends on it.
package prefetch

import (
	"reflect"
	"unsafe"
)

// Pointee fetches what a pointer points to, if it is a pointer and not nil.
func Pointee(pointer any) {
	if v := reflect.ValueOf(pointer); v.Kind() == reflect.Pointer && !v.IsNil() {
		fetch(v.UnsafePointer(), v.Type().Elem().Size())
	}
}

// Slice fetches the elements.
func Slice[T any](s []T) {
	if len(s) > 0 {
		fetch(unsafe.Pointer(&s[0]), uintptr(len(s))*unsafe.Sizeof(s[0]))
	}
}

// String fetches the bytes.
func String(s string) { fetch(unsafe.Pointer(unsafe.StringData(s)), uintptr(len(s))) }
