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
	turns         turns
	// leaderless counts the terms that have begun since there was a leader.
	leaderless int
	// In the term yieldsIn, it counts no pre-vote before yieldsUntil.
	yieldsIn    uint64
	yieldsUntil time.Duration
	// lastLeader is the latest that it knew of. The more often the lead has changed of late,
	// the further off is unsettledUntil.
	lastLeader     uint64
	unsettledUntil time.Duration
	leaving        bool
	// The last leader has ledSince then, and wasPreferred at some time since.
	ledSince     time.Duration
	wasPreferred bool
	rest         rest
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
func (r *Replica) postponeCampaign() { r.campaignIn(r.electionPatience()) }

func (r *Replica) electionPatience() time.Duration {
	return max(r.Election/4<<min(r.election.leaderless, 4), r.campaignTime())
}

// hastenCampaign cuts short a wait of minutes that was meant for stuck disks, once those are quick again.
func (r *Replica) hastenCampaign() {
	r.election.campaignAt = min(r.election.campaignAt, r.now+2*max(r.electionPatience(), maxSync))
}

func (r *Replica) campaignIn(least time.Duration) {
	r.election.campaignAt, r.election.turns = r.now+least+r.jitter(least), turns{}
}

// campaignTime allows for a pre-vote, and for the request of a vote to arrive. The replicas that are
// left may be twice as far apart as the nearest majority.
func (r *Replica) campaignTime() time.Duration { return max(r.ballotTime(), 3*r.majority.trip) }

func (r *Replica) jitter(limit time.Duration) time.Duration {
	return time.Duration(r.random.Int64N(int64(limit)))
}

// loseLeader frees this replica to vote for another, and has it wait for its turn to campaign.
func (r *Replica) loseLeader() {
	r.election.turns = turns{after: r.status.Lead, from: r.now + r.heartbeatInterval()/8, length: max(r.heartbeatInterval()/2, r.campaignTime())}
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
	if r.status.Lead != raft.None {
		return
	}
	r.hastenCampaign()
	if r.now >= r.campaignDue() && r.trust.mayCampaign(r.log.last()) {
		// This is a pre-vote, which disturbs nobody, so it can be tried again soon.
		r.campaignIn(r.heartbeatInterval())
		_ = r.node.Campaign()
	}
}
