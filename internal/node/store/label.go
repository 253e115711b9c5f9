package store

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"strings"

	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/sys/durable"
)

const labelFile = "label"

// The checksum tells a label that is damaged from one that is somebody else's.
func labelText(label string) string {
	return fmt.Sprintf("%s\n%08x\n", label, crc32.ChecksumIEEE([]byte(label)))
}

// checkLabel refuses the disk of another replica, deployment or format version.
func (s *Store) checkLabel() error {
	format := fmt.Sprintf("format %d, ", wire.Version)
	want := fmt.Sprintf("%sdeployment %s, replica %s", format, s.Deployment, s.Name)
	text, err := os.ReadFile(s.path(labelFile))
	if errors.Is(err, fs.ErrNotExist) {
		if _, err := os.Stat(s.path(logFolder)); err == nil {
			return fmt.Errorf("%w: it has no label", replica.ErrDamaged)
		}
		return durable.Replace(s.path(labelFile), strings.NewReader(labelText(want)))
	}
	if err != nil {
		return err
	}
	switch found, _, _ := strings.Cut(string(text), "\n"); {
	case string(text) != labelText(found):
		return fmt.Errorf("%w: its label can't be read", replica.ErrDamaged)
	case !strings.HasPrefix(found, format):
		return fmt.Errorf("%s is labelled %q, but this is %q: %s", s.Dir, found, want, wire.OtherFormatAdvice)
	case found != want:
		return fmt.Errorf("%s is labelled %q, but this is %q", s.Dir, found, want)
	}
	return nil
}
