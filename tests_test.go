package unidose_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var (
	testDeclaration = regexp.MustCompile(`(?m)^func (Test\w+)\(`)
	namedTest       = regexp.MustCompile("`((?:[A-Z][a-z0-9]*){4,})`")
)

func declaredTests(t *testing.T) map[string]bool {
	declared := map[string]bool{}
	err := filepath.WalkDir(".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		for _, match := range testDeclaration.FindAllStringSubmatch(textOf(t, path), -1) {
			declared[match[1]] = true
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return declared
}

func textOf(t *testing.T, path string) string {
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func TestEachSeedThatOnceFailedHasATestThatBuildsItsCase(t *testing.T) {
	declared := declaredTests(t)
	for line := range strings.Lines(textOf(t, "internal/lab/sim/testdata/failed-seeds.txt")) {
		switch words := strings.Fields(line); {
		case strings.HasPrefix(line, "#"):
		case len(words) < 3:
			t.Errorf("%q names no test: see the head of its file", line)
		case words[2] != "-" && !declared[words[2]]:
			t.Errorf("%q names a test that has gone", line)
		}
	}
}

func TestEachTestThatIsSaidToHoldAPromiseExists(t *testing.T) {
	declared := declaredTests(t)
	named := namedTest.FindAllStringSubmatch(textOf(t, "e2e/README.md"), -1)
	if len(named) == 0 {
		t.Fatal("the page names no test")
	}
	for _, match := range named {
		if !declared["Test"+match[1]] {
			t.Errorf("e2e/README.md names %s, which has gone", match[1])
		}
	}
}
