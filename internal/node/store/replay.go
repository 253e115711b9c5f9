package store

import (
	"cmp"
	"encoding/binary"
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

// open plays the writes again, and fills in the head and the entries of saved. After errLogGap
// the log is open, and saved has the entries that follow the gap.
//
// A broken last frame is taken for one that a crash tore, whose write nobody was
// told of. If it was damage, the disk is merely older, and its marker says so.
func (l *log) open(dir string, keepBytes int, saved *replica.Saved) error {
	*l = log{fs: machineFS, dir: dir}
	if err := errors.Join(os.MkdirAll(dir, 0o700), durable.SyncFolder(filepath.Dir(dir))); err != nil {
		return err
	}
	segments, err := l.list()
	if err != nil {
		return err
	}
	if len(segments) == 0 {
		return l.reserve(keepBytes)
	}
	var lastFrame []byte
	// A page that can't be read proves nothing, so it must not pass for the end of the log.
	var unread, unreadAtEnd error
	for _, segment := range segments {
		contents, bad, err := readSalvaged(l.fs, l.path(segment))
		if err != nil {
			return err
		}
		segment.hasBadPage, unread = bad != nil, cmp.Or(unread, bad)
		if lastFrame, err = l.replay(segment, contents, saved); err != nil {
			return err
		}
		if bad != nil && l.mayGoOn(segment) {
			unreadAtEnd = bad
		} else if lastFrame != nil {
			unreadAtEnd = nil
		}
	}
	if unreadAtEnd != nil {
		return unreadAtEnd
	}
	if err := l.resume(lastFrame); err != nil {
		return err
	}
	if head := saved.Head; uint64(len(saved.Entries)) == head.GetLastIndex()-head.GetBaseIndex() {
		return nil
	}
	return errors.Join(errLogGap, unread)
}

// mayGoOn reports whether a frame may begin where the segment's sound ones end.
func (l *log) mayGoOn(s segment) bool {
	var stamp [stampBytes]byte
	_, err := closedFile{l.fs, l.path(s)}.ReadAt(stamp[:], l.offset)
	return isUnreadable(err) || binary.BigEndian.Uint64(stamp[:]) == s.stamp
}

// list returns the folder's segments in the order of their names, and so of their numbers.
func (l *log) list() (segments []segment, err error) {
	files, err := os.ReadDir(l.dir)
	for _, file := range files {
		if segment, ok := parseSegment(file.Name()); ok {
			segments = append(segments, segment)
		}
	}
	return segments, err
}

// resume writes the last frame again. Each is synced before the next is written, so only the last can be
// missing from the disk. See rewrite.go for why a sync alone would not put it there.
func (l *log) resume(lastFrame []byte) error {
	if err := l.openLast(); err != nil {
		return err
	}
	if _, err := l.file.WriteAt(lastFrame, l.offset-int64(len(lastFrame))); err != nil {
		return err
	}
	return durable.SyncData(l.file)
}

// replay returns the segment's last frame as it lies in the file, if it has any.
func (l *log) replay(s segment, contents []byte, saved *replica.Saved) (lastFrame []byte, err error) {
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
