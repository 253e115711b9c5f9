package replica

import (
	"time"

	"go.etcd.io/raft/v3"
)

// A commit needs only two followers. Where messages are dear, the two that answered
// first get each entry at once, and the others are *reserves*: they get entries along
// with the news of a commit, and sync and acknowledge many at a time. That saves a
// third of the leader's messages. It changes when things are sent and never what, so
// no promise rests on it.
type reserves struct {
	is [Size + 1]bool
	// trial is the entry whose commit will show who is quickest, or zero. Until then
	// there are no reserves.
	trial uint64
	// commit is the commit index, and movedAt when it last rose or had nothing to do.
	commit  uint64
	movedAt time.Duration
}

// holdTrial calls up the reserves, until the newest entry is committed.
func (v *reserves) holdTrial(entry uint64) { v.is, v.trial = [Size + 1]bool{}, entry }

// chooseReserves holds a trial whenever a commit is late, so a follower that dies
// or slows down costs only that moment.
func (r *Replica) chooseReserves() {
	l, commit, last := &r.leader, r.status.GetCommit(), r.log.last().index
	v := &l.reserves
	if commit != v.commit || commit == last {
		v.commit, v.movedAt = commit, r.now
	}
	// The lead goes only to a follower that is up to date.
	mayHandOver := r.election.leaving || l.outreached > 0 || r.status.LeadTransferee != raft.None
	switch {
	case !r.leading() || !l.pacer.Pacing() || mayHandOver:
		v.holdTrial(0)
	case r.now-v.movedAt > 2*l.pacer.Latency():
		v.holdTrial(last)
	case v.trial != 0 && commit >= v.trial:
		matches := r.matches()
		for id := range r.others() {
			v.is[id] = matches[id] < v.trial
		}
		v.trial = 0
	}
}

// withholds reports whether what Raft has for a peer can wait for the next commit
// or pulse. If not, it sees that a reserve who is called up hears of it.
func (r *Replica) withholds(id uint64, p *peer) bool {
	reserve, commit := r.leader.reserves.is[id], r.status.GetCommit()
	if reserve && p.out == nil && p.toldCommit == commit {
		return true
	}
	if p.toldReserve && !reserve {
		p.outgoing()
	}
	if p.out != nil || len(p.raft) > 0 {
		p.outgoing().Reserve, p.toldReserve, p.toldCommit = reserve, reserve, commit
	}
	return false
}

// syncCanWait reports whether this replica is a reserve that has synced lately.
func (r *Replica) syncCanWait() bool {
	return r.peers[r.status.Lead].saysReserve && r.now-r.log.wroteAt < r.pulseInterval()/2
}
