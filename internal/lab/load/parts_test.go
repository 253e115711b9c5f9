package load

import (
	"os"
	"path/filepath"
	"testing"

	"larchfield.example/unidose/internal/lab/history"
)

// The last line may be the second release that an audit is there to find.
func TestALastLineWithNoNewlineCountsUnlessItIsTorn(t *testing.T) {
	const line = `{"call":"a:1:h1:o1:cabinet:1","request":{"hospital":"h1"},"reply":{"ref":"r"}}`
	for last, want := range map[string]int{line: 2, line + "\r": 2, line[:len(line)-1]: 1, " ": 1, "": 1} {
		path := filepath.Join(t.TempDir(), "cabinet.jsonl")
		if err := os.WriteFile(path, []byte(line+"\n"+last), 0o600); err != nil {
			t.Fatal(err)
		}
		if whole, err := readAll[history.Action]([]string{path}, nil); err != nil || len(whole) != want {
			t.Errorf("a log that ends in %q has %d lines, not %d, with error %v", last, len(whole), want, err)
		}
		indexed, err := newIndex(path, 1)
		if err != nil {
			t.Fatal(err)
		}
		if part, err := readPart[history.Action]([]index{indexed}, 0); err != nil || len(part) != want {
			t.Errorf("in parts, a log that ends in %q has %d lines, not %d, with error %v", last, len(part), want, err)
		}
	}
}
