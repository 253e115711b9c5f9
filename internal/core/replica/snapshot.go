package replica

import (
	"time"

	"go.etcd.io/raft/v3"

	"larchfield.example/unidose/internal/core/etcdraft"
	"larchfield.example/unidose/internal/core/wire"
)

// catchUpTime is how long a peer gets to read the log that follows its snapshot.
const catchUpTime = 30 * time.Second

// A snapshot is just a checkpoint and the stored state under it. Tasks in flight
// are part of a checkpoint, so it carries their agreed replies too.

func (r *Replica) sendSnapshot(to uint64) {
	r.applier.snapshotsOut++
	r.effects.Snapshots = append(r.effects.Snapshots, SnapshotSend{to, &wire.SnapshotOffer{Term: r.status.GetTerm()}})
}

// SnapshotSent ends a SnapshotSend. Delivered says that the peer has dealt with it.
func (r *Replica) SnapshotSent(to uint64, delivered bool) {
	r.applier.snapshotsOut--
	if !delivered {
		r.node.ReportSnapshot(to, raft.SnapshotFailure)
		return
	}
	r.applier.keepLogUntil = r.now + catchUpTime
	r.node.ReportSnapshot(to, raft.SnapshotFinish)
}

// SnapshotReceived offers a peer's snapshot, which has arrived whole. If it is
// wanted, install is called. That must durably put it in place of the Disk, and
// see to it that CheckpointWritten is not called for any earlier checkpoint.
func (r *Replica) SnapshotReceived(from uint64, offer *wire.SnapshotOffer, checkpoint *wire.Checkpoint, install func() error) {
	if r.peers[from].fork != nil {
		return
	}
	r.drainRaft()
	before := r.log.saved
	r.node.OfferSnapshot(from, offer.Term, etcdraft.SnapshotAt(checkpoint.Term, checkpoint.Index))
	r.drainRaft()
	if r.log.saved == before {
		return
	}
	r.election.leaderHeardAt = r.now
	// What we waited for may have happened in the entries that we now skip.
	r.cancelAll()
	if r.fail(install()); r.Err() == nil {
		r.fail(r.restore(checkpoint))
	}
}
