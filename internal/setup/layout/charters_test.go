package layout

import (
	"io/fs"
	"path/filepath"
	"testing"

	"larchfield.example/unidose/internal/setup/charter"
)

func TestTheRightToFoundACellOnOtherMachinesIsInNoBundleAndIsSpentOnce(t *testing.T) {
	d, err := initHosts(t, hostsText("east", 2, 2, 2, 1))
	if err != nil {
		t.Fatal(err)
	}
	if err := SpendCharters(d, &d.Cells[0]); err != nil {
		t.Fatal(err)
	}
	if _, err := WriteBundles(d); err != nil {
		t.Fatal(err)
	}
	for i, want := range []bool{false, true} {
		if may, err := MayFound(d, &d.Cells[i]); err != nil || may != want {
			t.Errorf("the right to found cell %s is %v (%v)", d.Cells[i].Name, may, err)
		}
	}
	err = filepath.WalkDir(BundleDir(d.Dir, ""), func(path string, _ fs.DirEntry, err error) error {
		if filepath.Base(path) == charter.File {
			t.Errorf("a bundle holds %s", path)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}
