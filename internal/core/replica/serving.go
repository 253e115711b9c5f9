package replica

const (
	// A replica sends clients elsewhere once it has applied no tick for
	// stallElections, or is maxTicksBehind a peer.
	stallElections = 3
	maxTicksBehind = 10
	// The votes of one that is maxVoterLagTicks behind a majority come too late to wait for.
	maxVoterLagTicks = 30
)

func (r *Replica) serving() bool {
	return r.trust.trusted && r.fresh() && !r.behind() && !r.crawling()
}

// behind reports whether its peers have a better state than its own: a much later one, or a commoner.
func (r *Replica) behind() bool {
	for _, peer := range r.heard() {
		if peer.heartbeat.Ticks > r.view.ticks+maxTicksBehind {
			return true
		}
	}
	return r.outvoted()
}

// leftBehind reports whether the cell has gone on without this replica, though it may be applying old ticks.
func (r *Replica) leftBehind() bool {
	ahead := 0
	for _, peer := range r.heard() {
		if peer.heartbeat.Trusted && peer.heartbeat.Ticks > r.view.ticks+maxVoterLagTicks {
			ahead++
		}
	}
	return ahead >= quorum
}

// serveClients answers every waiting request if the replica has stopped serving, so that
// its client can try another.
func (r *Replica) serveClients() {
	if !r.fresh() {
		r.applier.staleAt = r.now
	}
	if !r.serving() {
		r.cancelAll()
	}
}
