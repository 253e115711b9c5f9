// Package charter keeps the file that gives a replica its share of the right to found its cell.
// Package replica says how that right is used.
package charter

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"larchfield.example/unidose/internal/sys/durable"
)

// File is the name of a charter in its folder.
const File = "charter"

func text(deployment, replica string) string {
	return fmt.Sprintf("Replica %s of deployment %s is new. Keep no copy of this file.\n", replica, deployment)
}

// Grant puts the replica's charter in the folder, which it makes if need be.
func Grant(folder, deployment, replica string) error {
	if err := os.MkdirAll(folder, 0o700); err != nil {
		return err
	}
	return errors.Join(
		durable.Create(filepath.Join(folder, File), strings.NewReader(text(deployment, replica))),
		durable.SyncFolder(folder), durable.SyncFolder(filepath.Dir(folder)))
}

// Held reports whether the folder has that replica's charter.
func Held(folder, deployment, replica string) (bool, error) {
	found, err := os.ReadFile(filepath.Join(folder, File))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return string(found) == text(deployment, replica), err
}

// Spend removes the folder's charter for good.
func Spend(folder string) error {
	if err := os.Remove(filepath.Join(folder, File)); err != nil {
		return err
	}
	return durable.SyncFolder(folder)
}

// originFile says which file a folder's charter is and when it was granted, and on its next line where.
const originFile = "origin"

// An Origin is what was noted of a charter as it was granted.
type Origin struct {
	// GrantedAt is zero if that is not known.
	GrantedAt time.Time
	// IsPutBack says that a copy stands in the very place of that charter, which may so have been used.
	// One in another place is how a new deployment is installed.
	IsPutBack bool
}

func whichFile(folder string) (created, place string, err error) {
	place, err = filepath.Abs(folder)
	return durable.CreatedAt(filepath.Join(folder, File)).UTC().Format(time.RFC3339Nano), place, err
}

// NoteOrigin is for ReadOrigin.
func NoteOrigin(folder string, grantedAt time.Time) error {
	created, place, err := whichFile(folder)
	if err != nil {
		return err
	}
	note := fmt.Sprintf("%s %s\n%s", created, grantedAt.UTC().Format(time.RFC3339), place)
	return durable.Replace(filepath.Join(folder, originFile), strings.NewReader(note))
}

// ReadOrigin returns the zero Origin if none was noted.
func ReadOrigin(folder string) (Origin, error) {
	note, err := os.ReadFile(filepath.Join(folder, originFile))
	if errors.Is(err, fs.ErrNotExist) {
		return Origin{}, nil
	}
	created, place, unplaced := whichFile(folder)
	dates, wasIn, _ := strings.Cut(string(note), "\n")
	wasCreated, granted, _ := strings.Cut(dates, " ")
	grantedAt, _ := time.Parse(time.RFC3339, cmp.Or(granted, wasCreated)) // An error leaves zero.
	return Origin{grantedAt, place == wasIn && created != wasCreated}, errors.Join(err, unplaced)
}
