package replica

// Raft keeps any leader that two peers answer. When only some links are down,
// that is not enough. One of the two may be a suspect, so that nothing commits. Or
// the replicas that the leader feeds may not be the three that a shim can hear.
// So a leader gives way to a peer that has a greater reach: see handover.go.

// linked reports whether this replica hears the shim, and is heard by it.
func (r *Replica) linked(link *shimLink) bool {
	return link.hearsUs && r.now-link.heardAt <= r.shimTimeout()
}

func (r *Replica) linkedShims() (shims uint32) {
	for _, link := range r.shims {
		if r.linked(link) {
			shims++
		}
	}
	return shims
}

// reach counts the trusted replicas that this one could keep up to date, and the
// shims that each of those could vote at. If three reach each other and every
// shim, then they outreach any leader that leaves a shim without its quorum.
//
// Suspects break ties, since only a leader can catch one up.
func (r *Replica) reach() uint32 {
	reach := worth(r.trust.trusted, r.linkedShims())
	for _, peer := range r.heard() {
		if peer.heartbeat.HearsYou {
			reach += worth(peer.heartbeat.Trusted, peer.heartbeat.Shims)
		}
	}
	return reach
}

// worth is what one replica adds to a reach. All the suspects together add less than one shim.
func worth(trusted bool, shims uint32) uint32 {
	if !trusted {
		return 1
	}
	return (Size + 1) * (1 + shims)
}
