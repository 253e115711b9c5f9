// Package fresh gives tests seeds that are new with each change to the code, and otherwise
// stay the same. So every change meets new cases, and a run that fails can be repeated.
package fresh

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"testing"
)

// drawVariable names what stands for the sources, if it is set. CI gives a hash of the committed ones.
const drawVariable = "ONCE_DRAW"

// Seed returns the first of a test's seeds, which is from 1 to 2^48. It follows from the test's
// name, and from the Go sources of the module that the test runs in.
func Seed(t testing.TB) uint64 {
	t.Helper()
	sources, err := hashOfModule()
	if err != nil {
		t.Fatalf("drawing a seed from the Go sources: %v", err)
	}
	sum := sha256.Sum256([]byte(sources + t.Name()))
	return 1 + binary.BigEndian.Uint64(sum[:])>>16
}

var hashOfModule = sync.OnceValues(func() (string, error) {
	if draw := os.Getenv(drawVariable); draw != "" {
		return draw, nil
	}
	dir, err := os.Getwd()
	if err != nil {
		return "", err
	}
	return hashOfSources(os.DirFS(moduleRoot(dir)))
})

// moduleRoot returns the nearest folder with a go.mod, or start if there is none.
func moduleRoot(start string) string {
	for dir := start; ; dir = filepath.Dir(dir) {
		if _, err := os.Stat(filepath.Join(dir, "go.mod")); err == nil {
			return dir
		}
		if dir == filepath.Dir(dir) {
			return start
		}
	}
}

func hashOfSources(module fs.FS) (string, error) {
	hash := sha256.New()
	err := fs.WalkDir(module, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			// Go builds nothing from a folder that it can't read, such as a running cell's.
			return fs.SkipDir
		case entry.IsDir() && name != "." && ignored(entry.Name()):
			return fs.SkipDir
		case entry.IsDir() || ignored(entry.Name()):
			return nil
		case path.Ext(name) != ".go" && name != "go.mod":
			return nil
		}
		source, err := fs.ReadFile(module, name)
		fmt.Fprintf(hash, "%q %d\n%s", name, len(source), source)
		return err
	})
	return string(hash.Sum(nil)), err
}

// ignored reports whether the go command passes over a file or folder of this name.
func ignored(name string) bool {
	return strings.HasPrefix(name, ".") || strings.HasPrefix(name, "_") || name == "testdata"
}
