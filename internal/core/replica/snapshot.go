package replica

import (
	"time"

	"go.etcd.io/raft/v3"

	"larchfield.example/unidose/internal/core/etcdraft"
	"larchfield.example/unidose/internal/core/wire"
)

const (
	// catchUpTime is how long a peer gets to read the log that follows its snapshot.
	catchUpTime = 30 * time.Second
	// digestHeartbeats is how many heartbeats the peers get to contradict a snapshot's checkpoint.
	digestHeartbeats = 4
)

// A snapshot is just a checkpoint and the stored state under it. Tasks in flight
// are part of a checkpoint, so it carries their agreed replies too.

func (r *Replica) sendSnapshot(to uint64) {
	if r.outvoted() {
		r.node.ReportSnapshot(to, raft.SnapshotFailure)
		return
	}
	a := &r.applier
	a.snapshotsOut++
	a.snapshotsBegun[to]++
	r.effects.Snapshots = append(r.effects.Snapshots, SnapshotSend{
		To: to, Offer: &wire.SnapshotOffer{Term: r.status.GetTerm()}, Pause: digestHeartbeats * r.heartbeatInterval(), number: a.snapshotsBegun[to],
	})
}

// StandsBySnapshot reports whether a snapshot that has been copied may now be installed. Its checkpoint
// is chosen at the end of the copy, and the peers may have contradicted it since the start.
func (r *Replica) StandsBySnapshot() bool {
	r.compareDigests()
	return !r.outvoted() && r.Err() == nil
}

// SnapshotSent ends a SnapshotSend. Delivered says that the peer has dealt with it.
func (r *Replica) SnapshotSent(send SnapshotSend, delivered bool) {
	r.applier.snapshotsOut--
	if delivered {
		r.applier.keepLogUntil = r.now + catchUpTime
	}
	switch {
	case send.number != r.applier.snapshotsBegun[send.To]:
		// Raft waits for a later one, which has broken this one off. It would take this for the
		// end of that one, and start yet another.
	case delivered:
		r.node.ReportSnapshot(send.To, raft.SnapshotFinish)
	default:
		r.node.ReportSnapshot(send.To, raft.SnapshotFailure)
	}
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
