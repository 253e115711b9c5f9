package replica

import (
	"cmp"
	"slices"
	"time"
"larchfield.example/unidose/internal/core/pace"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// A commit and a call each need only three replicas. So a busy leader keeps the followers that it does not
// need in reserve, and sends them several entries at a time. They sync, apply and vote as ever, but
// far less often. A reserve is only ever late by reserveBeat, so that is the most that a wrong choice can cost.

var reserveBeat = pace.US("RB",5000)
var promptFollowers = pace.Knob("PF",2)

// clientsMemory is how long a follower stays out of the reserve after it has passed on a task or a report.
const clientsMemory = time.Second

// reserves is a leader's.
type reserves struct {
	by [Size + 1]struct {
		chosen            bool
		sendAt, usedUntil time.Duration
	}
	// lastIndex was the log's when they were last chosen.
	lastIndex uint64
}

// chooseReserves is called at each heartbeat.
func (r *Replica) chooseReserves() {
	s := &r.leader.reserves
	entries := r.log.last().index - s.lastIndex
	s.lastIndex += entries
	// Where peers are far, the followers learn of commits from each other, and none can be spared.
	wanted := time.Duration(entries)*reserveBeat > r.heartbeatInterval() && r.status.LeadTransferee == raft.None
	fit := make([]uint64, 0, Size)
	for id, peer := range r.heard() {
		wanted = wanted && !r.far(id)
		if heartbeat := peer.heartbeat; heartbeat.Ready && heartbeat.HearsYou && heartbeat.Shims >= r.linkedShims() {
			fit = append(fit, id)
		}
	}
	slices.SortStableFunc(fit, func(a, b uint64) int { return cmp.Compare(r.costIfPrompt(a), r.costIfPrompt(b)) })
	for id := range r.others() {
		s.by[id].chosen = wanted && slices.Index(fit, id) >= promptFollowers
	}
}

// costIfPrompt ranks the followers. One with clients is prompt anyway, and a reserve must be clearly quicker to be called up.
func (r *Replica) costIfPrompt(id uint64) time.Duration {
	reserve, peer := &r.leader.reserves.by[id], &r.peers[id]
	if r.now < reserve.usedUntil {
		return 0
	}
	ack := peer.trips.Range().Plus(decodeRange(peer.heartbeat.Syncs)).Best
	if reserve.chosen {
		return ack + nearMargin
	}
	return ack
}

// keptForLater reports whether all that is ready for a peer can wait for a reserve's beat.
func (r *Replica) keptForLater(id uint64) bool {
	reserve, peer := &r.leader.reserves.by[id], &r.peers[id]
	if !reserve.chosen || r.now < reserve.usedUntil || len(peer.raft) == 0 {
		return false
	}
	urgent := func(m *raftpb.Message) bool { return m.GetType() != raftpb.MsgApp }
	if r.now < reserve.sendAt && peer.out == nil && !slices.ContainsFunc(peer.raft, urgent) {
		r.flushIn(reserve.sendAt - r.now)
		return true
	}
	if r.dueNow(peer.raft) == len(peer.raft) {
		reserve.sendAt = r.now + reserveBeat
	}
	return false
}

// callUp leaves no follower in reserve until the next choice.
func (s *reserves) callUp() {
	for id := range s.by {
		s.by[id].chosen = false
	}
}
