package store

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"larchfield.example/unidose/internal/node/migrate"
)

func TestADiskOfAnotherFormatIsRefusedAndLeftAsItIs(t *testing.T) {
	options := Options{Dir: t.TempDir(), MarkerDir: t.TempDir(), Deployment: "d", Name: "a1"}
	newer := fmt.Sprintf("format %d", migrate.Format+1)
	path, label := filepath.Join(options.Dir, labelFile), labelText(newer+", deployment d, replica a1")
	if err := os.WriteFile(path, []byte(label), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, _, err := Open(options); err == nil || !strings.Contains(err.Error(), newer) || !strings.Contains(err.Error(), migrate.OtherFormatAdvice) {
		t.Errorf("opening it gave %v, want an error that names %s and the way on", err, newer)
	}
	if after, _ := os.ReadFile(path); string(after) != label {
		t.Errorf("its label became %q", after)
	}
}
