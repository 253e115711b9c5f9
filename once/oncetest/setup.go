package oncetest

import (
	"go/ast"
	"go/token"
	"go/types"
	"slices"
	"strings"

	"golang.org/x/tools/go/types/typeutil"
)

// A handing is a call that is given a global variable, and so may change it with no assignment in sight.
type handing struct {
	call code
	// within is the declaration that has the call.
	within ast.Node
	// method is nil unless the variable is the call's receiver.
	method *types.Func
}

func (s *source) indexHandings(call *ast.CallExpr, within ast.Node, info *types.Info) {
	note := func(variable *types.Var, method *types.Func) {
		if variable != nil && isGlobal(variable) {
			declaration := s.declarationOf(variable)
			s.handedTo[declaration] = append(s.handedTo[declaration], handing{code{call, info}, within, method})
		}
	}
	for _, variable := range fills(info, call) {
		note(variable, nil)
	}
	note(receiverOf(info, call))
}

// fills returns the variables whose address a call is given, and the one that it decodes into.
func fills(info *types.Info, call *ast.CallExpr) (variables []*types.Var) {
	for i, argument := range call.Args {
		if address, isUnary := argument.(*ast.UnaryExpr); isUnary && address.Op == token.AND {
			variables = append(variables, rootOf(info, address.X))
		} else if _, isPointer := info.TypeOf(argument).(*types.Pointer); isPointer && i == len(call.Args)-1 && decodes(typeutil.Callee(info, call)) {
			variables = append(variables, rootOf(info, argument))
		}
	}
	return variables
}

func decodes(function types.Object) bool {
	return function != nil && (strings.HasPrefix(function.Name(), "Unmarshal") || strings.HasPrefix(function.Name(), "Decode"))
}

// receiverOf returns the variable on which, or on a part of which, a method is called, or nil.
func receiverOf(info *types.Info, call *ast.CallExpr) (*types.Var, *types.Func) {
	selector, isSelector := call.Fun.(*ast.SelectorExpr)
	if method := typeutil.StaticCallee(info, call); isSelector && method != nil && method.Signature().Recv() != nil {
		return rootOf(info, selector.X), method
	}
	return nil, nil
}

// setUpOf returns the code that gives values to a global variable.
func (s *source) setUpOf(variable declaration) []code {
	found := slices.Clone(s.setUpBy[variable])
	for _, h := range s.handedTo[variable] {
		switch {
		case h.method == nil && !decodes(typeutil.Callee(h.call.info, h.call.node.(*ast.CallExpr))):
			found = append(found, h.call) // It may only read the variable, as to write it to a file.
		case h.method == nil || s.changesOwnReceiver(h.method, map[declaration]bool{}):
			found = append(found, feeding(h.call, h.within)...)
		}
	}
	return found
}

// changesOwnReceiver reads a method of the application, and those that it calls on the same receiver.
func (s *source) changesOwnReceiver(method *types.Func, read map[declaration]bool) bool {
	declaration := s.declarationOf(method)
	c, known := s.declared[declaration]
	function, isFunction := c.node.(*ast.FuncDecl)
	if !known || !isFunction || read[declaration] {
		return false
	}
	read[declaration] = true
	receiver := c.info.Defs[function.Name].(*types.Func).Signature().Recv()
	if _, isCopied := receiver.Type().Underlying().(*types.Struct); isCopied {
		return false
	}
	for node := range ast.Preorder(function) {
		changed := changes(c.info, node)
		if call, isCall := node.(*ast.CallExpr); isCall {
			changed = append(changed, fills(c.info, call)...)
			if on, inner := receiverOf(c.info, call); on == receiver && s.changesOwnReceiver(inner, read) {
				return true
			}
		}
		if slices.Contains(changed, receiver) {
			return true
		}
	}
	return false
}

// feeding returns the call, and the assignments before it from which its local variables have their values.
// The rest of its function is left out, since that may be main.
func feeding(call code, within ast.Node) []code {
	found := []code{call}
	for i := 0; i < len(found); i++ {
		for node := range ast.Preorder(within) {
			c := code{node, call.info}
			if node.End() <= call.node.Pos() && slices.ContainsFunc(assigned(c), found[i].mentions) && !slices.Contains(found, c) {
				found = append(found, c)
			}
		}
	}
	return found
}

// assigned returns the local variables that a statement sets. Errors are left out, since one err serves many unrelated calls.
func assigned(c code) (variables []types.Object) {
	var names []*ast.Ident
	switch node := c.node.(type) {
	case *ast.ValueSpec:
		names = node.Names
	case *ast.AssignStmt:
		for _, target := range node.Lhs {
			if name, isName := target.(*ast.Ident); isName {
				names = append(names, name)
			}
		}
	}
	for _, name := range names {
		if variable := c.info.ObjectOf(name); variable != nil && !isGlobal(variable) && variable.Type() != types.Universe.Lookup("error").Type() {
			variables = append(variables, variable)
		}
	}
	return variables
}

func (c code) mentions(object types.Object) bool {
	for node := range ast.Preorder(c.node) {
		if name, isName := node.(*ast.Ident); isName && c.info.Uses[name] == object {
			return true
		}
	}
	return false
}

// onlyReports is true of the ways in which code that sets a variable up gives up or logs. They yield no value.
func onlyReports(function *types.Func) bool {
	return function.Pkg() != nil && function.Signature().Results().Len() == 0 &&
		(strings.HasPrefix(function.Pkg().Path()+"/", "log/") || function.FullName() == "os.Exit")
}
