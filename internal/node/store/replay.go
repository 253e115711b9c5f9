package store

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/sys/durable"
)

// open plays the writes again, and fills in the head and the entries of saved.
//
// A broken last frame is taken for one that a crash tore, whose write nobody was
// told of. If it was damage, the disk is merely older, and its marker says so.
func (l *log) open(dir string, keepBytes int, saved *replica.Saved) error {
	*l = log{dir: dir}
	if err := errors.Join(os.MkdirAll(dir, 0o700), durable.SyncFolder(filepath.Dir(dir))); err != nil {
		return err
	}
	files, err := os.ReadDir(dir) // In the order of their names, and so of their numbers.
	if err != nil {
		return err
	}
	var lastFrame []byte
	for _, file := range files {
		if segment, ok := parseSegment(file.Name()); ok {
			if lastFrame, err = l.replay(segment, saved); err != nil {
				return err
			}
		}
	}
	if head := saved.Head; uint64(len(saved.Entries)) != head.GetLastIndex()-head.GetBaseIndex() {
		return errors.New("entries are missing from the log")
	}
	if len(l.segments) == 0 {
		return l.reserve(keepBytes)
	}
	if err := l.openLast(); err != nil {
		return err
	}
	// Each frame is synced before the next is written, so only the last can be missing from the disk.
	// See rewrite.go for why a sync alone would not put it there.
	if _, err := l.file.WriteAt(lastFrame, l.offset-int64(len(lastFrame))); err != nil {
		return err
	}
	return durable.SyncData(l.file)
}

// replay returns the segment's last frame as it lies in the file, if it has any.
func (l *log) replay(s segment, saved *replica.Saved) (lastFrame []byte, err error) {
	contents, err := os.ReadFile(l.path(s))
	if err != nil {
		return nil, err
	}
	l.segments, l.offset = append(l.segments, s), 0
	for body, end := range s.frames(contents) {
		frame := &wire.LogFrame{}
		if err := frame.UnmarshalVT(body); err != nil {
			return nil, fmt.Errorf("%w: %s: %w", replica.ErrUndecodable, s.name(), err)
		}
		if frame.Serial != l.serial+1 {
			saved.Entries = nil // The writes that are lost may have replaced any of them.
		}
		saved.Head, saved.Entries = frame.Head, redo(saved.Entries, frame)
		l.offset, lastFrame = int64(end), contents[end-len(body)-frameHeaderBytes:end]
		l.note(frame)
	}
	return lastFrame, nil
}

// redo returns the entries as they were after the frame's write.
func redo(entries []*raftpb.Entry, frame *wire.LogFrame) []*raftpb.Entry {
	before := func(index uint64) int {
		count, _ := slices.BinarySearchFunc(entries, index, func(e *raftpb.Entry, index uint64) int { return cmp.Compare(e.GetIndex(), index) })
		return count
	}
	for _, entry := range frame.Entries {
		entries = append(entries[:before(entry.Index)], &raftpb.Entry{Index: &entry.Index, Term: &entry.Term, Data: entry.Data})
	}
	entries = entries[:before(frame.Head.GetLastIndex()+1)]
	return slices.Delete(entries, 0, before(frame.Head.GetBaseIndex()+1))
}
