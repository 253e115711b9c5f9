package keys

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"filippo.io/age"

	"larchfield.example/unidose/internal/sys/durable"
	"larchfield.example/unidose/internal/sys/textfile"
)

// BackupFile returns the path of the key to the backups of the deployment in dir. No node needs it.
func BackupFile(dir string) string { return filepath.Join(dir, "keys", "backup.key") }

// MakeBackupKey leaves a key that is there already, even if another process has only just made it.
func MakeBackupKey(dir string) error {
	key, err := age.GenerateHybridIdentity()
	if err != nil {
		return err
	}
	return KeepBackupKey(dir, key)
}

// KeepBackupKey is MakeBackupKey with that key.
func KeepBackupKey(dir string, key *age.HybridIdentity) error {
	path := BackupFile(dir)
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	draft := path + "." + rand.Text()
	defer os.Remove(draft)
	if err := durable.Create(draft, strings.NewReader("# No backup can be restored without this key. Keep a copy off these machines.\n"+key.String()+"\n")); err != nil {
		return err
	}
	if err := os.Link(draft, path); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return durable.SyncFolder(filepath.Dir(path))
}

// ReadBackupKey takes a file as MakeBackupKey or age-keygen -pq writes it.
func ReadBackupKey(path string) (*age.HybridIdentity, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	found, _ := age.ParseIdentities(bytes.NewReader(bytes.TrimSpace(text))) // Its error may quote a part of the key.
	if len(found) == 1 {
		if key, ok := found[0].(*age.HybridIdentity); ok {
			return key, nil
		}
	}
	return nil, fmt.Errorf("%s must hold one key, AGE-SECRET-KEY-PQ-1..., exactly as it was made", path)
}
