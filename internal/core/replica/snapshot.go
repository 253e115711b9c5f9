package replica

import (
	"time"

	"go.etcd.io/raft/v3"

	"larchfield.example/unidose/internal/core/etcdraft"
	"larchfield.example/unidose/internal/core/invariant"
	"larchfield.example/unidose/internal/core/wire"
)

const (
	// catchUpTime is how long a peer gets to read the log that follows its snapshot.
	catchUpTime = 30 * time.Second
	// digestHeartbeats is how many heartbeats the peers get to contradict a snapshot's checkpoint.
	digestHeartbeats = 4
	// A snapshot may get nowhere for minPatience, and for as long as its peer takes for patienceSyncs.
	// That one syncs each file, and then opens them all, before it answers.
	minPatience   = time.Minute
	patienceSyncs = 100
)

// A snapshot is just a checkpoint and the stored state under it. Tasks in flight
// are part of a checkpoint, so it carries their agreed replies too.

// A feed is what a replica knows of the snapshots that it, or its leader, has sent to one peer.
type feed struct {
	// begun counts them, and sending says that the latest has not ended.
	begun   uint64
	sending bool
	// after is the oldest checkpoint that the latest can have. The peer needs the entries that follow.
	after uint64
	// until is when it should have read them.
	until time.Duration
	// The latest began at since, with that patience. outlasted counts those that failed later than
	// that, since the last one that was delivered.
	since, patience time.Duration
	outlasted       int
}

// tendFeeds ends the feeds of peers that have caught up. It returns the last entry that none of the rest needs.
func (r *Replica) tendFeeds() (unneeded uint64) {
	unneeded = r.log.saved.index
	if leader := &r.peers[r.status.Lead]; r.hears(leader) && leader.heartbeat.Leading {
		// Replicas write a checkpoint in turn, so its next snapshot may be older than ours.
		unneeded = min(unneeded, leader.heartbeat.SavedIndex)
	}
	for id, match := range r.node.Matches() {
		if f := &r.applier.feeds[id]; match >= r.log.saved.index {
			f.until = 0
		} else if f.open(r.now) {
			unneeded = min(unneeded, max(f.after, match))
		}
	}
	return unneeded
}

func (f *feed) open(now time.Duration) bool { return f.sending || now < f.until }

// feedsToTell is for a leader's heartbeat. It is nil unless a feed is open.
func (r *Replica) feedsToTell() (needsAfter []uint64) {
	for id := range r.others() {
		if f := &r.applier.feeds[id]; r.leading() && f.open(r.now) {
			if needsAfter == nil {
				needsAfter = make([]uint64, Size+1)
			}
			needsAfter[id] = max(f.after, r.node.Matches()[id])
		}
	}
	return needsAfter
}

// followFeeds has a follower keep what its leader keeps. If it is the next to lead, a peer that
// has just taken a snapshot can then go on from its log, and needs no other.
func (r *Replica) followFeeds(needsAfter []uint64) {
	for id := range r.others() {
		if f := &r.applier.feeds[id]; id < uint64(len(needsAfter)) && needsAfter[id] != 0 {
			f.after, f.until = needsAfter[id], r.now+catchUpTime
		} else {
			f.until = 0
		}
	}
}

// mayBeCopied reports whether a peer may take this replica's disk for its own. That peer will count as one of three, so an
// unconfirmed checkpoint needs the word of a second replica. It goes without only if no three can ever decide it, and none objects.
func (r *Replica) mayBeCopied() bool {
	a := &r.applier
	if r.outvoted() || a.unconfirmed == 0 {
		return !r.outvoted()
	}
	contradicted := false
	for _, own := range a.digests {
		p := r.pollDigests(own)
		if own.Index >= a.unconfirmed && p.commonest == own.Value && p.holders.count() > 1 {
			return true
		}
		contradicted = contradicted || p.known != p.holders
	}
	heard, beyondLog, base := 0, 0, r.log.base()
	for _, peer := range r.heard() {
		if heard++; peer.heartbeat.LastIndex < base.index || peer.heartbeat.LastTerm < base.term {
			beyondLog++
		}
	}
	return heard == Size-1 && beyondLog >= quorum && !contradicted
}

func (r *Replica) sendSnapshot(to uint64) {
	if !r.mayBeCopied() {
		r.node.ReportSnapshot(to, raft.SnapshotFailure)
		return
	}
	f := &r.applier.feeds[to]
	*f = feed{begun: f.begun + 1, sending: true, after: r.log.saved.index, since: r.now, patience: r.snapshotPatience(to), outlasted: f.outlasted}
	r.effects.Snapshots = append(r.effects.Snapshots, SnapshotSend{
		To: to, Offer: &wire.SnapshotOffer{Term: r.status.GetTerm()}, Pause: digestHeartbeats * r.heartbeatInterval(), Patience: f.patience, number: f.begun,
	})
}

// snapshotPatience grows with each snapshot that may have failed for want of it, so no disk is too slow to take one.
func (r *Replica) snapshotPatience(to uint64) time.Duration {
	sync := time.Duration(r.peers[to].heartbeat.GetSyncMs()) * time.Millisecond
	return (minPatience + patienceSyncs*min(sync, maxSync)) * time.Duration(1+r.applier.feeds[to].outlasted)
}

// SnapshotPostponed says that a SnapshotSend has yet to choose its checkpoint, so its peer will need no entry
// up to the latest. Without that, four replicas would hold all the log that grows while gigabytes are sent.
func (r *Replica) SnapshotPostponed(send SnapshotSend) {
	if f := &r.applier.feeds[send.To]; send.number == f.begun {
		f.after = r.log.saved.index
	}
}

// StandsBySnapshot reports whether a snapshot that has been copied may now be installed. Its checkpoint
// is chosen at the end of the copy, and the peers may have contradicted it since the start.
func (r *Replica) StandsBySnapshot() bool {
	r.compareDigests()
	return r.mayBeCopied() && r.Err() == nil
}

// SnapshotSent ends a SnapshotSend. Delivered says that the peer has dealt with it.
func (r *Replica) SnapshotSent(send SnapshotSend, delivered bool) {
	switch f := &r.applier.feeds[send.To]; {
	case send.number != f.begun:
		// Raft waits for a later one, which has broken this one off. It would take this for the
		// end of that one, and start yet another.
	case delivered:
		f.sending, f.until, f.outlasted = false, r.now+catchUpTime, 0
		r.node.ReportSnapshot(send.To, raft.SnapshotFinish)
	default:
		if f.sending = false; r.now-f.since >= f.patience {
			f.outlasted++
		}
		r.node.ReportSnapshot(send.To, raft.SnapshotFailure)
	}
}

// SnapshotReceived offers a peer's snapshot, which has arrived whole, and must be called WithEngine. If
// it is wanted, install is called. That must durably put it in place of the Disk, and
// see to it that CheckpointWritten is not called for any earlier checkpoint.
func (r *Replica) SnapshotReceived(from uint64, offer *wire.SnapshotOffer, checkpoint *wire.Checkpoint, install func() error) {
	invariant.Assert(!r.engineIsOut(), "no job outlasts the state that it was begun on")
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
