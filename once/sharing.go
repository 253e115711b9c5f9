package once

import (
	"reflect"
	"time"
	"unsafe"
)

// A decoded request or reply serves several calls of the application's code, but a replica
// that has restarted decodes it afresh. If the application changed a slice or a map in one, the
// two replicas would go on to differ. So it is never given such a value twice: that is decoded again.

// references has the offset of each word of a type by which a copy of a value could change
// the original. Each is nil unless it does so.
type references []uintptr

func referencesIn(kind reflect.Type) (offsets references) {
	addAt := func(start uintptr, inner references) {
		for _, offset := range inner {
			offsets = append(offsets, start+offset)
		}
	}
	switch kind.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Map, reflect.Interface, reflect.Func, reflect.Chan:
		return references{0}
	case reflect.Array:
		for i, inner := 0, referencesIn(kind.Elem()); i < kind.Len() && inner != nil; i++ {
			addAt(uintptr(i)*kind.Elem().Size(), inner)
		}
	case reflect.Struct:
		for i := 0; i < kind.NumField() && kind != reflect.TypeFor[time.Time](); i++ {
			addAt(kind.Field(i).Offset, referencesIn(kind.Field(i).Type))
		}
	}
	return offsets
}

// anySet takes the references of a T. Most values leave them nil, and need no second decoding.
func anySet[T any](offsets references, value *T) bool {
	for _, offset := range offsets {
		if *(*unsafe.Pointer)(unsafe.Add(unsafe.Pointer(value), offset)) != nil {
			return true
		}
	}
	return false
}

// lend returns the request as it is stored, for one call of the application's code.
func (p *program[R]) lend() R {
	if p.lent {
		p.request = *new(R)
		if decode(p.encoded, &p.request) != nil {
			panic("once: a request that was decoded before can't be decoded again")
		}
	}
	p.lent = anySet(p.rules.references, &p.request)
	return p.request
}
