package layout

import (
	"os"
	"slices"
	"testing"

	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/keys"
)

// retire takes a cell out of the deployment, and deletes its keys as a careful operator would.
func retire(t *testing.T, d *config.Deployment, name string) {
	t.Helper()
	cell, err := d.Cell(name)
	if err != nil {
		t.Fatal(err)
	}
	for _, replica := range cell.Replicas {
		if err := os.Remove(keys.NodeFile(d.Dir, replica.Name)); err != nil {
			t.Fatal(err)
		}
	}
	d.Cells = slices.DeleteFunc(d.Cells, func(c config.Cell) bool { return c.Name == name })
	if err := d.Save(); err != nil {
		t.Fatal(err)
	}
}

func wantGrown(t *testing.T, d *config.Deployment, want string) {
	t.Helper()
	if cell, err := Grow(d, Growth{}); err != nil {
		t.Fatal(err)
	} else if cell.Name != want {
		t.Fatalf("the new cell is %s, want %s", cell.Name, want)
	}
}

func TestANewCellNeverGetsTheNameOfOneThatWasRetired(t *testing.T) {
	d := mustInit(t, Options{Cells: 2})
	retire(t, d, "b")
	wantGrown(t, d, "c")
	retire(t, d, "c")
	wantGrown(t, d, "d")
}

func TestAFoundingCellsNameIsKnownThoughTheFolderHasNoListOfNames(t *testing.T) {
	d := mustInit(t, Options{Cells: 2})
	if err := os.RemoveAll(d.Dir + "/keys/cell-names"); err != nil {
		t.Fatal(err)
	}
	retire(t, d, "b")
	wantGrown(t, d, "c")
}
