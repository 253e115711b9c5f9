package cli

import (
	"bufio"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/spf13/cobra"

	"larchfield.example/unidose/internal/setup/config"
)

func TestAGuideTakesNoFileThatIsAsItWasAtTheRestart(t *testing.T) {
	for name, c := range map[string]struct {
		copy  func(path string) error
		taken bool
	}{
		"the copy failed": {func(string) error { return nil }, false},
		"the same bytes were copied": {func(path string) error {
			return errors.Join(os.WriteFile(path+".new", []byte("line"), 0o600), os.Rename(path+".new", path))
		}, true},
		"more was copied over it":   {func(path string) error { return os.WriteFile(path, []byte("two lines"), 0o600) }, true},
		"only its mode was changed": {func(path string) error { return os.Chmod(path, 0o640) }, false},
		"it was renamed and put back": {func(path string) error {
			return errors.Join(os.Rename(path, path+".old"), os.Rename(path+".old", path))
		}, false},
		"the copy has stalled": {func(path string) error {
			file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
			t.Cleanup(func() { file.Close() })
			return err
		}, false},
	} {
		path := filepath.Join(t.TempDir(), "cabinet.jsonl")
		written := os.WriteFile(path, []byte("line"), 0o600)
		stale := stateOf(path)
		if err := errors.Join(written, c.copy(path)); err != nil {
			t.Fatal(err)
		}
		g := guide{system: &config.System{}, cmd: &cobra.Command{}, answers: bufio.NewScanner(strings.NewReader("copied\ncopied\n"))}
		g.cmd.SetErr(io.Discard)
		synctest.Test(t, func(t *testing.T) {
			if err := g.awaitCopy(t.Context(), path, stale); (err == nil) != c.taken {
				t.Errorf("%s: it ended with %v", name, err)
			}
		})
	}
}
