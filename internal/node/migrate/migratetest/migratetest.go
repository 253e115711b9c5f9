// Package migratetest gives tests the deployments in testdata/formats, which released builds have filled.
package migratetest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// Formats has each format that was released before this build's.
var Formats = []int{7, 11}

// WithBackups names the deployments of this build's format, which have backups too.
var WithBackups = []string{"12", "12-library-1"}

// Releases names every deployment.
func Releases() (names []string) {
	for _, format := range Formats {
		names = append(names, fmt.Sprint(format))
	}
	return append(names, WithBackups...)
}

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
