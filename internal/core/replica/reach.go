package replica

import (
	"time"

	"go.etcd.io/raft/v3"
)

// Raft keeps any leader that two peers answer. When only some links are down,
// that is not enough. One of the two may be a suspect, so that nothing commits. Or
// the replicas that the leader feeds may not be the three that a shim can hear.
// So a leader gives way to a peer that is better placed.

// linkedShims counts the shims that this replica hears and is heard by.
func (r *Replica) linkedShims() (shims uint32) {
	for _, link := range r.shims {
		if link.hearsUs && r.now-link.heardAt <= r.Silence {
			shims++
		}
	}
	return shims
}

// reach counts the trusted replicas that this one could keep up to date, and the
// shims that each of those could vote at. If three reach each other and every
// shim, then they outreach any leader that leaves a shim without its quorum.
func (r *Replica) reach() (reach uint32) {
	if r.trust.trusted {
		reach = 1 + r.linkedShims()
	}
	for _, peer := range r.heard() {
		if peer.heartbeat.Trusted && peer.heartbeat.HearsYou {
			reach += 1 + peer.heartbeat.Shims
		}
	}
	return reach
}

// giveWay passes the lead to a peer with a greater reach and a current log. Replicas
// notice a death at different moments, so their reaches differ for a while after one. It
// waits longer than that can last.
func (r *Replica) giveWay() {
	reach, better := r.reach(), []uint64(nil)
	for id, peer := range r.heard() {
		if heartbeat := peer.heartbeat; heartbeat.Trusted && heartbeat.HearsYou && !heartbeat.Leaving && heartbeat.Reach > reach {
			better = append(better, id)
		}
	}
	if r.leader.outreached++; len(better) == 0 {
		r.leader.outreached = 0
	}
	if time.Duration(r.leader.outreached)*r.heartbeatInterval() <= r.Silence+r.Election || r.status.LeadTransferee != raft.None {
		return
	}
	matches := r.node.Matches()
	for _, id := range better {
		if matches[id] >= r.status.GetCommit() {
			r.node.TransferLeader(id)
			return
		}
	}
}
