package unidose_test

import (
	"go/ast"
	"go/types"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const enginePackage = module + "internal/core/engine"

func TestOnlyItsOwnFileChangesACallsBinding(t *testing.T) {
	engine := load(t, enginePackage)
	binding := engine.Types.Scope().Lookup("binding").Type()
	isOfBinding := func(target ast.Expr) bool {
		field, isField := target.(*ast.SelectorExpr)
		if !isField {
			return false
		}
		owner := strings.TrimPrefix(engine.TypesInfo.TypeOf(field.X).String(), "*")
		return owner == binding.String() || types.Identical(engine.TypesInfo.TypeOf(field), binding)
	}
	mayChange := []string{"binding.go", "decode.go", "enter.go"} // The last two load it.
	for _, file := range engine.Syntax {
		for node := range ast.Preorder(file) {
			assignment, assigns := node.(*ast.AssignStmt)
			if !assigns || !slices.ContainsFunc(assignment.Lhs, isOfBinding) {
				continue
			}
			if at := engine.Fset.Position(node.Pos()); !slices.Contains(mayChange, filepath.Base(at.Filename)) {
				t.Errorf("%v changes a binding: name that transition in binding.go", at)
			}
		}
	}
}
