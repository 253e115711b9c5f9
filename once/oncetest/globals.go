package oncetest

import (
	"go/ast"
	"go/token"
	"go/types"
	"slices"
	"strings"

	"golang.org/x/tools/go/types/typeutil"
)

// Rules may read a global variable only if its declaration gives its value, and no other code may change it.
// So no value need be followed: a variable that can't be shown to be constant is named, whatever it is filled from.

// readers are the functions and methods, among those whose source is not read, that change nothing which they are given.
// Each is a package, or a package and the start of a name.
var readers = strings.Fields(`bytes.Contains bytes.Equal bytes.Has bytes.Index cmp embed encoding/base64 encoding/hex.EncodeToString
	encoding/json.Marshal errors.Is fmt.Errorf fmt.Fprint fmt.Print fmt.Sprint log log/slog maps.All maps.Clone maps.Equal maps.Keys maps.Values
	math/big.Cmp math/big.Sign math/big.String net.Contains regexp slices.All slices.BinarySearch slices.Clone slices.Concat slices.Contains
	slices.Equal slices.Index slices.Max slices.Min slices.Values sort.Search strings.Join strings.Replace testing time.Date time.In time.ParseInLocation`)

// changeOf returns where code that is not allowed to may change a global variable.
func (s *source) changeOf(variable *types.Var) (token.Pos, bool) {
	for _, mention := range s.mentions[s.declarationOf(variable)] {
		if !s.allowed[s.lineOf(mention.node.Pos())] && s.mayChange(mention, variable, map[declaration]bool{}) {
			return mention.node.Pos(), true
		}
	}
	return token.NoPos, false
}

// indexMentions keeps the node for each global variable that it sets, or hands on.
func (s *source) indexMentions(c code) {
	for _, variable := range slices.Concat(changes(c.info, c.node), addressed(c), handedOn(c)) {
		if variable != nil && isGlobal(variable) {
			s.mentions[s.declarationOf(variable)] = append(s.mentions[s.declarationOf(variable)], c)
		}
	}
}

// mayChange reports whether that one node may change the variable, or what it refers to.
func (s *source) mayChange(c code, variable *types.Var, read map[declaration]bool) bool {
	is := func(other *types.Var) bool {
		return other != nil && s.declarationOf(other) == s.declarationOf(variable)
	}
	if slices.ContainsFunc(slices.Concat(changes(c.info, c.node), addressed(c)), is) {
		return true
	}
	for place, handed := range handedOn(c) {
		if is(handed) && s.mayChangeParameter(calleeOf(c), place, read) {
			return true
		}
	}
	return false
}

// addressed returns the variable whose address the node takes.
func addressed(c code) []*types.Var {
	if address, isUnary := c.node.(*ast.UnaryExpr); isUnary && address.Op == token.AND {
		return []*types.Var{rootOf(c.info, address.X)}
	}
	return nil
}

// handedOn returns the variables that the node gives to a function by reference: first a method's
// receiver, and then each argument. A place that has none is nil.
func handedOn(c code) []*types.Var {
	switch node := c.node.(type) {
	case *ast.SelectorExpr:
		method, _ := c.info.Uses[node.Sel].(*types.Func)
		if method == nil || method.Signature().Recv() == nil {
			return nil
		}
		if receiver := method.Signature().Recv().Type(); isReference(receiver) || types.IsInterface(receiver) {
			return []*types.Var{rootOf(c.info, node.X)}
		}
	case *ast.CallExpr:
		if function := c.info.Types[node.Fun]; function.IsBuiltin() || function.IsType() {
			return nil
		}
		handed := make([]*types.Var, 1+len(node.Args))
		for i, argument := range node.Args {
			if isReference(c.info.TypeOf(argument)) {
				handed[1+i] = rootOf(c.info, argument)
			}
		}
		return handed
	}
	return nil
}

func isReference(kind types.Type) bool {
	switch kind := kind.Underlying().(type) {
	case *types.Pointer, *types.Map, *types.Slice:
		return true
	case *types.Struct:
		return slices.ContainsFunc(slices.Collect(kind.Fields()), isSharedByCopies)
	}
	return false
}

// isSharedByCopies leaves out what the standard library hides in its values, such as a time's zone.
func isSharedByCopies(field *types.Var) bool {
	isHidden := !field.Exported() && slices.Contains([]string{"time", "net/netip", "reflect"}, field.Pkg().Path())
	return !isHidden && isReference(field.Type())
}

// calleeOf returns nil for a function that is only known when it runs.
func calleeOf(c code) *types.Func {
	if call, isCall := c.node.(*ast.CallExpr); isCall {
		return typeutil.StaticCallee(c.info, call)
	}
	return c.info.Uses[c.node.(*ast.SelectorExpr).Sel].(*types.Func)
}

// mayChangeParameter reads a function of the application, and those to which it hands the parameter on. Places are as in handedOn.
func (s *source) mayChangeParameter(function *types.Func, place int, read map[declaration]bool) bool {
	if function == nil {
		return true
	}
	if receiver := function.Signature().Recv(); receiver != nil && types.IsInterface(receiver.Type()) {
		return slices.ContainsFunc(s.functions, func(body code) bool {
			return isMethodNamed(body, function.Name()) && s.mayChangeIn(body, place, read)
		})
	}
	body := s.declared[s.declarationOf(function)]
	if _, isFunction := body.node.(*ast.FuncDecl); !isFunction {
		return !onlyReads(function)
	}
	return s.mayChangeIn(body, place, read)
}

func isMethodNamed(body code, name string) bool {
	declared, isFunction := body.node.(*ast.FuncDecl)
	return isFunction && declared.Recv != nil && declared.Name.Name == name
}

func (s *source) mayChangeIn(body code, place int, read map[declaration]bool) bool {
	signature := body.signature().(*types.Signature)
	parameter := signature.Recv()
	if place > 0 {
		parameter = signature.Params().At(min(place, signature.Params().Len()) - 1)
	}
	if read[s.declarationOf(parameter)] {
		return false
	}
	read[s.declarationOf(parameter)] = true
	for node := range ast.Preorder(body.node) {
		if s.mayChange(code{node, body.info}, parameter, read) {
			return true
		}
	}
	return false
}

func onlyReads(function *types.Func) bool {
	from := function.Pkg().Path()
	if strings.HasPrefix(from+"/", library+"once/") {
		return !strings.HasPrefix(function.Name(), "Decode") && !strings.HasPrefix(function.Name(), "Unmarshal")
	}
	return slices.ContainsFunc(readers, func(reader string) bool {
		in, start, _ := strings.Cut(reader, ".")
		return in == from && strings.HasPrefix(function.Name(), start)
	})
}
