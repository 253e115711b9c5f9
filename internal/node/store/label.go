package store

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"strings"
	"time"

	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/node/migrate"
	"larchfield.example/unidose/internal/sys/durable"
)

const (
	labelFile   = "label"
	labelMirror = labelFile + mirrorSuffix
)

// The checksum tells a label that is damaged from one that is somebody else's.
func labelText(label string) string {
	return fmt.Sprintf("%s\n%08x\n", label, crc32.ChecksumIEEE([]byte(label)))
}

func (s *Store) label(format int) string {
	return fmt.Sprintf("format %d, deployment %s, replica %s", format, s.Deployment, s.Name)
}

func (s *Store) writeLabel(file string) error {
	return durable.Replace(s.path(file), strings.NewReader(labelText(s.label(migrate.Format))))
}

// LabelledAt returns when the disk was begun, restored or converted.
func (s *Store) LabelledAt() (time.Time, error) {
	info, err := os.Stat(s.path(labelFile))
	if err != nil {
		return time.Time{}, err
	}
	return info.ModTime(), nil
}

// readLabel returns the disk's format. It refuses the disk of another replica or deployment.
func (s *Store) readLabel(file string) (format int, err error) {
	text, err := os.ReadFile(s.path(file))
	if err != nil {
		return 0, err
	}
	found, _, _ := strings.Cut(string(text), "\n")
	if string(text) != labelText(found) {
		return 0, fmt.Errorf("%w: its label can't be read", replica.ErrDamaged)
	}
	if _, err := fmt.Sscanf(found, "format %d,", &format); err != nil || found != s.label(format) {
		return 0, fmt.Errorf("%s is labelled %q, but this is %q", s.Dir, found, s.label(migrate.Format))
	}
	return format, nil
}

// checkLabel labels a blank disk, and refuses one of another format.
func (s *Store) checkLabel() error {
	format, err := s.readLabel(labelFile)
	switch blank := errors.Is(err, fs.ErrNotExist); {
	case blank && s.exists(logFolder):
		return s.mendLabel(fmt.Errorf("%w: it has no label", replica.ErrDamaged))
	case errors.Is(err, replica.ErrDamaged), isUnreadable(err):
		return s.mendLabel(err)
	case blank:
		// What an upgrade left half made must not count as finished under the new label.
		if err := os.RemoveAll(s.path(upgradeFolder)); err != nil {
			return err
		}
		return s.writeLabel(labelFile)
	case err != nil:
		return err
	case format == migrate.Format:
		return s.finishUpgrade()
	case migrate.Knows(format):
		return fmt.Errorf("%s is in format %d: start its replica, which converts it", s.Dir, format)
	}
	return s.refuseFormat(format)
}

func (s *Store) refuseFormat(format int) error {
	return fmt.Errorf("%s is in format %d, which this build of format %d can't read: %s", s.Dir, format, migrate.Format, migrate.OtherFormatAdvice)
}

// readLabelOrMirror goes by the mirror if the label is damaged, and mends nothing.
func (s *Store) readLabelOrMirror() (format int, err error) {
	format, err = s.readLabel(labelFile)
	lost := errors.Is(err, fs.ErrNotExist) && s.exists(logFolder)
	if lost || errors.Is(err, replica.ErrDamaged) || isUnreadable(err) {
		if mirrored, unread := s.readLabel(labelMirror); unread == nil {
			return mirrored, nil
		}
	}
	return format, err
}

// mendLabel returns the damage, unless the mirror says that this is the replica's own disk, in this build's format.
func (s *Store) mendLabel(damage error) error {
	if !s.hasLabelMirror() {
		return damage
	}
	if err := s.writeLabel(labelFile); err != nil {
		return err
	}
	s.noteMended(damage)
	return s.finishUpgrade()
}

func (s *Store) hasLabelMirror() bool {
	format, _ := s.readLabel(labelMirror) // One that can't be read is as good as none.
	return format == migrate.Format
}

// mirrorLabel follows checkLabel.
func (s *Store) mirrorLabel() error {
	if s.hasLabelMirror() {
		return nil
	}
	return s.writeLabel(labelMirror)
}
