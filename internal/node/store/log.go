package store

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/sys/durable"
	"larchfield.example/unidose/internal/sys/room"
)

const (
	// segmentBytes is where a segment ends, after the frame that passes it.
	segmentBytes = 4 << 20
	// spareSegments is how many may wait to be used again: a busy second's worth.
	spareSegments = 8
	// maxKeptFrameBytes is the largest buffer that is used again.
	maxKeptFrameBytes = 1 << 20
)

// A log is the Raft log, as the writes that made it. Each write is one frame, and
// costs one write and one sync on the caller's own thread. Old segments are written
// over, because a sync of a file that has grown takes twice as long.
type log struct {
	// fs is for reading.
	fs  vfs.FS
	dir string
	// segments is oldest first. The last is open as file, and filled up to offset.
	segments []segment
	file     *os.File
	offset   int64
	// serial and baseIndex are those of the last write.
	serial, baseIndex uint64
	frame             []byte
}

// WriteLog syncs a write, and then puts its marker in place.
func (s *Store) WriteLog(write *replica.LogWrite) error {
	err := s.log.write(write, &s.reserve)
	if err == nil {
		err = s.dropCharterFile()
	}
	if err != nil {
		return fmt.Errorf("the disk failed: %w", err)
	}
	if write.KeepsMarker {
		return nil
	}
	return s.marker.write(write.Marker)
}

func (l *log) write(write *replica.LogWrite, reserve *room.Reserve) error {
	if err := l.makeRoom(write); err != nil {
		return err
	}
	body := frameOf(l.serial+1, write.Head, write.Entries)
	frame := l.segments[len(l.segments)-1].encode(l.frame, body)
	if len(frame) <= maxKeptFrameBytes {
		l.frame = frame
	}
	if err := reserve.Spend(func() error { _, err := l.file.WriteAt(frame, l.offset); return err }); err != nil {
		return err
	}
	l.offset += int64(len(frame))
	l.note(body)
	if err := durable.SyncData(l.file); err != nil || !write.Purges {
		return err
	}
	return l.purge()
}

func frameOf(serial uint64, head *wire.LogHead, entries []*raftpb.Entry) *wire.LogFrame {
	frame := &wire.LogFrame{Serial: serial, Head: head}
	for _, entry := range entries {
		frame.Entries = append(frame.Entries, &wire.LogFrame_Entry{Index: entry.GetIndex(), Term: entry.GetTerm(), Data: entry.Data})
	}
	return frame
}

// makeRoom opens the segment that a write goes into.
func (l *log) makeRoom(write *replica.LogWrite) error {
	switch {
	case write.Purges:
		return l.addSegment(l.nextSegment())
	case l.file == nil, l.offset >= segmentBytes, l.segments[len(l.segments)-1].hasBadPage:
		return l.startSegment()
	}
	return nil
}

// note updates the log's counts for a frame that is in the last segment.
func (l *log) note(frame *wire.LogFrame) {
	l.serial, l.baseIndex = frame.Serial, frame.Head.GetBaseIndex()
	if n := len(frame.Entries); n > 0 {
		last := &l.segments[len(l.segments)-1]
		last.lastIndex = max(last.lastIndex, frame.Entries[n-1].Index)
	}
}

// reserve fills a new log's first files with zeros, so that even its first writes are
// overwrites. It makes room for half as much again as the log keeps.
func (l *log) reserve(keepBytes int) error {
	page := make([]byte, os.Getpagesize())
	for range reservedSegments(keepBytes) {
		if err := l.addSegment(l.nextSegment()); err != nil {
			return err
		}
		// It is written a page at a time. Otherwise the kernel would cache it in larger pieces,
		// which cost more to sync.
		for range segmentBytes / len(page) {
			if _, err := l.file.Write(page); err != nil {
				return err
			}
		}
		if err := durable.SyncData(l.file); err != nil {
			return err
		}
	}
	return nil
}

func reservedSegments(keepBytes int) int { return min(keepBytes*3/2/segmentBytes, 1+spareSegments) }

// startSegment uses the oldest file again, if the log has no need of it.
func (l *log) startSegment() error {
	next := l.nextSegment()
	// Deleting is slow, so any excess goes one file at a time.
	if l.spare() > spareSegments || l.oldestSpareIsBad() {
		if err := os.Remove(l.takeOldest()); err != nil {
			return err
		}
	}
	if l.spare() > 0 && !l.oldestSpareIsBad() {
		if err := os.Rename(l.takeOldest(), l.path(next)); err != nil {
			return err
		}
	}
	return l.addSegment(next)
}

func (l *log) oldestSpareIsBad() bool { return l.spare() > 0 && l.segments[0].hasBadPage }

func (l *log) nextSegment() segment {
	next := segment{number: 1, stamp: rand.Uint64()}
	if n := len(l.segments); n > 0 {
		next.number = l.segments[n-1].number + 1
	}
	return next
}

func (l *log) addSegment(next segment) error {
	if err := closeIfOpen(&l.file); err != nil {
		return err
	}
	l.segments, l.offset = append(l.segments, next), 0
	return l.openLast()
}

// spare counts the oldest segments whose entries are all behind the base. The last
// never counts, since it has the head.
func (l *log) spare() (count int) {
	for count < len(l.segments)-1 && l.segments[count].lastIndex <= l.baseIndex {
		count++
	}
	return count
}

func (l *log) takeOldest() (path string) {
	path, l.segments = l.path(l.segments[0]), l.segments[1:]
	return path
}

// openLast opens the newest segment. It syncs the folder, so that the file's name is
// durable before anything is written to it.
func (l *log) openLast() (err error) {
	if l.file, err = os.OpenFile(l.path(l.segments[len(l.segments)-1]), os.O_WRONLY|os.O_CREATE, 0o600); err != nil {
		return err
	}
	return durable.SyncFolder(l.dir)
}

func (l *log) path(s segment) string { return filepath.Join(l.dir, s.name()) }

// closeIfOpen leaves the file nil, so it may be called again.
func closeIfOpen(file **os.File) (err error) {
	if *file != nil {
		err, *file = (*file).Close(), nil
	}
	return err
}
