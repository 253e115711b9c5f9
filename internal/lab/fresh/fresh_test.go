package fresh

import (
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"
)

func TestOnlyAChangeToTheGoSourcesChangesTheHash(t *testing.T) {
	hashWith := func(changed string) string {
		module := fstest.MapFS{"go.mod": {Data: []byte("module m")}, "a/a.go": {Data: []byte("package a")}}
		module[changed] = &fstest.MapFile{Data: []byte("changed")}
		hash, err := hashOfSources(module)
		if err != nil {
			t.Fatal(err)
		}
		return hash
	}
	before := hashWith("LICENSE")
	for name, counts := range map[string]bool{
		"go.mod": true, "a/a.go": true, "a/a_test.go": true, "b/new.go": true,
		"README.md": false, ".cache/x.go": false, "a/.#a.go": false, "a/testdata/x.go": false, "_old/x.go": false,
	} {
		if changed := hashWith(name) != before; changed != counts {
			t.Errorf("a change to %s changed the hash: %v", name, changed)
		}
	}
}

func TestTheWholeModuleIsHashedFromAnyOfItsPackages(t *testing.T) {
	dir, err := os.Getwd()
	if want := filepath.Join(dir, "../../.."); err != nil || moduleRoot(dir) != want {
		t.Errorf("the root is %s, not %s (%v)", moduleRoot(dir), want, err)
	}
}

func TestEachTestKeepsASeedOfItsOwn(t *testing.T) {
	first := Seed(t)
	if again := Seed(t); again != first {
		t.Errorf("it drew %d, and then %d", first, again)
	}
	t.Run("another", func(t *testing.T) {
		if Seed(t) == first {
			t.Errorf("it drew %d too", first)
		}
	})
}
