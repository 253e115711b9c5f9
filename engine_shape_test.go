package unidose_test

import (
	"go/ast"
	"go/types"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/tools/go/packages"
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

// These are the figures that the engine has reached. Lower them when a part leaves it.
const maxEngineLines, maxEngineMethods, maxPartLines = 11_600, 402, 1500

func linesOf(p *packages.Package) (lines int) {
	for _, file := range p.Syntax {
		lines += p.Fset.File(file.Pos()).LineCount()
	}
	return lines
}

func TestTheEngineDoesNotGrow(t *testing.T) {
	engine := load(t, enginePackage)
	methods := types.NewMethodSet(types.NewPointer(engine.Types.Scope().Lookup("Engine").Type())).Len() // Embedded ones count.
	t.Logf("it has %d lines, and Engine %d methods", linesOf(engine), methods)
	if linesOf(engine) > maxEngineLines || methods > maxEngineMethods {
		t.Errorf("it may have %d and %d: give what has state of its own a package below it", maxEngineLines, maxEngineMethods)
	}
}

func TestEachPartOfTheEngineIsSmallTestedAndHoldsOnlyItsOwnState(t *testing.T) {
	all, err := loadAll()
	if err != nil {
		t.Fatal(err)
	}
	for _, part := range all {
		if !strings.HasPrefix(part.PkgPath, enginePackage+"/") || strings.HasSuffix(part.Name, "test") {
			continue
		}
		if tests, _ := filepath.Glob(filepath.Join(part.Dir, "*_test.go")); len(tests) == 0 {
			t.Errorf("%s has no test", part.PkgPath)
		}
		if linesOf(part) > maxPartLines {
			t.Errorf("%s has %d lines", part.PkgPath, linesOf(part))
		}
		for name, object := range part.TypesInfo.Defs {
			if field, is := object.(*types.Var); is && field.IsField() && strings.HasSuffix(field.Type().String(), "wire.EngineState") {
				t.Errorf("%v holds the whole saved state: keep only its own fields, and a present.Cell", part.Fset.Position(name.Pos()))
			}
		}
	}
}
