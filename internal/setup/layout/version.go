package layout

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"google.golang.org/protobuf/encoding/protojson"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/sys/durable"
)

// A cell that is founded takes the deployment's version, and not its build's. Shims serve several cells,
// so one that began at a newer version would keep them all from going back to the previous build.

func versionFile(dir string) string { return filepath.Join(dir, "version.json") }

// ReadVersion returns the version that the deployment in dir began at, or was last raised to. With no record, that is the first.
func ReadVersion(dir string) (*wire.CellVersion, error) {
	version := &wire.CellVersion{}
	text, err := os.ReadFile(versionFile(dir))
	if errors.Is(err, fs.ErrNotExist) {
		return version, nil
	}
	if err != nil {
		return nil, err
	}
	if err := protojson.Unmarshal(text, version); err != nil {
		return nil, fmt.Errorf("%s: %w", versionFile(dir), err)
	}
	return version, nil
}

// WriteVersion records that every cell of the deployment in dir has reached that version. So does each bundle that is there.
func WriteVersion(dir string, version *wire.CellVersion) error {
	text := fmt.Appendf(nil, "{\"rules\": %d, \"library\": %d}\n", version.GetRules(), version.GetLibrary())
	bundles, err := os.ReadDir(BundleDir(dir, ""))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, bundle := range bundles {
		if !bundle.IsDir() {
			continue
		}
		if err := durable.Replace(versionFile(BundleDir(dir, bundle.Name())), bytes.NewReader(text)); err != nil {
			return err
		}
	}
	return durable.Replace(versionFile(dir), bytes.NewReader(text))
}
