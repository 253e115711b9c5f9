package layout

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/pharmacy"
)

// backedUp returns what a backup has of a deployment on several hosts.
func backedUp(t *testing.T) func() Files {
	d, err := initHosts(t, hostsText("east", 1, 2, 2, 1))
	succeed(t, err)
	return func() Files {
		files, err := ReadFiles(d, false)
		succeed(t, err)
		return files
	}
}

func succeed(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestAFolderWhoseRecreationStoppedBeforeItsLastFileIsRecreatedAgain(t *testing.T) {
	files, dir := backedUp(t), t.TempDir()
	obstacle := config.File(pharmacy.Definition, dir) + ".new"
	succeed(t, os.MkdirAll(filepath.Join(obstacle, "in the way"), 0o700))
	if _, err := Recreate(pharmacy.Definition, dir, files()); err == nil {
		t.Fatal("the first run did not stop")
	}
	succeed(t, os.RemoveAll(obstacle))
	if made, err := Recreate(pharmacy.Definition, dir, files()); err != nil || !made.Authority || !made.Token {
		t.Errorf("the second run made %+v, and gave %v", made, err)
	}
}

func TestAConfigurationThatThisBuildRefusesComesBackToBeMended(t *testing.T) {
	files, dir, name := backedUp(t)(), t.TempDir(), config.File(pharmacy.Definition, "")
	sound := files[name]
	files[name] = bytes.Replace(sound, []byte(`ordering = "lanes"`), []byte(`ordering = "once allowed"`), 1)
	_, err := Recreate(pharmacy.Definition, dir, files)
	succeed(t, err)
	if _, err := config.Load(pharmacy.Definition, dir); err == nil || !IsRecreated(dir) {
		t.Fatalf("the folder is not as it was backed up: %v", err)
	}
	succeed(t, os.WriteFile(filepath.Join(dir, name), sound, 0o600))
	d, err := config.Load(pharmacy.Definition, dir)
	succeed(t, err)
	_, err = WriteBundles(d)
	succeed(t, err)
}

func TestTheBundlesOfARecreatedFolderMayLackRevocationsToo(t *testing.T) {
	dir := t.TempDir()
	_, err := Recreate(pharmacy.Definition, dir, backedUp(t)())
	succeed(t, err)
	d, err := config.Load(pharmacy.Definition, dir)
	succeed(t, err)
	_, err = WriteBundles(d)
	succeed(t, err)
	bundle := BundleDir(dir, "east0-0")
	if !MayLackRevocations(bundle) {
		t.Error("a bundle is not marked")
	}
	if succeed(t, NoteTokensChecked(dir)); MayLackRevocations(bundle) {
		t.Error("a bundle is still marked once the tokens have been checked")
	}
}
