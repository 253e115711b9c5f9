package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"log/slog"
	"os"
	"path/filepath"

	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
)

// A marker is a file outside the data folder that counts a replica's syncs. A
// disk that was emptied or swapped no longer matches it. It is never synced, so
// it is believed only within the boot that wrote it.
//
// Where there is no way to keep one, the replica is simply suspect at every start.
type marker struct {
	bootFile
	// boot is nil if no marker can be kept.
	boot []byte
}

func newMarker(dir, name string) *marker {
	file := bootFile{path: filepath.Join(dir, name)}
	boot, err := bootID()
	if err == nil {
		err = file.makeFolder()
	}
	if err != nil {
		slog.Warn("no marker can be kept, so every restart needs three trusted peers or all four", "error", err)
		boot = nil
	}
	return &marker{file, boot}
}

func (m *marker) read() *wire.Marker {
	contents, _ := os.ReadFile(m.path) // Unreadable is as good as absent.
	counts, sameBoot := bytes.CutPrefix(contents, m.boot)
	if m.boot == nil || !sameBoot || len(counts) != 17 {
		return nil
	}
	return &wire.Marker{Incarnation: binary.BigEndian.Uint64(counts), Syncs: binary.BigEndian.Uint64(counts[8:]), Vouched: counts[16] != 0}
}

// write removes the marker if given nil, or if none can be kept: an earlier start may have left
// one. An error must stop the replica, since a marker left behind would vouch for an old disk.
func (m *marker) write(marker *wire.Marker) error {
	if marker == nil || m.boot == nil {
		return m.remove()
	}
	contents := binary.BigEndian.AppendUint64(bytes.Clone(m.boot), marker.Incarnation)
	contents = append(binary.BigEndian.AppendUint64(contents, marker.Syncs), 0)
	if marker.Vouched {
		contents[len(contents)-1] = 1
	}
	return m.overwrite(contents)
}

// Vouch leaves the operator's word in a marker, for a replica that is not
// running. It vouches for the disk as it is now, and for no copy of another age.
func Vouch(options Options, machine uint64, word replica.Word) error {
	s, saved, err := Open(options)
	if err != nil {
		return err
	}
	trustedOn := saved.Head.GetMachine()
	if saved.Marker != nil {
		trustedOn = machine // It has a marker here, if only from an earlier vouch.
	}
	switch err = word.Check(saved.Loss(), trustedOn, machine); {
	case err != nil:
	case s.marker.boot == nil:
		err = errors.New("no marker can be kept here; start the replica, and vouch for it while it runs")
	case saved.Marker == nil: // Otherwise the disk is proved current already.
		onDisk := saved.Head.Marker
		err = s.marker.write(&wire.Marker{Incarnation: onDisk.GetIncarnation(), Syncs: onDisk.GetSyncs(), Vouched: true})
	}
	return errors.Join(err, s.Close())
}
