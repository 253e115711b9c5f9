package oncetest

import (
	"go/types"
	"strings"
)

// The library calls some methods of an application's requests, replies and stored values. No line of the
// rules names those, so they are found from the types.
var (
	replyMethods = strings.Fields("Check ChangedNothing")
	// codingMethods may be called on any part of a value.
	codingMethods = strings.Fields("AppendBinary UnmarshalBinary AppendJSON MarshalJSON UnmarshalJSON MarshalText UnmarshalText IsZero")
)

// followRequest is given one of the App's functions, whose arguments the library decodes.
func (r *review) followRequest(function code) {
	for argument := range function.signature().(*types.Signature).Params().Variables() {
		r.followCoding(argument.Type())
	}
}

// followCarried does nothing unless the type is one such as *once.Call[Q, A] or *once.State[V].
func (r *review) followCarried(kind types.Type) {
	if pointer, isPointer := types.Unalias(kind).(*types.Pointer); isPointer {
		kind = pointer.Elem()
	}
	carrier, isNamed := types.Unalias(kind).(*types.Named)
	if !isNamed || carrier.TypeArgs().Len() == 0 {
		return
	}
	if carrier.Obj().Pkg().Path() != library+"once" {
		return
	}
	for carried := range carrier.TypeArgs().Types() {
		r.followCoding(carried)
	}
	if carrier.Obj().Name() == "Call" {
		r.followMethods(carrier.TypeArgs().At(1), replyMethods)
	}
}

func (r *review) followCoding(kind types.Type) {
	if r.coded.Set(kind, true) != nil {
		return
	}
	r.followMethods(kind, codingMethods)
	switch shape := kind.Underlying().(type) {
	case *types.Struct:
		for field := range shape.Fields() {
			if field.Exported() || field.Embedded() {
				r.followCoding(field.Type())
			}
		}
	case *types.Map:
		r.followCoding(shape.Key())
		r.followCoding(shape.Elem())
	case interface{ Elem() types.Type }:
		r.followCoding(shape.Elem())
	}
}

func (r *review) followMethods(kind types.Type, names []string) {
	for _, name := range names {
		method, _, _ := types.LookupFieldOrMethod(kind, true, nil, name)
		r.follow(method)
	}
}
