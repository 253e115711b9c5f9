package replica

import (
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/wire"
)

// When most processors or links are slow, there is nowhere better to send the lead. A fixed
// timeout would then take every peer for gone, for as long as the slowness lasted. So the
// timeouts allow for what it takes to hear from a majority. lag.go does the same for disks.

const (
	// A peer that is silent for longer than maxLapse was away, and not slow.
	maxLapse = 5 * time.Second
	// Lapses count while the last few have come within lapseMemory times their length.
	lapseMemory = 8
)

// lapses are a peer's latest silences of over half of Config.Election, newest first. One or two
// are outages, and say nothing of the next heartbeat.
type lapses [3]struct{ endedAt, length time.Duration }

// noteLapse is told of a peer's heartbeat.
func (r *Replica) noteLapse(p *peer) {
	if gap := r.now - p.heartbeatAt; p.heartbeat != nil && gap > r.Election/2 && gap <= maxLapse {
		copy(p.lapses[1:], p.lapses[:])
		p.lapses[0].endedAt, p.lapses[0].length = r.now, gap
	}
}

// recurring is how long the peer keeps falling silent for, or zero.
func (l *lapses) recurring(now time.Duration) time.Duration {
	if length := min(l[0].length, l[1].length, l[2].length); now-l[2].endedAt <= lapseMemory*length {
		return length
	}
	return 0
}

// majority is how slow it is to hear from one, for the best placed replica that is in touch.
type majority struct{ lapse, trip time.Duration }

// measureMajority returns this replica's own finding, for its peers. A replica that is slow itself
// finds every peer slow, so it goes by the best finding that it hears, and makes way for that peer.
func (r *Replica) measureMajority() *wire.Majority {
	if own := r.measurePeers(false); own != nil {
		return own
	}
	// Peers that stall in step with this replica speak before they have heard it, and so pass for deaf.
	return r.measurePeers(true)
}

func (r *Replica) measurePeers(stallingToo bool) *wire.Majority {
	lapses, trips := make([]time.Duration, 0, Size), make([]time.Duration, 0, Size)
	best := majority{maxLapse, maxLapse}
	for _, peer := range r.others() {
		lapse := peer.lapses.recurring(r.now)
		// A peer that is deaf makes no majority, however quick it was when it last answered.
		counts := peer.heartbeat != nil && (peer.heartbeat.HearsYou || stallingToo && lapse > 0)
		if !counts || r.now-peer.heartbeatAt > max(r.Election, 2*lapse) {
			continue
		}
		lapses, trips = append(lapses, lapse), append(trips, peer.trips.Range().Best)
		if found := peer.heartbeat.Majority; found != nil {
			best = best.min(found)
		}
	}
	if len(lapses) < quorum-1 {
		r.majority = majority{}
		return nil
	}
	slices.Sort(lapses)
	slices.Sort(trips)
	own := &wire.Majority{LapseUs: microseconds(lapses[quorum-2]), TripUs: microseconds(trips[quorum-2])}
	r.majority = best.min(own)
	return own
}

func (m majority) min(other *wire.Majority) majority {
	return majority{min(m.lapse, time.Duration(other.LapseUs)*time.Microsecond), min(m.trip, time.Duration(other.TripUs)*time.Microsecond)}
}

// timeout is the longest that a peer may be silent. It is Config.Election unless most are slow.
func (r *Replica) timeout() time.Duration { return max(r.Election, r.stallAllowance()) }

// shimTimeout is the same for a shim, which a replica that stalls hears as seldom as it does its peers.
func (r *Replica) shimTimeout() time.Duration { return max(r.Silence, r.stallAllowance()) }

func (r *Replica) stallAllowance() time.Duration { return 2 * r.majority.lapse }

// farTime is how long two round trips to a majority take, beyond what the timeouts allow for anyway.
func (r *Replica) farTime() time.Duration {
	return max(0, 2*(r.majority.trip+r.majority.lapse)-r.Election/4)
}

// tickRaft has a leader send Raft's heartbeats. Raft's own clock runs slower by what round trips
// take, since it gives a majority one election timeout to answer, and a successor one to take over.
func (r *Replica) tickRaft() {
	l, period := &r.leader, r.Election+r.farTime()
	if l.beaten += r.Election; l.beaten < period {
		r.node.Beat()
		return
	}
	l.beaten %= period
	r.node.Tick()
}
