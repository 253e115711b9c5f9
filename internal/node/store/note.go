package store

import (
	"bytes"
	"encoding/binary"
	"os"

	"larchfield.example/unidose/internal/core/wire"
)

// Two small files lie beside the marker. Like it, they are never synced, and count only within their boot.
const (
	actedSuffix    = ".acted"
	fallBackSuffix = ".fell-back"
)

// readNote returns nil unless the file has that many numbers, from this boot.
func (m *marker) readNote(suffix string, count int) []uint64 {
	contents, _ := os.ReadFile(m.path + suffix) // Unreadable is as good as absent.
	encoded, sameBoot := bytes.CutPrefix(contents, m.boot)
	numbers := make([]uint64, count)
	if _, err := binary.Decode(encoded, binary.BigEndian, numbers); err != nil || m.boot == nil || !sameBoot {
		return nil
	}
	return numbers
}

func (m *marker) encodeNote(numbers ...uint64) []byte {
	encoded := bytes.Clone(m.boot)
	for _, number := range numbers {
		encoded = binary.BigEndian.AppendUint64(encoded, number)
	}
	return encoded
}

func (s *Store) readActed() *wire.Digest {
	if numbers := s.marker.readNote(actedSuffix, 3); numbers != nil {
		return &wire.Digest{Index: numbers[0], Value: numbers[1], Stretch: numbers[2]}
	}
	return nil
}

// NoteActed keeps the note of how far the replica has acted. An error must stop the replica,
// since a note that is too low would let another build decide an entry again.
func (s *Store) NoteActed(acted *wire.Digest) error {
	if err := s.lasting.follow(acted); err != nil {
		return err
	}
	if s.marker.boot == nil {
		return nil
	}
	return s.acted.overwrite(s.marker.encodeNote(acted.Index, acted.Value, acted.Stretch))
}
