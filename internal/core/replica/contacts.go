package replica

// Contacts is whom a replica has heard from lately.
type Contacts struct {
	// Peers has the role that each claims, by id, or "" for one that is silent.
	Peers [Size + 1]string
	Shims []string
}

// Contacts returns the replica's own view of the others.
func (r *Replica) Contacts() (contacts Contacts) {
	for id, peer := range r.heard() {
		switch heartbeat := peer.heartbeat; {
		case !heartbeat.Trusted || heartbeat.Ticks+maxTicksBehind < r.view.ticks:
			contacts.Peers[id] = Recovering
		case heartbeat.Leading:
			contacts.Peers[id] = Leader
		default:
			contacts.Peers[id] = Follower
		}
	}
	for _, link := range r.shims {
		if r.now-link.heardAt <= r.Silence {
			contacts.Shims = append(contacts.Shims, link.name)
		}
	}
	return contacts
}
