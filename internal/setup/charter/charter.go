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

// originFile says which file a folder's charter is. A copy of the charter may have outlived its use.
const originFile = "origin"

func originOf(folder string) string {
	return durable.CreatedAt(filepath.Join(folder, File)).UTC().Format(time.RFC3339Nano) + "\n"
}

// MarkOriginal lets IsCopy tell the folder's charter from any copy of that folder.
func MarkOriginal(folder string) error {
	return durable.Replace(filepath.Join(folder, originFile), strings.NewReader(originOf(folder)))
}

// IsCopy reports whether the folder's charter is known not to be the one that was marked.
func IsCopy(folder string) (bool, error) {
	marked, err := os.ReadFile(filepath.Join(folder, originFile))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return string(marked) != originOf(folder), err
}
