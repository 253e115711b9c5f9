package replica

import (
	"cmp"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// Once a leader is lost, the others take turns to campaign, so that votes seldom split. On slow disks
// and between distant zones the turns are longer, since it takes longer to hear of a candidate.
// The preferred replica goes first, or all the cells that a zone's loss left leaderless would choose the same machine.
type turns struct {
	// after is the lost leader, whose id the turns follow if none is preferred. It is zero once this replica has had its turn.
	after        uint64
	from, length time.Duration
	// trailing has the peers that have stood with less of the log than this replica has.
	trailing peerSet
}

// campaignDue waits for no peer that can't win, such as the one that was lost with the leader's zone.
func (r *Replica) campaignDue() time.Duration {
	t := &r.election.turns
	if t.after == raft.None {
		return r.election.campaignAt
	}
	var lost peerSet
	for id, peer := range r.others() {
		lost[id] = id == t.after || peer.heartbeat == nil || r.silent(peer, peer.heardAt)
	}
	absent := lost
	absent[r.ID] = r.avoidance.why != "" || r.behind() // Its peers pass it over too.
	due := t.from
	for id := cmp.Or(r.preferredWithout(absent), t.after%Size+1); id != r.ID; id = id%Size + 1 {
		if !lost[id] && !t.trailing[id] {
			due += t.length
		}
	}
	return due
}

// noteCandidate gives way to one with a lower id, once an election has failed. On slow links two may stand before
// either hears the other, time after time. It does so once in a term, since that one may be unable to win.
func (r *Replica) noteCandidate(m *raftpb.Message) {
	e, trails := &r.election, entryID{m.GetLogTerm(), m.GetIndex()}.before(r.log.last())
	e.turns.trailing[m.GetFrom()] = trails
	mayWin := m.GetTerm() > r.status.GetTerm() && !trails && r.peers[m.GetFrom()].heartbeat.GetHearsYou()
	if mayWin && m.GetFrom() < r.ID && e.leaderless > 0 && e.yieldsIn != r.status.GetTerm() {
		e.yieldsIn, e.yieldsUntil = r.status.GetTerm(), r.now+r.campaignTime()
	}
}

func (r *Replica) yieldsElection() bool {
	return r.election.yieldsIn == r.status.GetTerm() && r.now < r.election.yieldsUntil
}
