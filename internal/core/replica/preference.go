package replica

import (
	"time"

	"go.etcd.io/raft/v3"

	"larchfield.example/unidose/internal/core/latency"
)

// Cells that share machines each prefer a leader on another one. A cost can't show that it is worth
// while until a machine is full, so the preferred replica is let off some of its own.

const (
	// preferenceMargin covers a step's way between zones that are close, and not between distant ones.
	preferenceMargin = 5 * time.Millisecond
	// preferenceRest is how long a replica is not preferred, after it soon lost the lead and stayed
	// up. It may be slow only while it leads, and nothing shows that until it leads again.
	preferenceRest = 5 * time.Minute
)

// A rest is that of the last replica to have earned one.
type rest struct {
	id    uint64
	until time.Duration
}

// preferredBeside returns the replica that should lead if that one can't, or zero if it is all the same.
func (r *Replica) preferredBeside(unable uint64) uint64 {
	var absent peerSet
	absent[unable] = true
	return r.preferredWithout(absent)
}

func (r *Replica) preferredWithout(absent peerSet) uint64 {
	if r.Preferred == nil {
		return 0
	}
	for id, peer := range r.others() {
		absent[id] = absent[id] || !r.hears(peer) || !peer.heartbeat.Ready
	}
	if r.now < r.election.rest.until {
		absent[r.election.rest.id] = true
	}
	if id := r.Preferred(absent); !absent[id] {
		return id
	}
	return 0
}

func (r *Replica) isPreferred(id uint64) bool { return id == r.preferredBeside(0) }

// watchPreference looks at each heartbeat, since a leader that is slow is no longer preferred by the time that it goes.
func (r *Replica) watchPreference() {
	if e := &r.election; r.status.Lead != raft.None && r.isPreferred(r.status.Lead) {
		e.wasPreferred = true
	}
}

// noteLossOfLead comes before the new leader is noted.
func (r *Replica) noteLossOfLead(successor uint64) {
	e := &r.election
	former := &r.peers[e.lastLeader]
	stayedUp := r.hears(former) && !former.heartbeat.Leaving
	if stayedUp && e.wasPreferred && r.now-e.ledSince < changeMemory {
		e.rest = rest{e.lastLeader, r.now + preferenceRest}
	}
	e.endRest(successor)
	e.ledSince, e.wasPreferred = r.now, false
}

func (e *election) endRest(id uint64) {
	if e.rest.id == id {
		e.rest = rest{}
	}
}

// letOff returns a preferred replica's cost, as it is compared with others'.
func letOff(cost latency.Range) latency.Range {
	return cost.Minus(latency.Range{Best: preferenceMargin, Worst: preferenceMargin})
}
