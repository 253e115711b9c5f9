// Package migratetest gives tests the deployments in testdata/formats, which released builds have filled.
package migratetest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
)

// WithoutArchive names the deployments of the formats that had no archive, and no backups.
var WithoutArchive = []string{"7", "11"}

// WithBackups names the later ones.
var WithBackups = []string{"12", "12-library-1", "12-library-2", "13"}

// Releases names every deployment.
func Releases() []string { return slices.Concat(WithoutArchive, WithBackups) }

// Unpack returns a new folder with the deployment of that format or name. root is the path of the repository.
func Unpack[Name int | string](t *testing.T, root string, name Name) (dir string) {
	t.Helper()
	archive, err := os.Open(filepath.Join(root, "testdata", "formats", fmt.Sprint(name, ".tar.gz")))
	if err != nil {
		t.Fatal(err)
	}
	defer archive.Close()
	dir = t.TempDir()
	tar := exec.Command("tar", "-xzf", "-", "-C", dir)
	tar.Stdin = archive
	if output, err := tar.CombinedOutput(); err != nil {
		t.Fatalf("tar: %v\n%s", err, output)
	}
	return dir
}
