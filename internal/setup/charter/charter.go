// Package charter keeps the file that gives a replica its share of the right to found its cell.
// Package replica says how that right is used.
package charter

import (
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

// originFile says where a folder's charter was made, and which file it is.
const originFile = "origin"

func originOf(folder string) (created, place string, err error) {
	place, err = filepath.Abs(folder)
	return durable.CreatedAt(filepath.Join(folder, File)).UTC().Format(time.RFC3339Nano), place, err
}

// MarkOriginal is for IsPutBack.
func MarkOriginal(folder string) error {
	created, place, err := originOf(folder)
	if err != nil {
		return err
	}
	return durable.Replace(filepath.Join(folder, originFile), strings.NewReader(created+"\n"+place))
}

// IsPutBack reports whether a copy stands in the very place of the marked charter, which may so have been used.
// One in another place is how a new deployment is installed.
func IsPutBack(folder string) (bool, error) {
	marked, err := os.ReadFile(filepath.Join(folder, originFile))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	created, place, unplaced := originOf(folder)
	wasCreated, wasIn, _ := strings.Cut(string(marked), "\n")
	return place == wasIn && created != wasCreated, errors.Join(err, unplaced)
}
