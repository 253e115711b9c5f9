package oncetest

import (
	"errors"
	"fmt"
	"go/ast"
	"go/token"
	"go/types"
	"path/filepath"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"sync"

	"golang.org/x/tools/go/packages"
)

// library begins the import path of our own packages, which are not the application's.
var library = strings.TrimSuffix(reflect.TypeFor[Draw]().PkgPath(), "once/oncetest")

// source is the code of the package under test, and of all that it uses in its module.
type source struct {
	files *token.FileSet
	// functions has every declared function and function literal.
	functions []code
	// declared has each function, and each global variable's first value.
	declared map[declaration]code
	// changedAt has a place outside of init at which each global variable is changed.
	changedAt map[declaration]token.Pos
	// setUpBy has the init functions that change each global variable, and handedTo the calls that may.
	setUpBy  map[declaration][]code
	handedTo map[declaration][]handing
	// allowed has the lines that end with the comment that allows them.
	allowed map[line]bool
	// judged has the paths of the standard packages and of ours, which are known and not read.
	judged map[string]bool
}

type code struct {
	node ast.Node
	info *types.Info
}

func (c code) contains(object types.Object) bool {
	return c.node.Pos() <= object.Pos() && object.Pos() < c.node.End()
}

// signature is for the code of a function.
func (c code) signature() types.Type {
	if declared, isDeclared := c.node.(*ast.FuncDecl); isDeclared {
		return c.info.Defs[declared.Name].Type()
	}
	return c.info.TypeOf(c.node.(ast.Expr))
}

type line struct {
	file   string
	number int
}

// A declaration is the same in every variant of a package, which a types.Object is not.
type declaration struct {
	line
	name string
}

func (s *source) lineOf(pos token.Pos) line {
	position := s.files.Position(pos)
	return line{position.Filename, position.Line}
}

func (s *source) declarationOf(object types.Object) declaration {
	return declaration{s.lineOf(object.Pos()), object.Name()}
}

// loadSource relies on `go test`, which runs a test in the folder of its package.
var loadSource = sync.OnceValues(func() (*source, error) {
	roots, err := packages.Load(&packages.Config{Mode: packages.NeedName | packages.NeedImports | packages.NeedDeps | packages.NeedModule, Tests: true}, ".")
	if err != nil {
		return nil, err
	}
	var others []string
	judged := map[string]bool{}
	for p := range packages.Postorder(roots) {
		ours := strings.HasPrefix(p.PkgPath+"/", library+"once/") || strings.HasPrefix(p.PkgPath, library+"internal/")
		judged[p.PkgPath] = (p.Module == nil || ours) && !slices.Contains(roots, p)
		if p.Module != nil && p.Module.Main && !ours && !slices.Contains(roots, p) {
			others = append(others, p.PkgPath)
		}
	}
	s := &source{files: token.NewFileSet(), declared: map[declaration]code{}, changedAt: map[declaration]token.Pos{},
		setUpBy: map[declaration][]code{}, handedTo: map[declaration][]handing{}, allowed: map[line]bool{}, judged: judged}
	if err := s.load(true, "."); err != nil || len(others) == 0 {
		return s, err
	}
	return s, s.load(false, others...)
})

func (s *source) load(tests bool, patterns ...string) error {
	loaded, err := packages.Load(&packages.Config{Mode: packages.LoadSyntax, Fset: s.files, Tests: tests}, patterns...)
	for _, p := range loaded {
		if len(p.Errors) > 0 {
			return p.Errors[0]
		}
		for _, file := range p.Syntax {
			s.index(file, p.TypesInfo)
		}
	}
	return err
}

func (s *source) index(file *ast.File, info *types.Info) {
	for _, group := range file.Comments {
		for _, comment := range group.List {
			if strings.HasPrefix(comment.Text, "//oncetest:allow") {
				s.allowed[s.lineOf(comment.Pos())] = true
			}
		}
	}
	ast.PreorderStack(file, nil, func(node ast.Node, stack []ast.Node) bool {
		switch node := node.(type) {
		case *ast.FuncDecl:
			s.functions = append(s.functions, code{node, info})
			s.declared[declaration{s.lineOf(node.Name.Pos()), node.Name.Name}] = code{node, info}
		case *ast.FuncLit:
			s.functions = append(s.functions, code{node, info})
		case *ast.ValueSpec:
			for _, name := range node.Names {
				s.declared[declaration{s.lineOf(name.Pos()), name.Name}] = code{node, info}
			}
		case *ast.CallExpr:
			s.indexHandings(node, stack[1], info)
		}
		for _, variable := range changes(info, node) {
			switch function, inFunction := stack[1].(*ast.FuncDecl); {
			case !isGlobal(variable) || !inFunction:
			case function.Name.Name == "init" && !slices.ContainsFunc(stack, isGoStatement):
				s.noteSetUp(variable, code{function, info})
			default:
				s.changedAt[s.declarationOf(variable)] = node.Pos()
			}
		}
		return true
	})
}

func isGoStatement(node ast.Node) bool {
	_, is := node.(*ast.GoStmt)
	return is
}

func (s *source) noteSetUp(variable *types.Var, by code) {
	declaration := s.declarationOf(variable)
	s.setUpBy[declaration] = append(s.setUpBy[declaration], by)
}

// find returns the code of a function. It can't tell two apart that begin on one line.
func (s *source) find(function any) (found []code, err error) {
	compiled := runtime.FuncForPC(reflect.ValueOf(function).Pointer())
	file, number := compiled.FileLine(compiled.Entry())
	// With -trimpath, only the end of the file's path is true.
	tail := filepath.Base(file)
	if filepath.IsAbs(file) {
		tail = filepath.FromSlash(file)
	}
	var around []code
	for _, f := range s.functions {
		first, last := s.lineOf(f.node.Pos()), s.lineOf(f.node.End())
		declared, isDeclared := f.node.(*ast.FuncDecl)
		switch {
		case file == "<autogenerated>": // It is a method value, whose wrapper has only a name.
			if isDeclared && declared.Recv != nil && strings.HasSuffix(strings.TrimSuffix(compiled.Name(), "-fm"), "."+declared.Name.Name) {
				found = append(found, f)
			}
		case !strings.HasSuffix(first.file, tail) || number < first.number || number > last.number:
		case number == first.number:
			found = append(found, f)
		default: // A short function may begin, once compiled, at its first statement.
			around = []code{f}
		}
	}
	if len(found) == 0 {
		found = around
	}
	if len(found) == 0 {
		return nil, errors.New("the source of " + compiled.Name() + " is not in the module under test")
	}
	return found, nil
}

// checkSource returns an error that lists all that could make the functions, some of which
// may be nil, go differently on two replicas.
func checkSource(functions ...any) error {
	s, err := loadSource()
	if err != nil {
		return fmt.Errorf("reading the source of the rules, which needs the go command: %w", err)
	}
	r := &review{source: s, visited: map[line]bool{}}
	for _, function := range functions {
		if reflect.ValueOf(function).IsNil() {
			continue
		}
		found, err := s.find(function)
		if err != nil {
			return err
		}
		for _, f := range found {
			r.visit(f)
			r.followRequest(f)
		}
	}
	if r.visitSetUp(); len(r.findings) == 0 {
		return nil
	}
	return errors.New("The rules are not deterministic, so replicas could disagree.\n" + strings.Join(r.findings, "\n") +
		"\nIf such a line can't affect what the rules do, end it with the comment //oncetest:allow and your reason.")
}
