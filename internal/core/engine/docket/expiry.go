package docket

import (
	"encoding/binary"

	"larchfield.example/unidose/internal/core/wire"
)

// Dockets are kept for times of their own, so they can't expire in the order that they were written. The table
// has an index of them by time, and the state has only its first. A docket that a move has deleted leaves its line behind.

const (
	indexPrefix = "D#"
	timeBytes   = 8
	// expiriesPerTick keeps a tick short. A docket that waits for its turn is already hidden.
	expiriesPerTick = 32
)

var listed = []byte{1}

func lineOf(keptFromMS int64, key []byte) string {
	return string(append(binary.BigEndian.AppendUint64([]byte(indexPrefix), uint64(keptFromMS)), key...))
}

// put is told when the docket that it replaces was kept from, or zero.
func (s Store) put(key []byte, d *wire.Docket, formerMS int64) {
	s.table.Set(string(key), wire.Marshal(d))
	if d.KeptFromMs == formerMS {
		return
	}
	if formerMS != 0 {
		s.table.Set(lineOf(formerMS, key), nil)
	}
	s.table.Set(lineOf(d.KeptFromMs, key), listed)
	if first := s.firstMS; *first == 0 || d.KeptFromMs < *first {
		*first = d.KeptFromMs
	}
}

// Expire deletes a few dockets that are past their retention. It reads nothing unless one may be.
func (s Store) Expire() {
	firstMS := *s.firstMS
	if firstMS == 0 || firstMS > s.ages.LapsedMS() {
		return
	}
	*s.firstMS = 0
	for i, line := range s.table.Keys(lineOf(firstMS, nil), indexPrefix+"\xff", expiriesPerTick+1) {
		keptFromMS, key := int64(binary.BigEndian.Uint64([]byte(line[len(indexPrefix):]))), line[len(indexPrefix)+timeBytes:]
		if i == expiriesPerTick || keptFromMS > s.ages.LapsedMS() {
			*s.firstMS = keptFromMS
			return
		}
		var d wire.Docket
		if s.decode(s.table.Get(key), &d); d.KeptFromMs == keptFromMS {
			s.table.Set(key, nil)
		}
		s.table.Set(line, nil)
	}
}
