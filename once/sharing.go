package once

import (
	"reflect"
	"time"
)

// A task keeps its decoded request and replies between two runs of the rules, but a replica
// that has restarted decodes them afresh. If the rules changed a slice or a map in one, the
// two replicas would go on to make different calls. So the application is never given such
// a value twice: it is decoded again.

// sharesMemory reports whether a copy of a value can be used to change the original.
func sharesMemory(kind reflect.Type) bool {
	switch kind.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Map, reflect.Interface:
		return true
	case reflect.Array:
		return sharesMemory(kind.Elem())
	case reflect.Struct:
		for field := range kind.Fields() {
			if kind != reflect.TypeFor[time.Time]() && sharesMemory(field.Type) {
				return true
			}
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
	p.lent = p.rules.sharesMemory
	return p.request
}
