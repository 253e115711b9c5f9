package unidose_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// guideFile matches a file that the guide gives whole, with its name.
var guideFile = regexp.MustCompile("(?s)Put this in `(\\w+\\.go)`.*?```go\n(.*?)```")

// Only another module shows whether the library can be imported: it can't name a package
// under internal, and none of our own go.mod's replace directives apply to it.
func TestTheGuidesApplicationWorksInAModuleOfItsOwn(t *testing.T) {
	if testing.Short() {
		t.Skip("it builds another module, which may download more")
	}
	library, err := os.Getwd()
	if err != nil {
		t.Fatal(err)
	}
	read := func(name string) string {
		text, err := os.ReadFile(name)
		if err != nil {
			t.Fatal(err)
		}
		return string(text)
	}
	files := map[string]string{
		"go.mod": fmt.Sprintf("module example.com/texts\ngo 1.26\nrequire %[1]s v0.0.0\nreplace %[1]s => %[2]q\n", strings.TrimSuffix(module, "/"), library),
		"go.sum": read("go.sum"),
	}
	for _, file := range guideFile.FindAllStringSubmatch(read("docs/library.md"), -1) {
		files[file[1]] = file[2]
	}
	dir := t.TempDir()
	for name, text := range files {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}

	test := exec.CommandContext(t.Context(), "go", "test", "-v", "-run=^TestPromises$", "-once.seed=1")
	test.Dir, test.Env = dir, append(os.Environ(), "GOFLAGS=-mod=mod", "GOWORK=off")
	if output, err := test.CombinedOutput(); err != nil || !strings.Contains(string(output), "--- PASS: TestPromises ") {
		t.Fatalf("%v\n%s", err, output)
	}
}
