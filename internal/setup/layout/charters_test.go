package layout

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"larchfield.example/unidose/internal/setup/charter"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/sys/durable"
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

func TestAReplicaGetsItsCharterOnceWhateverBecameOfItsDataFolder(t *testing.T) {
	for name, place := range map[string]func(from, to string) error{
		"a copy":          func(from, to string) error { return os.CopyFS(to, os.DirFS(from)) },
		"an empty folder": func(_, to string) error { return os.Mkdir(to, 0o700) },
		"no folder":       func(from, _ string) error { return os.RemoveAll(from) },
		"a link":          os.Symlink,
	} {
		t.Run(name, func(t *testing.T) {
			d, err := Init(pharmacy.Definition, t.TempDir(), Options{})
			if err != nil {
				t.Fatal(err)
			}
			replica := d.Cells[0].Replicas[0]
			first := replica.Data
			replica.Data = filepath.Join(t.TempDir(), "volume")
			if err := errors.Join(os.MkdirAll(first, 0o700), place(first, replica.Data)); err != nil {
				t.Fatal(err)
			}
			for start, want := range []bool{true, false} {
				if err := TakeCharter(d, replica); err != nil {
					t.Fatal(err)
				}
				if held, _ := charter.Held(replica.Data, d.ID, replica.Name); held != want {
					t.Errorf("at start %d, the replica has a charter: %v", start+1, held)
				}
				if err := os.RemoveAll(replica.Data); err != nil { // The disk is lost.
					t.Fatal(err)
				}
			}
		})
	}
}

func TestADeploymentThatIsPutBackIsFoundedOnlyByAPerson(t *testing.T) {
	made, moved, copied := filepath.Join(t.TempDir(), "made"), filepath.Join(t.TempDir(), "moved"), t.TempDir()
	if _, err := Init(pharmacy.Definition, made, Options{}); err != nil {
		t.Fatal(err)
	}
	lastMade := durable.CreatedAt(t.TempDir())
	if lastMade.IsZero() {
		t.Skip("this file system can't tell a copy")
	}
	for durable.CreatedAt(t.TempDir()).Equal(lastMade) { // Files are dated by a coarse clock.
	}
	if err := errors.Join(os.CopyFS(copied, os.DirFS(made)), os.Rename(made, moved), os.CopyFS(made, os.DirFS(copied))); err != nil {
		t.Fatal(err)
	}
	for dir, want := range map[string]error{moved: nil, copied: nil, made: errCopiedCharter} {
		d, err := config.Load(pharmacy.Definition, dir)
		if err != nil {
			t.Fatal(err)
		}
		for _, replica := range d.Cells[0].Replicas {
			if err := TakeCharter(d, replica); !errors.Is(err, want) {
				t.Errorf("%s got %v, want %v", replica.Name, err, want)
			}
		}
		if may, err := MayFound(d, &d.Cells[0]); may != (dir == made) {
			t.Errorf("the right is left in %s: %v (%v)", dir, may, err)
		}
	}
}

func TestACharterLapsesAfterAnHourIfASystemIsReal(t *testing.T) {
	aged := func(age time.Duration) func(string) error {
		return func(folder string) error { return charter.NoteOrigin(folder, time.Now().Add(-age)) }
	}
	noted := func(age time.Duration) func(string) error { // as format 12 did, and in another place
		return func(folder string) error {
			return os.WriteFile(filepath.Join(folder, "origin"), []byte(time.Now().Add(-age).Format(time.RFC3339Nano)+"\n/elsewhere"), 0o600)
		}
	}
	for name, c := range map[string]struct {
		date   func(folder string) error
		isReal bool
		want   error
	}{
		"new":                       {func(string) error { return nil }, true, nil},
		"59 minutes old":            {aged(59 * time.Minute), true, nil},
		"61 minutes old":            {aged(61 * time.Minute), true, errLapsedCharter},
		"from the future":           {aged(-2 * time.Hour), true, errLapsedCharter},
		"old, with only stand-ins":  {aged(1000 * time.Hour), false, nil},
		"new, from an older build":  {noted(time.Minute), true, nil},
		"old, from an older build":  {noted(2 * time.Hour), true, errLapsedCharter},
		"with no date, and no note": {func(folder string) error { return os.Remove(filepath.Join(folder, "origin")) }, true, errLapsedCharter},
	} {
		d, err := Init(pharmacy.Definition, t.TempDir(), Options{})
		if err != nil {
			t.Fatal(err)
		}
		d.Systems[2].Real = c.isReal
		for _, replica := range d.Cells[0].Replicas {
			if err := c.date(charterFolder(d, replica)); err != nil {
				t.Fatal(err)
			}
			if err := TakeCharter(d, replica); !errors.Is(err, c.want) {
				t.Errorf("%s: %s got %v, want %v", name, replica.Name, err, c.want)
			}
		}
		if may, err := MayFound(d, &d.Cells[0]); may != (c.want != nil) {
			t.Errorf("%s: a person may found it: %v (%v)", name, may, err)
		}
		added, err := Grow(d, Growth{})
		if err == nil {
			err = TakeCharter(d, added.Replicas[0])
		}
		if err != nil {
			t.Errorf("%s: a cell that is added later has no hour of its own: %v", name, err)
		}
	}
}
