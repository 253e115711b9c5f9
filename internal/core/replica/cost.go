package replica

import (
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/latency"
	"larchfield.example/unidose/internal/core/wire"
)

// Each replica keeps working out its cost: how long one step of a task would take if it led.
// It tells its peers with every heartbeat. A slow disk, processor or network, and an engine that
// trails, all raise it, so one comparison steers both the lead (handover.go) and the clients
// (avoidance.go) away from them. Slowness that all share raises every cost, and moves nothing.

const (
	// A cost is far worse than another if its worst is over twice as long, and farMargin more.
	farMargin = 10 * time.Millisecond
	// It is worse if its best is over a quarter longer, and nearMargin more.
	nearMargin = 500 * time.Microsecond
	// stallMemory is about as long as a stall can show in a peer's cost.
	stallMemory = 3 * time.Second
	// noQuorum is the cost of a replica that could commit nothing.
	noQuorum = time.Minute
)

func farWorse(a, b latency.Range) bool { return a.Worst > 2*b.Worst+farMargin }

func worse(a, b latency.Range) bool { return a.Best > b.Best+b.Best/4+nearMargin }

// measureCost adds a commit, which takes this replica's sync and those of its two quickest
// peers, to the way to the shims and back.
func (r *Replica) measureCost() {
	r.syncs.Add(r.SyncTime())
	r.stalls.byHeartbeat.Add(r.measureTrail())
	least, best, worst := []time.Duration{noQuorum, noQuorum}, []time.Duration{noQuorum, noQuorum}, []time.Duration{noQuorum, noQuorum}
	for _, peer := range r.heard() {
		if peer.heartbeat.Trusted && peer.heartbeat.HearsYou {
			ack := peer.trips.Range().Plus(decodeRange(peer.heartbeat.Syncs))
			least = append(least, ack.Best-peer.trips.Range().Best+peer.trips.Least())
			best, worst = append(best, ack.Best), append(worst, ack.Worst)
		}
	}
	slices.Sort(least)
	slices.Sort(best)
	slices.Sort(worst)
	commit := r.syncRange().Max(latency.Range{Best: best[quorum-2], Worst: worst[quorum-2]})
	shimTrip, leastShimTrip := r.shimTrip()
	r.cost = commit.Plus(shimTrip).Max(latency.Range{Worst: r.stalls.byHeartbeat.Range().Worst})
	r.leastCost = max(r.syncs.Least(), least[quorum-2]) + leastShimTrip
}

// A trail is how far three peers had applied at some moment. It is renewed once this replica has got that far.
type trail struct {
	index uint64
	since time.Duration
}

// measureTrail returns how long the engine has been behind three others. It is zero up to targetDelay,
// since a busy cell may queue that much at the leader's engine on purpose.
func (r *Replica) measureTrail() time.Duration {
	var applied [Size + 1]uint64
	for id, peer := range r.heard() {
		applied[id] = peer.decided.GetIndex()
	}
	slices.Sort(applied[:])
	if byThree := applied[len(applied)-quorum]; r.applier.index >= min(r.trail.index, byThree) {
		r.trail = trail{byThree, r.now}
	}
	if behind := r.now - r.trail.since; behind > targetDelay {
		return behind
	}
	return 0
}

// syncRange doesn't wait for a sync that is very long to recur.
func (r *Replica) syncRange() latency.Range {
	return r.syncs.Range().Max(latency.Range{Worst: r.SyncTime() - r.Election/4})
}

// stalls are the times for which this process did not run, if it missed a heartbeat by them.
type stalls struct {
	// wokeAt is the end of the last.
	wokeAt time.Duration
	peak   latency.Peak
	// byHeartbeat has a stall once for each heartbeat that it missed, and the engine's trail for each
	// that was sent. Round trips won't do for a replica that hardly runs, since it measures so few.
	byHeartbeat latency.Window
}

// noteStall is told the time, just before r.now is set.
func (r *Replica) noteStall(now time.Duration) {
	var stall time.Duration
	if now-r.now > 2*r.heartbeatInterval() {
		stall, r.stalls.wokeAt = now-r.now, now
	}
	r.stalls.peak.Add(stall, now, stallMemory)
	// One that is too short to matter alone still counts if it recurs.
	for range min(now-r.now, r.Election) / r.heartbeatInterval() {
		r.stalls.byHeartbeat.Add(now - r.now)
	}
}

// statedCost is what peers are told, and is no less than a stall that this replica has just had.
// When a host stalls all its replicas at once, only some have a stamp on its way, and the
// others would look quick by luck.
func (r *Replica) statedCost() latency.Range {
	return r.cost.Max(latency.Range{Worst: r.stalls.peak.Longest()})
}

// shimTrip is the mean round trip to the shims that are at work, and the mean of the quickest. Standbys don't count.
func (r *Replica) shimTrip() (trip latency.Range, least time.Duration) {
	var sum latency.Range
	var shims time.Duration
	for _, link := range r.shims {
		if r.linked(link) && link.atWork {
			sum, least, shims = sum.Plus(link.trips.Range()), least+link.trips.Least(), shims+1
		}
	}
	return latency.Range{Best: sum.Best / max(1, shims), Worst: sum.Worst / max(1, shims)}, least / max(1, shims)
}

// rivals returns the costs of the peers that could take over this replica's work, by id.
// One that reaches less is no rival: it may look quick only for want of its slow links.
func (r *Replica) rivals() (costs [Size + 1]*latency.Range) {
	reach := r.reach()
	for id, peer := range r.heard() {
		if heartbeat := peer.heartbeat; heartbeat.Ready && heartbeat.Reach >= reach {
			costs[id] = new(decodeRange(heartbeat.Cost).Plus(r.leader.tenure.burden).Plus(r.floodBurden()))
		}
	}
	return costs
}

func encodeRange(r latency.Range) *wire.Range {
	return &wire.Range{BestUs: microseconds(r.Best), WorstUs: microseconds(r.Worst)}
}

func microseconds(d time.Duration) uint32 { return uint32(min(d, time.Hour).Microseconds()) }

func decodeRange(r *wire.Range) latency.Range {
	return latency.Range{Best: time.Duration(r.GetBestUs()) * time.Microsecond, Worst: time.Duration(r.GetWorstUs()) * time.Microsecond}
}

// Cost is how long a commit and a round trip to the shims would take if this replica led.
func (r *Replica) Cost() latency.Range { return r.cost }
