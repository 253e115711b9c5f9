package replica

import (
	"time"

	"go.etcd.io/raft/v3"

	"larchfield.example/unidose/internal/core/latency"
)

const (
	// A peer must stay better placed for this long, before it gets the lead from a leader whose
	// cost is far worse, or only worse.
	farPatience  = 250 * time.Millisecond
	nearPatience = 2 * time.Second
	// trialPeriod is how long the costs take to show what a change of leader has done.
	trialPeriod = 3 * time.Second
	// One change of leader is forgotten every changeMemory. Each that is remembered, beyond
	// freeChanges, doubles the patience, up to maxDoublings times.
	changeMemory = 30 * time.Second
	freeChanges  = 2
	maxDoublings = 5
)

// A tenure is what a leader knows of how well it is placed.
//
// Leading is work, which can itself make a replica look slow. In a cell at its capacity, each
// leader would find that it is slower than its followers, and the lead would go round for ever.
// So a new leader has a trial. If its cost rises while its predecessor's falls, then that much is
// the burden of leading, and any rival would bear it too.
type tenure struct {
	// trialUntil is zero once the trial is over, or if no predecessor is there to compare with.
	trialUntil                time.Duration
	predecessor               uint64
	costBefore, predecessorAs latency.Range
	burden                    latency.Range
	// These time how long each peer has been better placed, in each of three ways.
	reachesMore, farQuicker, quicker [Size + 1]streak
	// committed is the commit index at the last heartbeat. A peer trails while it lacks any of that.
	committed uint64
	trails    [Size + 1]streak
	// successor has been offered the lead, and slow disks may account for its delay until offerUntil.
	successor  uint64
	offerUntil time.Duration
}

// mayBeBurdened reports whether a cost that is far worse than a peer's may yet prove to be the
// burden of leading. It can't, if the predecessor bore that burden and was not far worse for it.
func (t *tenure) mayBeBurdened() bool {
	return t.trialUntil != 0 && farWorse(t.predecessorAs, t.costBefore)
}

// provedBurdened reports whether the predecessor only looked far worse, since this leader has done no better.
func (t *tenure) provedBurdened(cost latency.Range) bool {
	return farWorse(t.predecessorAs, t.costBefore) && !farWorse(t.predecessorAs, cost)
}

// A streak is when a condition became true, or zero while it is false.
type streak time.Duration

// lasts notes the condition, and reports whether it has been true for that long.
func (s *streak) lasts(condition bool, now, length time.Duration) bool {
	if !condition {
		*s = 0
	} else if *s == 0 {
		*s = streak(now)
	}
	return condition && now-time.Duration(*s) >= length
}

func (s streak) running() bool { return s != 0 }

// noteLeader is told of each new leader.
func (r *Replica) noteLeader(id uint64) {
	e := &r.election
	former := &r.peers[e.lastLeader]
	if id == r.ID && r.hears(former) {
		r.leader.tenure = tenure{
			trialUntil: r.now + trialPeriod, predecessor: e.lastLeader, costBefore: r.cost, predecessorAs: decodeRange(former.heartbeat.Cost),
		}
	}
	r.noteLossOfLead(id)
	e.lastLeader = id
	e.unsettledUntil = min(max(e.unsettledUntil, r.now)+changeMemory, r.now+(freeChanges+maxDoublings+1)*changeMemory)
}

func (r *Replica) weighBurden() {
	t := &r.leader.tenure
	rise := r.cost.Minus(t.costBefore)
	if t.trialUntil == 0 {
		// It goes when the load does. Twice the rise leaves room for a cost that wavers.
		t.burden = t.burden.Min(rise.Plus(rise))
		return
	}
	if former := &r.peers[t.predecessor]; r.hears(former) {
		// The predecessor left before its cost had shown all of the burden, so its fall is doubled.
		fall := t.predecessorAs.Minus(decodeRange(former.heartbeat.Cost))
		limit := 2 * max(fall.Best, fall.Worst)
		t.burden = t.burden.Max(rise.Min(latency.Range{Best: limit, Worst: limit}))
	}
	if r.now < t.trialUntil {
		return
	}
	if t.trialUntil = 0; t.provedBurdened(r.cost) {
		r.election.endRest(t.predecessor)
	}
}

// patience lengthens a wait if the lead has often moved of late, or if slow disks make a move dear.
func (r *Replica) patience(least time.Duration) time.Duration {
	changes := int((r.election.unsettledUntil - r.now) / changeMemory)
	return (least + r.ballotTime()) << min(max(0, changes-freeChanges), maxDoublings)
}

