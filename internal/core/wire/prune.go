//go:build ignore

// Prune deletes the generated methods that nothing calls, since vtprotobuf makes each for every message or for none.
// Its arguments are the messages that are decoded without a copy. Those inside them keep that method too.
package main

import (
	"go/ast"
	"go/format"
	"go/parser"
	"go/token"
	"log"
	"os"
	"path/filepath"
	"regexp"
	"slices"
)

const unsafeDecoder, unusedComparer = "UnmarshalVTUnsafe", "EqualMessageVT"

type method struct {
	*ast.FuncDecl
	file, message string
}

func main() {
	files, positions := must(filepath.Glob("*_vtproto.pb.go")), token.NewFileSet()
	var methods []method
	for _, file := range files {
		for _, declared := range must(parser.ParseFile(positions, file, nil, 0)).Decls {
			if function, is := declared.(*ast.FuncDecl); is && function.Recv != nil {
				methods = append(methods, method{function, file, function.Recv.List[0].Type.(*ast.StarExpr).X.(*ast.Ident).Name})
			}
		}
	}
	needed := map[string]bool{}
	for _, message := range os.Args[1:] {
		need(needed, methods, message)
	}
	for _, file := range files {
		source := must(os.ReadFile(file))
		for _, m := range slices.Backward(methods) {
			if unused := m.Name.Name == unusedComparer || m.Name.Name == unsafeDecoder && !needed[m.message]; unused && m.file == file {
				source = slices.Delete(source, positions.Position(m.Pos()).Offset, positions.Position(m.End()).Offset)
			}
		}
		for _, name := range []string{"unsafe", "proto"} { // The last use of either may be gone.
			if !regexp.MustCompile(`\b` + name + `\.[A-Z]`).Match(source) {
				source = regexp.MustCompile(`\t`+name+` ".*"\n`).ReplaceAll(source, nil)
			}
		}
		must(0, os.WriteFile(file, must(format.Source(source)), 0o666))
	}
}

// need marks a message, and all that its decoder names.
func need(needed map[string]bool, methods []method, message string) {
	i := slices.IndexFunc(methods, func(m method) bool { return m.message == message && m.Name.Name == unsafeDecoder })
	if i < 0 || needed[message] {
		return
	}
	needed[message] = true
	for node := range ast.Preorder(methods[i].Body) {
		if literal, is := node.(*ast.CompositeLit); is {
			if name, is := literal.Type.(*ast.Ident); is {
				need(needed, methods, name.Name)
			}
		}
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
