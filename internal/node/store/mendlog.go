package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"larchfield.example/unidose/internal/core/archive"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
)

// Damage within a log leaves its head, and the entries that were written since. It needs only those from
// its checkpoint on. Two Raft logs that share an entry share all before it. So a run of entries from any
// peer's log leads further back, if it has the first entry that this one knows, or the one before it in its term.

var errLogGap = errors.New("entries are missing from the log")

// runsPattern names the loan of a log's entries from one index to another. It is lent as a
// segment with no stamp, which has a frame for each run.
const runsPattern = "log-%d-%d"

// mendLog makes the log begin at the checkpoint, with the same entries after that as it had before.
func (s *Store) mendLog(saved *replica.Saved) error {
	head, checkpoint := saved.Head, saved.Checkpoint
	if head.LastIndex <= checkpoint.GetIndex() {
		head.BaseIndex, head.BaseTerm, saved.Entries = checkpoint.Index, checkpoint.Term, nil
		head.LastIndex, head.LastTerm = checkpoint.Index, checkpoint.Term
		return s.log.write(&replica.LogWrite{Head: head}, &s.reserve)
	}
	entries, err := s.entriesFrom(max(checkpoint.GetIndex(), head.BaseIndex+1), head, saved.Entries)
	if err != nil {
		return err
	}
	if first := entries[0]; first.GetIndex() == checkpoint.GetIndex() {
		head.BaseIndex, head.BaseTerm, entries = first.GetIndex(), first.GetTerm(), entries[1:]
	}
	saved.Entries = entries
	return s.log.write(&replica.LogWrite{Head: head, Entries: entries}, &s.reserve)
}

// entriesFrom returns the log that has that head and ends in the known entries, from that index on.
func (s *Store) entriesFrom(first uint64, head *wire.LogHead, known []*raftpb.Entry) ([]*raftpb.Entry, error) {
	if count := int(head.LastIndex + 1 - first); count <= len(known) {
		return known[len(known)-count:], nil
	}
	if s.Borrow == nil {
		return nil, archive.ErrUnmended
	}
	// If no entry is known, the one that the last one's leader would have written next leads back as well.
	known = append(known, &raftpb.Entry{Index: new(head.LastIndex + 1), Term: new(head.LastTerm)})
	name := fmt.Sprintf(runsPattern, first, min(known[0].GetIndex(), head.LastIndex))
	err := s.borrow(name, func(copies []io.ReaderAt) error {
		var runs [][]*raftpb.Entry
		for _, lent := range append(copies, Lend(s.Dir, name)) {
			runs = append(runs, readRuns(lent)...)
		}
		if known = leadBack(known, runs); known[0].GetIndex() != first {
			return archive.ErrUnmended
		}
		return nil
	})
	return known[:len(known)-1], err
}

// leadBack puts as many entries before the known ones as the runs lead to.
func leadBack(known []*raftpb.Entry, runs [][]*raftpb.Entry) []*raftpb.Entry {
	for _, run := range runs {
		if earlier := ancestors(known[0], run); len(earlier) > 0 {
			return leadBack(slices.Concat(earlier, known), runs)
		}
	}
	return known
}

// ancestors returns those of a run that are sure to come just before an entry.
func ancestors(entry *raftpb.Entry, run []*raftpb.Entry) []*raftpb.Entry {
	for i, other := range slices.Backward(run) {
		switch {
		case other.GetTerm() != entry.GetTerm():
		case other.GetIndex() == entry.GetIndex()-1: // One leader wrote both.
			return run[:i+1]
		case other.GetIndex() != entry.GetIndex():
		case bytes.Equal(other.Data, entry.Data):
			return run[:i]
		default:
			return nil // It is of a history that a restore has left behind.
		}
	}
	return nil
}

func readRuns(lent io.ReaderAt) (runs [][]*raftpb.Entry) {
	contents, _ := io.ReadAll(io.NewSectionReader(lent, 0, math.MaxInt64)) // Each frame that came whole is of use.
	for body := range (segment{}).frames(contents) {
		if frame := new(wire.LogFrame); frame.UnmarshalVT(body) == nil {
			runs = append(runs, redo(nil, frame))
		}
	}
	return runs
}

// lendRuns reads a log that may be damaged, or in use. A run is what it had just before a lost write or a trim, or has now.
func lendRuns(dir string, first, last uint64) (lent []byte) {
	l := log{fs: vfs.Default, dir: dir}
	var run []*raftpb.Entry
	var lentThrough *raftpb.Entry
	lendRun := func() {
		if len(run) > 0 && run[len(run)-1] != lentThrough {
			lent = append(lent, segment{}.encode(nil, frameOf(0, &wire.LogHead{BaseIndex: first - 1, LastIndex: last}, run))...)
			lentThrough = run[len(run)-1]
		}
	}
	segments, _ := l.list() // What can't be read is a lost write.
	for _, s := range segments {
		contents, _, _ := readSalvaged(l.fs, l.path(s))
		for body := range s.frames(contents) {
			frame := &wire.LogFrame{}
			if frame.UnmarshalVT(body) != nil {
				continue
			}
			if frame.Serial != l.serial+1 {
				lendRun()
				run = nil
			} else if len(run) > 0 && run[0].GetIndex() <= frame.Head.GetBaseIndex() {
				lendRun()
			}
			frame.Head = &wire.LogHead{BaseIndex: max(frame.Head.GetBaseIndex(), first-1), LastIndex: min(frame.Head.GetLastIndex(), last)}
			run, l.serial = redo(run, frame), frame.Serial
		}
	}
	lendRun()
	return lent
}