// betterPlaced says which peers deserve the lead. Once any has been quicker for long enough, the
// fault is the leader's. Then all that are now so much quicker deserve it, whichever showed it first.
func (r *Replica) betterPlaced() (better [Size + 1]bool) {
	r.weighBurden()
	t, reach, rivals := &r.leader.tenure, r.reach(), r.rivals()
	var farSlower, slower bool
	for id, peer := range r.others() {
		linked := r.hears(peer) && peer.heartbeat.HearsYou
		rival := linked && rivals[id] != nil
		// Replicas notice a death at different moments, so their reaches differ for a while
		// after one. This waits longer than that can last.
		better[id] = t.reachesMore[id].lasts(linked && peer.heartbeat.Reach > reach, r.now, r.Silence+r.Election)
		if t.farQuicker[id].lasts(rival && !t.mayBeBurdened() && farWorse(r.cost, *rivals[id]), r.now, r.patience(farPatience)) {
			farSlower = true
		}
		if t.quicker[id].lasts(rival && t.trialUntil == 0 && r.yieldsTo(id, *rivals[id]), r.now, r.patience(nearPatience)) {
			slower = true
		}
	}
	for id := range r.others() {
		if farSlower && t.farQuicker[id].running() || slower && t.quicker[id].running() {
			better[id] = true
		}
	}
	return better
}

// laggards says which peers have trailed the log for too long to be waited for.
func (r *Replica) laggards(matches [Size + 1]uint64) (lags [Size + 1]bool) {
	t := &r.leader.tenure
	for id := range r.others() {
		lags[id] = t.trails[id].lasts(matches[id] < t.committed, r.now, farPatience)
	}
	t.committed = r.status.GetCommit()
	return lags
}

// outrun reports whether three peers applied long ago what this leader's engine has yet to. Its
// loop may be as quick as theirs, but no tick counts and no report is acknowledged ahead of its engine.
func (r *Replica) outrun() bool { return r.now-r.trail.since > 2*r.timeout()+r.ballotTime() }

// yieldsTo compares this leader's cost with a rival's. Where delays vary, chance can raise its best
// for seconds on end, so it counts as worse only if it is so even at its quickest.
func (r *Replica) yieldsTo(id uint64, cost latency.Range) bool {
	quickest := latency.Range{Best: r.leastCost}
	switch {
	case farWorse(cost, r.cost):
		return false
	case r.isPreferred(id):
		return !worse(letOff(cost), r.cost)
	case r.isPreferred(r.ID):
		return worse(letOff(quickest), cost)
	}
	return worse(quickest, cost)
}

// price ranks a successor. One that is preferred is let off what worse would overlook, or the
// lead would move a second time to reach it.
func (r *Replica) price(id uint64, cost latency.Range) time.Duration {
	if id == r.preferredBeside(r.ID) {
		cost = letOff(cost)
		return (cost.Best + cost.Worst - 2*nearMargin) * 4 / 5
	}
	return cost.Best + cost.Worst
}

// handOver passes the lead to a peer that is better placed, or to any if this leader can't go on.
// Nothing is proposed until the successor has the whole log, so a leader that must go takes the
// peer that has most of it. One that can go on takes the cheapest, and waits while that one trails:
// whose acknowledgment came first says nothing of who is best placed.
func (r *Replica) handOver() {
	t, matches := &r.leader.tenure, r.node.Matches()
	mustGo, better, lags := r.election.leaving || r.behind() || r.hung() || r.outrun(), r.betterPlaced(), r.laggards(matches)
	if r.now < t.offerUntil && r.hears(&r.peers[t.successor]) {
		// Raft gives up after an election timeout. Each entry that then slipped in would
		// leave a successor with a slow disk behind again.
		r.node.TransferLeader(t.successor)
		return
	}
	if r.status.LeadTransferee != raft.None {
		return
	}
	successor, longest, cheapest := raft.None, uint64(0), time.Duration(0)
	for id, peer := range r.heard() {
		if !peer.heartbeat.Trusted || peer.heartbeat.Leaving || peer.heartbeat.Outvoted || matches[id] == 0 {
			continue
		}
		var length uint64
		if mustGo {
			length = min(matches[id], r.status.GetCommit())
		} else if !better[id] || lags[id] {
			continue
		}
		price := r.price(id, decodeRange(peer.heartbeat.Cost))
		if successor == raft.None || length > longest || length == longest && price < cheapest {
			successor, longest, cheapest = id, length, price
		}
	}
	if successor != raft.None && (mustGo || !t.trails[successor].running()) {
		t.successor, t.offerUntil = successor, r.now+r.ballotTime()
		r.node.TransferLeader(successor)
	}
}
