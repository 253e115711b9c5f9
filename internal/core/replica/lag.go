package replica

import (
	"slices"
	"time"
)

// When most of a cell's disks are slow, there is nowhere better to send a client or the
// lead. All that the cell can do is to go on slowly, and not mistake its own lag for the
// failure of something else. This file has the timeouts that allow for that.

const (
	// Beyond maxSync a disk counts as stuck. If most are, the status says so, but a request
	// still waits for as long as its client means to.
	maxSync = 5 * time.Second
	// maxReplyGrace bounds the grace that outside systems get after a slow commit, beyond the time on the links.
	maxReplyGrace = time.Second
)

// lag decides which of a leader's ticks count toward the engine's timeouts.
//
// Say a commit takes 3 s. A call that is bound in the log then leaves 3 s later, and by that
// time 30 ticks lie between it and the place where its reply will go. Were they counted, the
// call would be in doubt before its system had even seen it. So after each tick that counts,
// the next must wait until the cell has applied that one, and so has sent the calls ahead of
// it. It then waits as long again for their replies. The ticks in between are lagging.
//
// While a commit takes less than half a TickInterval, every tick counts.
type lag struct {
	// awaited is the index of the last tick that counts, or zero once the cell has applied
	// it. It was proposed at since.
	awaited           uint64
	since, graceUntil time.Duration
}

func (l *lag) lagging(now time.Duration) bool { return l.awaited != 0 || now < l.graceUntil }

func (r *Replica) measureLag() {
	if l := &r.leader.lag; l.awaited != 0 && r.applier.index >= l.awaited && r.votersKeepUp() {
		l.awaited, l.graceUntil = 0, r.now+min(r.now-l.since, maxReplyGrace+r.farTime())
	}
}

// votersKeepUp reports whether three trusted replicas have applied about as much as this
// one, for a call leaves only once three have voted for it. A peer may have applied more
// since its last heartbeat, and gets the benefit of that.
func (r *Replica) votersKeepUp() bool {
	voters := 0
	if r.trust.trusted {
		voters++
	}
	for _, peer := range r.heard() {
		unseen := 1 + uint64((r.now-peer.heartbeatAt)/TickInterval)
		if peer.heartbeat.Trusted && peer.heartbeat.Ticks+unseen >= r.view.ticks {
			voters++
		}
	}
	return voters >= quorum
}

// fresh reports whether the replica has applied a tick as lately as the cell's disks allow.
// A tick may wait for the sync under way, and then for its own.
func (r *Replica) fresh() bool {
	until := r.applier.freshUntil
	return r.now < until || until > 0 && r.now < until+2*r.majoritySync()
}

// ballotTime is how long an election may wait for the disks and the links. The candidate must sync, and
// then its voters, and each may first wait for the sync before.
//
// Disks that were stuck may be quick again by now, so they are waited for only as elections fail.
func (r *Replica) ballotTime() time.Duration {
	return 4*min(r.majoritySync(), maxSync<<min(r.election.leaderless, 3)) + r.farTime()
}

// disksAreStuck reports whether the cell has applied no tick for longer than a sync may take.
func (r *Replica) disksAreStuck() bool { return r.now >= r.applier.freshUntil+2*maxSync }

// hung reports whether this replica's disk is stuck, or has let the log fill up, while three trusted
// peers could commit far sooner without it.
func (r *Replica) hung() bool {
	own, quicker := r.SyncTime(), 0
	for _, peer := range r.heard() {
		if peer.heartbeat.Trusted && 4*time.Duration(peer.heartbeat.SyncMs)*time.Millisecond+r.Election < own {
			quicker++
		}
	}
	return quicker >= quorum && (own > maxSync || r.logIsFull())
}

// majoritySync is how long a sync takes on the third quickest disk, which is the one that a
// commit waits for. It is zero unless three replicas are in touch, both ways. Suspects count only while
// fewer than three are trusted, as they do in Raft.
func (r *Replica) majoritySync() time.Duration {
	var all, trusted []time.Duration
	add := func(sync time.Duration, isTrusted bool) {
		if all = append(all, sync); isTrusted {
			trusted = append(trusted, sync)
		}
	}
	add(r.SyncTime(), r.trust.trusted)
	for _, peer := range r.heard() {
		if peer.heartbeat.HearsYou {
			add(time.Duration(peer.heartbeat.SyncMs)*time.Millisecond, peer.heartbeat.Trusted)
		}
	}
	for _, syncs := range [][]time.Duration{trusted, all} {
		if slices.Sort(syncs); len(syncs) >= quorum {
			return syncs[quorum-1]
		}
	}
	return 0
}
