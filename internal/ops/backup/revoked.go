package backup

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"larchfield.example/unidose/internal/sys/bucket"
)

// If a deployment's folder is lost with its cells, only the backups' place is left to know of a later revocation.
// So each leaves an empty object there. It needs no key, and no backup deletes it.

// revokedName tells nothing of the token whose secret has that digest.
func revokedName(digest []byte) string { return fmt.Sprintf("revoked.%x", sha256.Sum256(digest)) }

// HasPlaces reports whether a backup has been taken from the deployment's folder.
func HasPlaces(dir string) bool {
	notes, _ := os.ReadDir(notesDir(dir))
	return len(notes) > 0
}

// NoteRevoked tells each place to which the cell has been backed up from the deployment's folder.
func NoteRevoked(ctx context.Context, dir, cell string, digest []byte) (failed error) {
	notes, _ := os.ReadDir(notesDir(dir)) // A folder that has taken no backup has none.
	for _, note := range notes {
		path := filepath.Join(notesDir(dir), note.Name())
		text, err := os.ReadFile(path)
		place := Place{Dir: dir, URL: strings.TrimSpace(string(text))}
		if err == nil && !place.hasHad(cell) {
			continue
		}
		var in bucket.Bucket
		if err == nil {
			in, err = bucket.Open(place.URL)
		}
		if err == nil {
			err = bucket.Existing(in).Put(ctx, cell+"/"+revokedName(digest), nil)
		}
		if err != nil {
			failed = errors.Join(failed, fmt.Errorf("%w (if that place is gone for good, delete %s)", err, path))
		}
	}
	return failed
}

// IsRevoked reports whether the place has such a note for any of the cells.
func IsRevoked(ctx context.Context, in bucket.Bucket, cells []string, digest []byte) (bool, error) {
	for _, cell := range cells {
		objects, err := in.List(ctx, cell)
		if _, noted := objects[revokedName(digest)]; noted || err != nil {
			return noted, err
		}
	}
	return false, nil
}
