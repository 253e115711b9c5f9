package replica

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"larchfield.example/unidose/internal/core/etcdraft"
	"larchfield.example/unidose/internal/core/wire"
)

// entryOverheadBytes is roughly what an entry takes in memory beyond its data.
const entryOverheadBytes = 160

// ErrDamaged means that a disk contradicts itself.
var ErrDamaged = errors.New("the disk is damaged")

// log is the whole Raft log, in memory. The disk follows it: entries are here
// before they are synced, and what depends on the sync is held until it is done.
type log struct {
	*raft.MemoryStorage
	term, vote uint64
	bytes      int
	recount    recount
	// keptBytes is how much it has with good reason: what it started with, or the last checkpoint left for a peer.
	keptBytes int
	// takeovers has those that it has held since it restarted, oldest first, unless they were overwritten.
	takeovers []takeover
	// saved is the newest checkpoint on the disk.
	saved entryID

	// dirty says that there is something to sync, from entry dirtyFrom on.
	dirty     bool
	dirtyFrom uint64
	// lacksLoss says that the disk has yet to be told that it is rolled back.
	lacksLoss bool
	// purges is for the next write.
	purges bool
	syncs  uint64
	// held waits for the next write, and writing.held for the one under way.
	held    []*raftpb.Message
	writing *write
	// lastSync is how long the write before that took.
	lastSync time.Duration
}

type write struct {
	since     time.Duration
	lastIndex uint64
	held      []*raftpb.Message
	// vouched is its last entry if that counts toward a commit, and otherwise zero.
	vouched entryID
	lives   lifeList
}

type entryID struct{ term, index uint64 }

func (a entryID) before(b entryID) bool {
	return a.term < b.term || a.term == b.term && a.index < b.index
}

func openLog(saved Saved) (*log, error) {
	head := saved.Head
	l := &log{
		MemoryStorage: raft.NewMemoryStorage(), term: head.GetTerm(), vote: head.GetVote(),
		saved: entryID{saved.Checkpoint.GetTerm(), saved.Checkpoint.GetIndex()}, dirtyFrom: math.MaxUint64,
	}
	base := entryID{head.GetBaseTerm(), head.GetBaseIndex()}
	if base.index > l.saved.index || uint64(len(saved.Entries)) != head.GetLastIndex()-base.index {
		return nil, fmt.Errorf("%w: entries are missing from the log", ErrDamaged)
	}
	if base.index > 0 {
		l.restart(base)
	}
	l.append(saved.Entries)
	l.dirty, l.dirtyFrom = false, math.MaxUint64

	// The checkpoint can be ahead of the log, since entries are applied as soon
	// as any three replicas have synced them. It is committed, so it wins.
	if term, err := l.Term(l.saved.index); err != nil || term != l.saved.term {
		l.restart(l.saved)
	}
	l.keptBytes = l.bytes
	if l.term < l.saved.term {
		l.term, l.vote, l.dirty = l.saved.term, raft.None, true
	}
	return l, nil
}

// InitialState implements raft.Storage. The commit index is never stored: a
// leader soon says what it is.
func (l *log) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return &raftpb.HardState{Term: new(l.term), Vote: new(l.vote), Commit: new(l.saved.index)}, etcdraft.Members(), nil
}

// Snapshot implements raft.Storage. The data travels apart from Raft's message.
func (l *log) Snapshot() (*raftpb.Snapshot, error) {
	return etcdraft.SnapshotAt(l.saved.term, l.saved.index), nil
}

func (l *log) base() entryID {
	first, _ := l.FirstIndex()
	return l.id(first - 1)
}

func (l *log) last() entryID {
	last, _ := l.LastIndex()
	return l.id(last)
}

func (l *log) id(index uint64) entryID {
	term, err := l.Term(index)
	must(err)
	return entryID{term, index}
}

// slice returns the entries from first to last, both included.
func (l *log) slice(first, last uint64) []*raftpb.Entry {
	if first > last {
		return nil
	}
	entries, err := l.Entries(first, last+1, math.MaxUint64)
	must(err)
	return entries
}

