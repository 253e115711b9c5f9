package replica

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"larchfield.example/unidose/internal/core/latency"
	"larchfield.example/unidose/internal/core/wire"
)

// In Raft only the leader sees that an entry is committed, and its commit notice tells the
// others. For a follower in another zone, that is one more crossing each way. So such a follower
// is also told of the syncs that it can hear of sooner: those of its own zone, and those of the
// leader's. Its own and two more make a commit. The notice still comes, so progress never depends on this.

// farTrip is the round trip beyond which a peer counts as being in another zone. For less, the
// extra messages would cost more time than they save.
const farTrip = time.Millisecond

// learner counts the syncs of a majority, as Paxos's learners do.
type learner struct {
	// synced has, by id, the last entry that each replica is known to have synced while it was
	// trusted and in that entry's term.
	synced [Size + 1]entryID
	// told is the last of our own that peers were told of.
	told entryID
	// probedUS is the stamp of our last heartbeat that answered a probe.
	probedUS int64
}

// far goes by the quickest trip, or machines that are only busy would send each other more.
func (r *Replica) far(id uint64) bool { return r.peers[id].trips.Least() > farTrip }

// tellSync addresses the news of this replica's last sync to the followers that gain by it.
func (r *Replica) tellSync() {
	l, lead := &r.learner, r.status.Lead
	own := l.synced[r.ID]
	if own == l.told || own.index <= r.status.GetCommit() || lead == raft.None {
		return
	}
	l.told = own
	next := r.nextFollowerIfAlone()
	for id, peer := range r.heard() {
		if id != lead && r.far(id) != r.far(lead) || id == next {
			peer.outgoing().Synced = &wire.Synced{Term: own.term, Index: own.index, HeardUs: peer.heartbeat.StampUs}
		}
	}
}

// nextFollowerIfAlone returns zero if any peer is near. Where all links are slow, no follower has a neighbour
// to hear from. So each tells the next, round a ring, which with the leader's news is enough.
func (r *Replica) nextFollowerIfAlone() (next uint64) {
	for step := uint64(Size - 1); step > 0; step-- {
		id := (r.ID+step-1)%Size + 1
		switch peer := &r.peers[id]; {
		case !r.hears(peer):
		case !r.far(id):
			return 0
		case id != r.status.Lead && peer.heartbeat.Ready:
			next = id
		}
	}
	return next
}

// noticeCanWait reports whether all that is ready for a peer is a commit notice that it hardly needs.
// A far follower has usually learned of the commit already, and while another entry is uncommitted
// there will soon be a message for the notice to ride on. But not if the leader's turns are long:
// its followers would then apply each entry after it has, and not at the same time.
func (r *Replica) noticeCanWait(id uint64) bool {
	p := &r.peers[id]
	onlyNotice := p.out == nil && len(p.raft) == 1 && p.raft[0].GetType() == raftpb.MsgApp && len(p.raft[0].Entries) == 0
	return onlyNotice && r.far(id) && r.stalls.peak.Longest() == 0 && r.status.GetCommit() < r.log.last().index
}

// hearSync takes a peer's sync, unless it may be older than our last answer to a probe.
//
// Say that the leader and our neighbour sync entry e, their messages to us are delayed, and both
// lose their disks. They probe, nobody has e, and they help to elect a leader that lacks it.
// If the old messages then arrived and counted, we would apply an entry that is lost. An
// incarnation that has ended can't have heard a heartbeat which we sent after its successor's probe.
func (r *Replica) hearSync(id uint64, sync *wire.Synced) {
	l := &r.learner
	if synced := (entryID{sync.GetTerm(), sync.GetIndex()}); sync.GetHeardUs() > l.probedUS && l.synced[id].before(synced) {
		l.synced[id] = synced
	}
}

// forgetSyncs is called with each answer to a probe. See hearSync.
func (r *Replica) forgetSyncs() { r.learner = learner{probedUS: latency.Stamp(r.now)} }

// learnCommit raises a follower's commit index to what it and two peers have synced in this term.
func (r *Replica) learnCommit() {
	own := r.learner.synced[r.ID]
	if r.leading() || own.term != r.status.GetTerm() || own.index <= r.status.GetCommit() {
		return
	}
	var first, second uint64
	for id := range r.others() {
		if synced := r.learner.synced[id]; synced.term == own.term {
			first, second = max(first, synced.index), max(second, min(first, synced.index))
		}
	}
	if commit := min(own.index, second); commit > r.status.GetCommit() {
		last := r.log.last()
		r.node.LearnCommit(commit, last.term, last.index)
		r.drainRaft()
	}
}
