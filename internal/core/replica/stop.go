package replica

import (
	"cmp"
	"time"
)

// A planned stop has two steps. Leave sends clients and the lead elsewhere, while the
// requests under way finish. Stop then says that the process is about to end. If fewer
// than three replicas are staying, the cell is stopping too, and its leader closes the
// span while there is still a majority to commit that.
//
// The replica may come back on other rules, which can't go on from a checkpoint that has
// a task in flight that they would decide differently. So a replica that stops by itself
// waits for the next checkpoint, and a cell that stops waits for its tasks to end.

// drainPatience is how long a cell that is stopping waits for its tasks.
const drainPatience = 2 * time.Second

// Leave prepares for a planned stop: the replica hands over the lead if it has
// it, and takes no new requests.
func (r *Replica) Leave() {
	r.election.leaving = true
	r.heartbeatAt = r.now
}

// Stop follows Leave. The process should end once Stopped reports true.
func (r *Replica) Stop() {
	r.Leave()
	// Peers that are told to stop at the same moment need time to say so.
	r.election.stopAt, r.election.stopIndex = r.now+r.Election/4, r.applier.index
}

func (r *Replica) stopping() bool { return r.election.stopAt != 0 }

// Stopped reports whether the cell has no more need of this replica.
func (r *Replica) Stopped() bool {
	a := &r.applier
	staying, stopping := r.countStopping()
	switch {
	case !r.stopping() || r.now < r.election.stopAt:
		return false
	case staying >= quorum:
		return r.log.saved.index >= r.election.stopIndex || !r.fresh()
	case a.span.closed:
		return len(a.unwritten.taken) == 0
	}
	// Without a majority, or without the span's build, nothing will close it.
	return staying+stopping < quorum && a.index == r.status.GetCommit() || r.awaitedBuild() != 0
}

// draining reports whether the leader of a cell that is stopping should go on for now.
func (r *Replica) draining() bool {
	r.leader.drainUntil = cmp.Or(r.leader.drainUntil, r.now+drainPatience)
	return r.view.inFlight > 0 && r.now < r.leader.drainUntil
}

// countStopping counts this replica and those that it hears.
func (r *Replica) countStopping() (staying, stopping int) {
	count := func(stops bool) {
		if stops {
			stopping++
		} else {
			staying++
		}
	}
	count(r.stopping())
	for _, peer := range r.heard() {
		count(peer.heartbeat.Stopping)
	}
	return staying, stopping
}
