package replica

import "time"

// The log is kept in memory, so its length follows what peers need of it. That follows the load.

const (
	// spareLogBytes is kept until the next purge though no peer is known to need it, unless Config.KeepLogBytes is less.
	spareLogBytes = 24 << 20
	// A peer that has been silent for maxAbsence may never return, so nothing more is kept for it.
	maxAbsence = 30 * time.Second
	// catchUpFactor is how much more log may be kept while a peer takes a snapshot, which it can
	// only use if the log still reaches back to it. A snapshot is no quicker under a small setting,
	// so there is always room for minCatchUpBytes, which is two minutes of 3,000 tasks a second.
	catchUpFactor   = 8
	minCatchUpBytes = 192 << 20
	// minUnsavedBytes is how far the log may grow after a checkpoint, under the smallest setting. By
	// default it may grow four times as far, which is 13 seconds of 60,000 tasks a second.
	minUnsavedBytes = 64 << 20
)

// trimLog follows the write of a checkpoint.
func (r *Replica) trimLog() {
	// Raft still reads the entries that it hasn't counted as applied.
	done := min(r.log.saved.index, r.node.BasicStatus().Applied)
	unfed := min(done, r.tendFeeds())
	spareBytes := spareLogBytes
	if r.purgeIsDue() {
		spareBytes, r.log.purges, r.effects.PurgeState = 0, true, true
	}
	r.log.compact(min(unfed, r.savedByPeers()), spareBytes)
	r.log.compact(unfed, r.KeepLogBytes)
	r.log.compact(done, max(catchUpFactor*r.KeepLogBytes, minCatchUpBytes))
	// A backlog that the engine can't work off is no reason to keep as much as a peer is.
	forPeers := r.log.bytes - sizeOf(r.log.slice(max(done, r.log.base().index)+1, r.log.last().index))
	r.log.keptBytes = min(r.log.bytes, max(r.log.keptBytes, forPeers, minCatchUpBytes))
}

// savedByPeers is the last entry that no peer would need after a restart, but for those that have long been away.
func (r *Replica) savedByPeers() uint64 {
	saved := r.log.saved.index
	for _, peer := range r.others() {
		if r.now-peer.heartbeatAt < maxAbsence && peer.savedIndex >= r.log.base().index {
			saved = min(saved, peer.savedIndex)
		}
	}
	return saved
}

// logIsFull reports whether the replica must take no more entries. That bounds its memory
// while its disk or its engine is stuck.
//
// Only a checkpoint shortens the log, and that needs a new entry to be committed. So a replica
// always has room after a start or a checkpoint, even if its log was kept under a larger setting or for a peer.
func (r *Replica) logIsFull() bool {
	const maxHeld = 1 << 14
	unsavedBytes := minUnsavedBytes + catchUpFactor*min(r.KeepLogBytes, spareLogBytes)
	return r.log.bytes > r.log.keptBytes+unsavedBytes || len(r.log.held) > maxHeld
}
