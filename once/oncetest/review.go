package oncetest

import (
	"fmt"
	"go/ast"
	"go/token"
	"go/types"
	"path"
	"slices"
	"strings"

	"golang.org/x/tools/go/types/typeutil"
)

// A review goes through some functions, and all that they refer to.
type review struct {
	*source
	dispatch
	visited map[line]bool
	// coded has the types whose coding has been followed.
	coded    typeutil.Map
	findings []string
}

func (r *review) visit(c code) {
	ast.PreorderStack(c.node, nil, func(node ast.Node, stack []ast.Node) bool {
		if problem := r.problem(c, node, stack); problem != "" && !r.allowed[r.lineOf(node.Pos())] {
			if finding := r.at(node.Pos()) + " " + problem; !slices.Contains(r.findings, finding) {
				r.findings = append(r.findings, finding)
			}
		}
		if name, isName := node.(*ast.Ident); isName && !r.allowed[r.lineOf(name.Pos())] {
			r.follow(c.info.Uses[name])
			r.followIndirect(c, c.info.Uses[name])
			r.followAsked(c.info.Uses[name])
		}
		if expression, isExpression := node.(ast.Expr); isExpression {
			r.followCarried(c.info.TypeOf(expression))
			r.followOffered(c.info.TypeOf(expression))
		}
		return true
	})
}

func (r *review) follow(object types.Object) {
	if _, isFunction := object.(*types.Func); !isFunction && !isGlobal(object) {
		return
	}
	declaration := r.declarationOf(object)
	if c, known := r.declared[declaration]; known && !r.visited[declaration.line] {
		r.visited[declaration.line] = true
		r.visit(c)
	}
}

// followIndirect is for rules that are handed in from outside, as to a wrapper, or that
// lie behind an interface. They could be any function that takes the same arguments.
func (r *review) followIndirect(from code, object types.Object) {
	switch object := object.(type) {
	case *types.Var:
		if isGlobal(object) || from.contains(object) {
			return
		}
	case *types.Func:
		if receiver := object.Signature().Recv(); receiver == nil || !types.IsInterface(receiver.Type()) {
			return
		}
	default:
		return
	}
	wanted := argumentsOf(object.Type())
	if !strings.Contains(wanted, "*"+library+"once.") {
		return
	}
	for _, f := range r.functions {
		if start := r.lineOf(f.node.Pos()); !r.visited[start] && argumentsOf(f.signature()) == wanted {
			r.visited[start] = true
			r.visit(f)
		}
	}
}

// argumentsOf lists their types, or returns "" for what is not a function.
func argumentsOf(function types.Type) (list string) {
	if signature, isFunction := function.Underlying().(*types.Signature); isFunction {
		for argument := range signature.Params().Variables() {
			list += argument.Type().String() + ","
		}
	}
	return list
}

func (r *review) at(pos token.Pos) string {
	line := r.lineOf(pos)
	return fmt.Sprintf("%s:%d", line.file, line.number)
}

const (
	mapOrder       = "ranges over a map, whose order is random. Use slices.Sorted(maps.Keys(m))."
	useStart       = "uses a goroutine or a channel. To make calls side by side, use Call.Start."
	useCall        = " Make it a once.Call, or put the answer in the request."
	useState       = " Each replica has its own, and loses it when it restarts. Use a once.State."
	useDeclaration = " Give it its value in its declaration and nowhere else, or use a once.State."
)

// problem returns a sentence about the node, which is part of c, or "".
func (r *review) problem(c code, node ast.Node, stack []ast.Node) string {
	for _, variable := range changes(c.info, node) {
		if isGlobal(variable) {
			return "changes the global variable " + variable.Name() + "." + useState
		} else if !c.contains(variable) {
			return "changes the variable " + variable.Name() + ", which outlives the task." + useState
		}
	}
	switch node := node.(type) {
	case *ast.GoStmt, *ast.SelectStmt, *ast.SendStmt:
		return useStart
	case *ast.UnaryExpr:
		if node.Op == token.ARROW {
			return useStart
		}
	case *ast.RangeStmt:
		if _, isMap := c.info.TypeOf(node.X).Underlying().(*types.Map); isMap {
			return mapOrder
		}
	case *ast.Ident:
		switch object := c.info.Uses[node].(type) {
		case *types.Func:
			return r.problemOfCalling(object, stack)
		case *types.Builtin:
			if strings.HasPrefix(object.Name(), "print") {
				return "does I/O with " + object.Name() + "." + useCall
			}
		case *types.Var:
			if isGlobal(object) && object.Pkg().Path() == "time" && object.Name() == "Local" {
				return localZone
			}
			if !c.contains(object) && r.leadsOutside(object) {
				return "does I/O, or may, through " + object.Name() + "." + useCall
			}
			if pos, changed := r.changeOf(object); changed {
				return "reads the global variable " + object.Name() + ", which " + r.at(pos) + " may change." + useDeclaration
			}
		}
	}
	return ""
}

