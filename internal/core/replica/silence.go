package replica

import "time"

// A leader that falls silent is given up as soon as its silence is unlike it. On a steady
// network that takes under a third of Config.Election. Where heartbeats are often late it
// takes longer, but never more than Config.Election, unless most replicas are slow: see lapse.go.
// To give up too soon costs an election, and nothing else: no answer rests on a timeout.

// gapMemory is how long a late heartbeat lengthens the timeout, at the least.
const gapMemory = 10 * time.Second

// noteGap is told of a peer's heartbeat. A gap that is longer than any timeout was an
// outage, and says nothing of the next heartbeat.
func (r *Replica) noteGap(p *peer) {
	if r.hears(p) {
		p.gaps.Add(r.now-p.heartbeatAt, r.now, gapMemory)
	}
}

// silent reports whether a peer that was last heard then has been silent for too long.
//
// It waits longer where slow disks make an election dear. After a stall of this process it
// begins again, since the peer may have been stalled with it, or its messages may be unread.
func (r *Replica) silent(p *peer, heardAt time.Duration) bool {
	timeout := max(r.Election*3/10, 2*p.gaps.Longest()+r.heartbeatInterval())
	quiet := r.now - max(heardAt, r.stalls.wokeAt)
	return r.now-heardAt > r.timeout() || quiet > timeout && quiet > r.ballotTime() && !p.heartbeat.GetFlooded()
}

// deserted reports whether too few peers are heard to make a majority. A leader that has gone
// deaf must find that out for itself, because its followers still hear it.
func (r *Replica) deserted() bool {
	heard := 1
	for _, peer := range r.others() {
		if !r.silent(peer, peer.heardAt) {
			heard++
		}
	}
	return heard < quorum
}
