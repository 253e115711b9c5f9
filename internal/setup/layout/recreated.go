package layout

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"larchfield.example/unidose/internal/setup/keys"
)

// recreatedFile is in a folder that came from a backup, and so may lack revocations, until a person has checked its tokens.
const recreatedFile = "tokens-unchecked"

const (
	recreatedText     = "This folder came from a backup, so it lacks any later revocation.\n"
	backedUpTokenText = "Its own token came from there too.\n"
)

// HasBackedUpToken reports whether MayLackRevocations, and the folder's own token is the one in the backup.
func HasBackedUpToken(dir string) bool {
	text, _ := os.ReadFile(filepath.Join(dir, recreatedFile)) // A folder that did not come from a backup has none.
	return string(text) == recreatedText+backedUpTokenText
}

// MayLackRevocations reports whether the folder came from a backup, and no fence has been lifted from it since.
func MayLackRevocations(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, recreatedFile))
	return !errors.Is(err, fs.ErrNotExist)
}

// IsRecreated reports whether MayLackRevocations, and the folder is not just a bundle of such a one.
func IsRecreated(dir string) bool {
	_, err := os.Stat(keys.CAKeyFile(dir))
	return err == nil && MayLackRevocations(dir)
}

// NoteTokensChecked ends MayLackRevocations, in the folder and in its bundles.
func NoteTokensChecked(dir string) error {
	if !MayLackRevocations(dir) {
		return nil
	}
	bundles, _ := os.ReadDir(BundleDir(dir, "")) // A deployment on one machine has none.
	for _, bundle := range bundles {
		if !bundle.IsDir() {
			continue
		}
		if err := NoteTokensChecked(BundleDir(dir, bundle.Name())); err != nil {
			return err
		}
	}
	return os.Remove(filepath.Join(dir, recreatedFile))
}
