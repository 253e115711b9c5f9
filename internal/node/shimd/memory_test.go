package shimd

import (
	"os"
	"path/filepath"
	"testing"

	"larchfield.example/unidose/internal/core/wire"
)

// remember writes each memory in turn, in an incarnation of its own, and returns what the last incarnation found.
func remember(t *testing.T, dir, deployment string, memories ...[]*wire.Testimony) (found []*wire.Testimony) {
	t.Helper()
	for _, cells := range append(memories, nil) {
		m, saved := openMemory(dir, deployment)
		if found = saved; cells != nil {
			m.replace(cells)
		}
		if err := m.close(); err != nil {
			t.Fatal(err)
		}
	}
	return found
}

var oneCell = []*wire.Testimony{{Point: &wire.Point{Cell: "a", Stretch: 11, Index: 150}}}

func TestAMemoryIsReadBackByItsOwnDeploymentOnly(t *testing.T) {
	dir, longer := t.TempDir(), append([]*wire.Testimony{{Witness: "a long name"}}, oneCell...)
	if found := remember(t, dir, "ours", longer, oneCell); len(found) != 1 || !found[0].EqualVT(oneCell[0]) {
		t.Errorf("it holds %v", found)
	}
	if found := remember(t, dir, "begun anew"); found != nil {
		t.Errorf("a new deployment would be fenced by %v", found)
	}
}

func TestADamagedMemoryFencesNobody(t *testing.T) {
	dir := t.TempDir()
	remember(t, dir, "ours", oneCell)
	path := filepath.Join(dir, "memory")
	contents, err := os.ReadFile(path)
	for i := 0; err == nil && i < len(contents); i++ {
		contents[i] ^= 1
		err = os.WriteFile(path, contents, 0o600)
		if found := remember(t, dir, "ours"); found != nil && !found[0].EqualVT(oneCell[0]) {
			t.Errorf("with byte %d flipped it holds %v", i, found)
		}
		contents[i] ^= 1
	}
	if err != nil {
		t.Fatal(err)
	}
}
