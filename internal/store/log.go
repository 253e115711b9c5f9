package store

import (
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"unidose/internal/replica"
	"unidose/internal/wire"
)

// The head is written in the same batch as the entries, so the two always agree.
var headKey = []byte("h")

// An entry is stored under its index, as its term followed by its data.
func entryKey(index uint64) []byte { return binary.BigEndian.AppendUint64([]byte{'e'}, index) }

const termBytes = 8

// WriteLog syncs a write, and then puts its marker in place.
func (s *Store) WriteLog(write *replica.LogWrite) error {
	batch := s.log.NewBatch()
	defer batch.Close()
	var err error
	if base := write.Head.BaseIndex; base > s.logBase {
		err = batch.DeleteRange(entryKey(s.logBase), entryKey(base+1), nil)
		s.logBase = base
	}
	for _, entry := range write.Entries {
		key := entryKey(entry.GetIndex())
		set := batch.SetDeferred(len(key), termBytes+len(entry.Data))
		copy(set.Key, key)
		binary.BigEndian.PutUint64(set.Value, entry.GetTerm())
		copy(set.Value[termBytes:], entry.Data)
		err = errors.Join(err, set.Finish())
	}
	if err := errors.Join(err, batch.Set(headKey, wire.Marshal(write.Head), nil)); err != nil {
		return err
	}
	if err := batch.Commit(pebble.Sync); err != nil {
		return err
	}
	return s.marker.write(write.Marker)
}

func (s *Store) readLog() (head *wire.LogHead, entries []*raftpb.Entry, err error) {
	encoded, err := get(s.log, headKey)
	if encoded == nil {
		return nil, nil, err
	}
	head = &wire.LogHead{}
	if err := head.UnmarshalVT(encoded); err != nil {
		return nil, nil, err
	}
	s.logBase = head.BaseIndex
	iter, err := s.log.NewIter(&pebble.IterOptions{LowerBound: entryKey(head.BaseIndex + 1), UpperBound: entryKey(head.LastIndex + 1)})
	if err != nil {
		return nil, nil, err
	}
	for iter.First(); iter.Valid(); iter.Next() {
		value := iter.Value()
		entries = append(entries, &raftpb.Entry{
			Index: new(binary.BigEndian.Uint64(iter.Key()[1:])),
			Term:  new(binary.BigEndian.Uint64(value)),
			Data:  append([]byte(nil), value[termBytes:]...),
		})
	}
	return head, entries, iter.Close()
}
