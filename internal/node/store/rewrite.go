package store

import (
	"errors"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// When a sync fails, Linux keeps the bytes in its cache and takes them for written. They can be read
// back, and every later sync succeeds, yet the disk lacks them. A process can't know how the one before
// it ended. So whatever it relies on at its start is either known to have been synced, or is written again:
//
//   - The log's last frame is written again, in replay.go.
//   - Pebble's manifest is written again, here.
//   - Pebble copies its own log into new tables, and syncs those, before it is open.
//   - Any other file is named by a manifest, a checkpoint or a rename only after its sync has succeeded.
//   - The marker is written only after a sync has succeeded.

// rewriteManifests comes before Pebble opens the folder, and deletes the files that the manifest has ceased to name.
func rewriteManifests(fs vfs.FS, dir string) error {
	names, err := fs.List(dir)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		if isManifest(name) {
			err = errors.Join(err, rewrite(fs, fs.PathJoin(dir, name)))
		}
	}
	return err
}

// rewrite puts the same bytes in the same place, so a power cut in its midst changes nothing.
func rewrite(fs vfs.FS, path string) error {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = io.Copy(io.NewOffsetWriter(file, 0), file)
	return errors.Join(err, file.SyncData(), file.Close())
}
