package sim

import (
	"encoding/json"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// A build costs more than most hunts. So all the bugs that lie inside a function share one: each such
// function first asks whether a bug of its own is switched on, and if so runs the edited body in place of its own.

const bugSwitch = "PLANTED_BUG"

// A nursery is this test program, built with those bugs.
type nursery struct {
	binary string
	has    map[string]bool
}

func plantAll(t *testing.T) nursery {
	n, files := nursery{has: map[string]bool{}}, map[string]string{}
	detours := map[string]map[int]string{} // By file, and then by offset.
	for _, bug := range plantedBugs {
		source, edited := bug.edit(t)
		file, err := parser.ParseFile(token.NewFileSet(), bug.path(), source, parser.SkipObjectResolution)
		if err != nil {
			t.Fatal(err)
		}
		at, detour := bug.detour(file, source, edited)
		if detour == "" {
			continue
		}
		if detours[bug.path()] == nil {
			detours[bug.path()], files[bug.path()] = map[int]string{}, source
		}
		n.has[bug.name] = true
		detours[bug.path()][at] += detour
		files[filepath.Join(filepath.Dir(bug.path()), "plantedbug.go")] = fmt.Sprintf("package %s; import \"os\"; var plantedBug = os.Getenv(%q)", file.Name, bugSwitch)
	}
	for path, own := range detours {
		for _, at := range slices.Backward(slices.Sorted(maps.Keys(own))) {
			files[path] = files[path][:at] + own[at] + files[path][at:]
		}
	}
	n.binary = buildWith(t, files)
	return n
}

// detour returns what to put at the start of the function that the bug edits, or "" if it is in none.
func (b plantedBug) detour(file *ast.File, source, edited string) (at int, code string) {
	offset := func(p token.Pos) int { return int(p - file.FileStart) }
	from := strings.Index(source, b.old)
	for _, declared := range file.Decls {
		f, isFunction := declared.(*ast.FuncDecl)
		if !isFunction || from <= offset(f.Body.Lbrace) || offset(f.Body.Rbrace) < from+len(b.old) {
			continue
		}
		body := edited[offset(f.Body.Pos()) : offset(f.Body.End())+len(edited)-len(source)]
		call := "func()" + source[offset(f.Type.Params.End()):offset(f.Body.Pos())] + body + "()"
		if f.Type.Results == nil {
			call += "; return"
		} else {
			call = "return " + call
		}
		return offset(f.Body.Lbrace) + 1, fmt.Sprintf("\nif plantedBug == %q { %s }\n", b.name, call)
	}
	return 0, ""
}

// run returns the output of this test program with that one bug.
func (n nursery) run(t *testing.T, bug plantedBug, args ...string) []byte {
	binary := n.binary
	if !n.has[bug.name] {
		_, edited := bug.edit(t)
		binary = buildWith(t, map[string]string{bug.path(): edited})
	}
	command := exec.Command(binary, args...)
	command.Env = append(os.Environ(), bugSwitch+"="+bug.name)
	output, _ := command.CombinedOutput()
	return output
}

// buildWith returns the path of this test program, built with those files in place of the true ones.
func buildWith(t *testing.T, files map[string]string) string {
	t.Helper()
	dir, replace := t.TempDir(), map[string]string{}
	write := func(name, text string) string {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		return filepath.Join(dir, name)
	}
	for path, text := range files {
		replace[path] = write(fmt.Sprint(len(replace), "-", filepath.Base(path)), text)
	}
	overlay, _ := json.Marshal(map[string]any{"Replace": replace})
	binary := filepath.Join(dir, "sim.test")
	build := exec.Command("go", "test", "-c", "-vet=off", "-ldflags=-s -w", "-overlay", write("overlay.json", string(overlay)), "-o", binary)
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	return binary
}