const localZone = "uses the machine's time zone. Use UTC or a time.FixedZone."

func (r *review) problemOfCalling(function *types.Func, stack []ast.Node) string {
	if function.Pkg() == nil {
		return ""
	}
	from, name, isMethod := function.Pkg().Path(), function.Name(), function.Signature().Recv() != nil
	is := func(packages, prefixes string) bool {
		return slices.Contains(strings.Fields(packages), from) && (prefixes == "" ||
			slices.ContainsFunc(strings.Fields(prefixes), func(prefix string) bool { return strings.HasPrefix(name, prefix) }))
	}
	with := " with " + function.Pkg().Name() + "." + name + ". "
	switch {
	case is("time", "Now Since Until Sleep After Tick NewTimer NewTicker") && !isMethod:
		return "reads the clock" + with + "Use Task.AdmittedAt."
	case is("sync", "Go"):
		return useStart
	case is("time", "Local"):
		return localZone
	case is("math/rand math/rand/v2", "") && !isMethod && !strings.HasPrefix(name, "New"),
		is("crypto/rand", ""), is("hash/maphash", "MakeSeed"), path.Base(from) == "uuid" && slices.Contains([]string{"New", "NewString", "NewRandom", "NewV4", "NewV7"}, name):
		return "draws random numbers" + with + "Derive what you need from Task.ID, or have the client send it."
	case is("maps", "Keys Values All") && !isSorted(stack), is("reflect", "MapKeys MapRange"):
		return mapOrder
	case r.mayDoIO(function):
		return "does I/O or asks about its machine, or may," + strings.TrimSuffix(with, " ") + useCall
	}
	return ""
}

// isSorted reports whether the stack ends within the argument of slices.Sorted or its kin.
func isSorted(stack []ast.Node) bool {
	const depth = 3 // The selector, its call, and the call around that.
	outer, isCall := stack[max(0, len(stack)-depth)].(*ast.CallExpr)
	return isCall && strings.HasPrefix(types.ExprString(outer.Fun), "slices.Sorted")
}

// changes returns the variables that the node changes, in whole or in part.
func changes(info *types.Info, node ast.Node) (variables []*types.Var) {
	var targets []ast.Expr
	switch node := node.(type) {
	case *ast.AssignStmt:
		targets = node.Lhs
	case *ast.RangeStmt:
		targets = []ast.Expr{node.Key, node.Value}
	case *ast.IncDecStmt:
		targets = []ast.Expr{node.X}
	case *ast.CallExpr:
		if name, isName := node.Fun.(*ast.Ident); isName && slices.Contains([]string{"delete", "clear", "copy"}, name.Name) && info.Uses[name] == types.Universe.Lookup(name.Name) {
			targets = node.Args[:1]
		} else if method, isMethod := node.Fun.(*ast.SelectorExpr); isMethod && changesItsReceiver(info.Uses[method.Sel]) {
			targets = []ast.Expr{method.X}
		}
	}
	for _, target := range targets {
		if variable := rootOf(info, target); variable != nil {
			variables = append(variables, variable)
		}
	}
	return variables
}

// changesItsReceiver knows the standard library's counters, shared maps and generators.
func changesItsReceiver(object types.Object) bool {
	method, isFunction := object.(*types.Func)
	if !isFunction || method.Pkg() == nil || method.Signature().Recv() == nil {
		return false
	}
	switch method.Pkg().Path() {
	case "sync/atomic":
		return method.Name() != "Load"
	case "sync":
		return strings.Contains(method.Name(), "Store") || strings.Contains(method.Name(), "Swap") || strings.Contains(method.Name(), "Delete")
	case "math/rand", "math/rand/v2":
		return true
	}
	return false
}

// rootOf returns the variable v of an expression such as v.field[i], or nil.
func rootOf(info *types.Info, expression ast.Expr) *types.Var {
	switch e := ast.Unparen(expression).(type) {
	case *ast.Ident:
		variable, _ := info.Uses[e].(*types.Var)
		return variable
	case *ast.SelectorExpr:
		if isGlobal(info.Uses[e.Sel]) {
			return rootOf(info, e.Sel)
		}
		return rootOf(info, e.X)
	case *ast.IndexExpr:
		return rootOf(info, e.X)
	case *ast.SliceExpr:
		return rootOf(info, e.X)
	case *ast.StarExpr:
		return rootOf(info, e.X)
	}
	return nil
}

func isGlobal(object types.Object) bool {
	variable, isVariable := object.(*types.Var)
	return isVariable && variable.Pkg() != nil && variable.Parent() == variable.Pkg().Scope()
}
