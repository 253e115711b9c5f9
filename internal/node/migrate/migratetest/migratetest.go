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

// Unpack returns a new folder with the deployment of that format. root is the path of the repository.
func Unpack(t *testing.T, root string, format int) (dir string) {
	t.Helper()
	archive, err := os.Open(filepath.Join(root, "testdata", "formats", fmt.Sprint(format, ".tar.gz")))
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
