package oncetest

import (
	"go/types"
	"slices"
)

// dispatch finds what may be behind the application's own interfaces: the methods of
// the types that the reviewed code mentions. One that only other code uses is left alone.
type dispatch struct {
	// asked has the interfaces' methods that have been met, and offered those of the concrete types.
	asked, offered []*types.Func
}

func (r *review) followAsked(object types.Object) {
	method, isFunction := object.(*types.Func)
	if !isFunction || !r.isOwn(method) || slices.Contains(r.asked, method) {
		return
	}
	if receiver := method.Signature().Recv(); receiver != nil && types.IsInterface(receiver.Type()) {
		r.asked = append(r.asked, method)
		for _, offered := range r.offered {
			r.followIfAnswers(offered, method)
		}
	}
}

func (r *review) followOffered(kind types.Type) {
	named, isNamed := types.Unalias(kind).(*types.Named)
	if !isNamed {
		return
	}
	for method := range named.Origin().Methods() {
		if r.isOwn(method) && !slices.Contains(r.offered, method) {
			r.offered = append(r.offered, method)
			for _, asked := range r.asked {
				r.followIfAnswers(method, asked)
			}
		}
	}
}

// followIfAnswers compares names, since each variant of a package has types of its own.
func (r *review) followIfAnswers(offered, asked *types.Func) {
	if offered.Name() == asked.Name() && argumentsOf(offered.Type()) == argumentsOf(asked.Type()) && resultsOf(offered) == resultsOf(asked) {
		r.follow(offered)
	}
}

func resultsOf(function *types.Func) (list string) {
	for result := range function.Signature().Results().Variables() {
		list += result.Type().String() + ","
	}
	return list
}

func (s *source) isOwn(function *types.Func) bool {
	return function.Pkg() != nil && !s.judged[function.Pkg().Path()]
}