func (l *log) entry(index uint64) *raftpb.Entry { return l.slice(index, index)[0] }

func (l *log) append(entries []*raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	first := entries[0].GetIndex()
	l.bytes += sizeOf(entries) - sizeOf(l.slice(first, l.last().index))
	must(l.Append(entries))
	l.forgetTakeovers(first)
	for _, entry := range entries {
		if wire.TakesOver(entry.Data) {
			header := wire.HeaderOf(entry.Data)
			l.takeovers = append(l.takeovers, takeover{header.Decided.GetIndex(), entry.GetIndex(), header.Build})
		}
	}
	l.dirty, l.dirtyFrom = true, min(l.dirtyFrom, first)
}

// restart empties the log, so that it goes on from a checkpoint.
func (l *log) restart(base entryID) {
	l.MemoryStorage = raft.NewMemoryStorage()
	must(l.ApplySnapshot(etcdraft.SnapshotAt(base.term, base.index)))
	l.bytes, l.dirty = 0, true
	// Any entry up to the base may have been a takeover, which a leader must still allow for.
	l.takeovers = []takeover{{after: base.index, index: base.index}}
}

// compact drops old entries, but none after limit, while more than keep remain.
func (l *log) compact(limit uint64, keepBytes int) {
	base := l.base().index
	through := base
	for ; through < limit && l.bytes > keepBytes; through++ {
		l.bytes -= sizeOf(l.slice(through+1, through+1))
	}
	if through > base {
		must(l.Compact(through))
	}
}

func sizeOf(entries []*raftpb.Entry) (bytes int) {
	for _, entry := range entries {
		bytes += len(entry.Data) + entryOverheadBytes
	}
	return bytes
}

// writeLog starts a write of all that has gathered during the last one.
func (r *Replica) writeLog() {
	l := r.log
	if !l.dirty && !l.lacksLoss || l.writing != nil {
		return
	}
	l.syncs++
	base, last := l.base(), l.last()
	marker := &wire.Marker{Incarnation: r.Incarnation, Syncs: l.syncs}
	r.effects.Log = &LogWrite{
		Head: &wire.LogHead{
			Term: l.term, Vote: l.vote, BaseIndex: base.index, BaseTerm: base.term, LastIndex: last.index, LastTerm: last.term,
			Marker: marker, Inherited: r.trust.inherited, Loss: r.trust.loss, Lives: slices.Clone(r.lives.known[1:]),
			OutvotedBy: uint32(r.applier.outvotedBy), Chartered: r.chartered(), Machine: r.trustedOn(), Left: r.leftMarkers,
		},
		Entries: l.slice(max(l.dirtyFrom, base.index+1), last.index),
		// A write that only notes the loss promises nothing. So the marker still tells the true disk from any other copy.
		KeepsMarker: !l.dirty,
		Purges:      l.purges,
	}
	if r.trust.trusted {
		r.effects.Log.Marker = marker
	}
	l.writing = &write{since: r.now, lastIndex: last.index, held: l.held, lives: r.lives.known}
	if r.trust.trusted && last.term == l.term {
		l.writing.vouched = last
	}
	l.dirty, l.lacksLoss, l.purges, l.dirtyFrom, l.held = false, false, false, math.MaxUint64, nil
}

// LogWritten says that the LogWrite is synced and its marker is in place.
func (r *Replica) LogWritten() {
	held := r.log.writing.held
	r.log.lastSync = r.now - r.log.writing.since
	r.learner.synced[r.ID] = r.log.writing.vouched
	if lives := r.log.writing.lives; lives != r.lives.synced {
		r.lives.synced, r.heartbeatAt = lives, r.now // A suspect waits for this.
	}
	r.log.writing = nil
	r.release(held)
}

// SyncTime is how long the last write of the log took, or the one under way if that is longer.
func (r *Replica) SyncTime() time.Duration {
	if write := r.log.writing; write != nil {
		return max(r.log.lastSync, r.now-write.since)
	}
	return r.log.lastSync
}

// must is for errors that only a bug in this package can cause.
func must(err error) {
	if err != nil {
		panic(err)
	}
}
