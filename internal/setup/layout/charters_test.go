package layout

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"larchfield.example/unidose/internal/setup/charter"
	"larchfield.example/unidose/pharmacy"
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

func TestAReplicaLeavesNoCharterBehindWhenItsDataFolderIsACopy(t *testing.T) {
	for name, test := range map[string]struct {
		place    func(from, to string) error
		wantLeft bool
	}{
		"a copy":          {func(from, to string) error { return os.CopyFS(to, os.DirFS(from)) }, false},
		"an empty folder": {func(_, to string) error { return os.Mkdir(to, 0o700) }, false},
		"a link":          {os.Symlink, true},
	} {
		t.Run(name, func(t *testing.T) {
			d, err := Init(pharmacy.Definition, t.TempDir(), Options{})
			if err != nil {
				t.Fatal(err)
			}
			replica := d.Cells[0].Replicas[0]
			first := replica.Data
			replica.Data = filepath.Join(t.TempDir(), "volume")
			if err := errors.Join(test.place(first, replica.Data), TakeCharter(d, replica)); err != nil {
				t.Fatal(err)
			}
			left, _ := charter.Held(first, d.ID, replica.Name)
			taken, _ := charter.Held(replica.Data, d.ID, replica.Name)
			if !taken || left != test.wantLeft {
				t.Errorf("the replica has a charter: %v. Its first folder has one: %v", taken, left)
			}
		})
	}
}
