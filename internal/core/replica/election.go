package replica

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// election decides when to campaign, in place of Raft's own timer. etcdraft.Node.Tick
// says why.
type election struct {
	leaderHeardAt time.Duration
	campaignAt    time.Duration
	// leaderless counts the terms that have begun since there was a leader.
	leaderless int
	// lastLeader is the latest that it knew of. The more often the lead has changed of late,
	// the further off is unsettledUntil.
	lastLeader     uint64
	unsettledUntil time.Duration
	leaving        bool
	// preferFrom is when the preferred replica wins ties again.
	preferFrom time.Duration
	// stopAt is the soonest that a stopping replica may end, and zero in any other.
	stopAt time.Duration
	// stopIndex is how far it had applied when it was told to stop.
	stopIndex uint64
}

func (r *Replica) leading() bool { return r.status.RaftState == raft.StateLeader }

func (r *Replica) hearLeader(m *raftpb.Message) {
	if m.GetTerm() >= r.status.GetTerm() {
		r.election.leaderHeardAt = r.now
	}
}

// notice records Raft's status, and resets what depends on the leader if that has
// changed.
func (r *Replica) notice(status raft.BasicStatus) {
	was := r.status
	r.status = status
	newTerm := status.GetTerm() != was.GetTerm()
	if !newTerm && status.Lead == was.Lead {
		return
	}
	r.leader = leader{}
	if status.Lead != raft.None {
		r.election.leaderless, r.election.leaderHeardAt = 0, r.now
		r.proposer.resendAt = r.now
		r.noteLeader(status.Lead)
	} else if newTerm {
		r.postponeCampaign()
		r.election.leaderless++
	}
}

// postponeCampaign gives an election time to finish, and more after each that
// didn't.
func (r *Replica) postponeCampaign() {
	patience := max(r.Election/4<<min(r.election.leaderless, 4), r.ballotTime())
	r.election.campaignAt = r.now + patience + r.jitter(patience)
}

func (r *Replica) jitter(limit time.Duration) time.Duration {
	return time.Duration(r.random.Int64N(int64(limit)))
}

// loseLeader frees this replica to vote for another, and gives it its turn to
// campaign. Turns follow the lost leader's id, so that votes seldom split. On slow disks
// the turns are longer, since nobody hears of a candidate until it has synced.
func (r *Replica) loseLeader() {
	turn := time.Duration((r.ID + Size - r.status.Lead) % Size)
	r.election.campaignAt = r.now + max(turn*r.heartbeatInterval()/2, (turn-1)*r.ballotTime())
	_ = r.node.ForgetLeader()
	r.notice(r.node.BasicStatus())
}

func (r *Replica) watchLeader() {
	r.notice(r.node.BasicStatus())
	// A leader that is paused again before it can tick stops the cell's time, yet it may be
	// heard just often enough that no follower campaigns.
	if r.leading() && (r.deserted() || r.leader.pauses > 1) {
		r.node.StepDown()
		r.notice(r.node.BasicStatus())
		r.heartbeatAt = r.now // It frees the followers to vote.
	}
	if r.leading() {
		return
	}
	if r.status.Lead != raft.None && r.silent(&r.peers[r.status.Lead], r.election.leaderHeardAt) {
		r.loseLeader()
	}
	if r.status.Lead == raft.None && r.now >= r.election.campaignAt && r.trust.mayCampaign(r.log.last()) {
		// This is a pre-vote, which disturbs nobody, so it can be tried again soon.
		r.election.campaignAt = r.now + r.heartbeatInterval() + r.jitter(r.heartbeatInterval())
		_ = r.node.Campaign()
	}
}
