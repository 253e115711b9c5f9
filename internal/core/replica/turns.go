package replica

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// Once a leader is lost, the others take turns to campaign, so that votes seldom split. On slow disks
// and between distant zones the turns are longer, since it takes longer to hear of a candidate.
type turns struct {
	// after is the lost leader, whose id the turns follow. It is zero once this replica has had its turn.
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
	due := t.from
	for id := t.after%Size + 1; id != r.ID; id = id%Size + 1 {
		if peer := &r.peers[id]; peer.heartbeat != nil && !r.silent(peer, peer.heardAt) && !t.trailing[id] {
			due += t.length
		}
	}
	return due
}

func (r *Replica) noteCandidate(m *raftpb.Message) {
	r.election.turns.trailing[m.GetFrom()] = entryID{m.GetLogTerm(), m.GetIndex()}.before(r.log.last())
}
