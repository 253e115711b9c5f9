// Copy to: internal/setup/mapping

package mapping_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/mapping"
	"larchfield.example/unidose/once"
)

// The control, with one file, is TestALookupMustNotFindTheCallOfAnotherSystemAtItsAddress.
func TestALookupMustNotFindTheCallOfAnotherMappingAtItsAddress(t *testing.T) {
	d := &config.Deployment{App: (&once.App[struct{ Memo string }]{
		Name:  "books",
		Calls: []once.AnyCall{once.NewCall[posting, struct{}]("debit"), once.NewCall[posting, struct{}]("credit")},
		Run:   func(*once.Task, struct{ Memo string }) error { return nil },
	}).Definition()}
	both := strings.ReplaceAll(ledgerMapping("POST", "/KIND/{call}", "/{tenant}/{task_id}", "done"), "ledger.", "")
	tables := strings.Split(both, "[call.")[1:]
	for i, name := range []string{"debit", "credit"} {
		file := filepath.Join(t.TempDir(), name+".toml")
		if err := os.WriteFile(file, []byte("[call."+tables[i]), 0o600); err != nil {
			t.Fatal(err)
		}
		d.Systems = append(d.Systems, config.System{Name: name, Address: "x", Mapping: file})
	}
	_, err := mapping.Check(d)
	wantRefusal(t, "one lookup in two files", err, "could find another call")
}
