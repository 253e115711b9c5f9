package once

import (
	"reflect"
	"time"
)

// A decoded request or reply serves several calls of the application's code, but a replica
// that has restarted decodes it afresh. If the application changed a slice or a map in one, the
// two replicas would go on to differ. So it is never given such a value twice: that is decoded again.

// references has the path to each field of a type by which a copy of a value could change
// the original.
type references [][]int

func referencesIn(kind reflect.Type) (paths references) {
	switch kind.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Map, reflect.Interface, reflect.Func, reflect.Chan:
		return references{nil}
	case reflect.Array:
		if referencesIn(kind.Elem()) != nil {
			return references{nil}
		}
	case reflect.Struct:
		for i := 0; i < kind.NumField() && kind != reflect.TypeFor[time.Time](); i++ {
			for _, path := range referencesIn(kind.Field(i).Type) {
				paths = append(paths, append([]int{i}, path...))
			}
		}
	}
	return paths
}

// anySet takes a pointer to a value. Most leave such fields nil, and need no second decoding.
func (paths references) anySet(pointer any) bool {
	for _, path := range paths {
		field := reflect.ValueOf(pointer).Elem()
		for _, i := range path {
			field = field.Field(i)
		}
		if !field.IsZero() {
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
	p.lent = p.rules.references.anySet(&p.request)
	return p.request
}
