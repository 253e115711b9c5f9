package unidose_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// What the pharmacy can do, any application can. pharmacytest and wardtest are fixtures, which
// TestImportsPointDown keeps out of everything but tests and the simulator.
func TestThePharmacyUsesOnlyThePublicLibrary(t *testing.T) {
	all, err := loadAll()
	if err != nil {
		t.Fatal(err)
	}
	for _, p := range all {
		if !strings.HasPrefix(p.PkgPath, module+"pharmacy") || p.Name == "pharmacytest" || p.Name == "wardtest" {
			continue
		}
		for path := range p.Imports {
			name, ours := strings.CutPrefix(path, module)
			if folder, _, _ := strings.Cut(name, "/"); ours && folder != "once" && folder != "pharmacy" {
				t.Errorf("%s imports %s", p.PkgPath, path)
			}
		}
	}
}

// pharmacyWords would also match an import of the pharmacy. "Order" counts only as a noun,
// since the library does keep things in order.
var pharmacyWords = regexp.MustCompile(`(?i)hospital|patients?\b|\bdoses?\b|drug|cabinet|pharmac|formulary|dispens|` +
	`\b(an|each|every|per|newest) order\b(?: [^o]|[^ ]|$)|\borders\b|order_?id`)

// inLibrary leaves out the fixtures and tools that test the library by way of the pharmacy.
func inLibrary(folder string) bool {
	inLab, isLab := strings.CutPrefix(folder, "internal/lab/")
	generic := []string{"chaos", "enginebench", "flood", "serial", "sim", "usage", "workload"}
	return folder != "internal/core/engine/enginetest" && (!isLab || slices.Contains(generic, inLab))
}

func TestTheLibraryKnowsNothingOfThePharmacy(t *testing.T) {
	for _, root := range []string{"once", "internal"} {
		err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() || strings.HasSuffix(path, "_test.go") || strings.Contains(path, "testdata") || !inLibrary(filepath.Dir(path)) {
				return err
			}
			text, err := os.ReadFile(path)
			for i, line := range strings.Split(string(text), "\n") {
				if word := pharmacyWords.FindString(line); word != "" {
					t.Errorf("%s:%d says %q", path, i+1, word)
				}
			}
			return err
		})
		if err != nil {
			t.Error(err)
		}
	}
}
