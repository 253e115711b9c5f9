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
