package replica

import (
	"larchfield.example/unidose/internal/core/wire"
)

// A span is a run of entries that name the same build. A leader closes one, with an
// entry at which every replica takes a checkpoint, for two reasons:
//
//   - Three replicas run another build, which should now take over.
//   - The cell is being stopped. It may start again on a build with other rules, which
//     then begins at the checkpoint and has nothing to replay.
type span struct {
	build  uint64
	closed bool
	// last is the index of its newest entry.
	last uint64
}

// newestSpan returns the span at the end of the log, committed or not.
func (r *Replica) newestSpan() span {
	for index := r.log.last().index; index > r.applier.index; index-- {
		if data := r.log.entry(index).Data; len(data) > 0 {
			header := wire.HeaderOf(data)
			return span{header.Build, header.ClosesSpan, index}
		}
	}
	return r.applier.span
}

// nextEntry returns the leader's next entry, as yet with no tick or proposals, or nil if
// there must be none yet.
func (r *Replica) nextEntry() *wire.Entry {
	if r.leader.span == nil {
		r.leader.span = new(r.newestSpan())
	}
	current := r.leader.span
	next := r.preferredBuild(current.build)
	staying, stopping := r.countStopping()
	switch {
	case current.closed, r.running(current.build) == 0:
		// A build takes over only once it has shown that it can get this far. If it
		// never can, its entries would wait for good, and the others' behind them.
		// The digest goes into the log, so that the old span never needs its build again.
		if reached := r.digestFrom(next, current.last); reached != nil && staying >= quorum {
			return &wire.Entry{StampUs: r.clockUS, Build: next, Decided: reached}
		} else if staying >= quorum {
			return r.takeoverEntry(current.build, next)
		}
	case next == current.build && (staying >= quorum || stopping == 0):
		r.leader.drainUntil, r.leader.mayTakeOver = 0, 0
		return &wire.Entry{StampUs: r.clockUS, Build: next}
	case next == current.build && r.draining():
		return &wire.Entry{StampUs: r.clockUS, Build: next}
	default:
		r.append(&wire.Entry{StampUs: r.clockUS, Build: current.build, ClosesSpan: true})
	}
	return nil
}

// preferredBuild is one that three replicas run, so that it outlives the loss of any
// two. Failing that it is the current one, if anybody runs it.
func (r *Replica) preferredBuild(current uint64) uint64 {
	if r.running(r.Build) >= quorum {
		return r.Build
	}
	for _, peer := range r.heard() {
		if r.running(peer.heartbeat.Build) >= quorum {
			return peer.heartbeat.Build
		}
	}
	if r.running(current) > 0 {
		return current
	}
	return r.Build
}

// digestFrom returns the digest of a replica of the build that has applied the entry,
// or nil if there is none.
func (r *Replica) digestFrom(build, index uint64) *wire.Digest {
	if r.Build == build && r.applier.index >= index {
		return r.decided()
	}
	for _, peer := range r.heard() {
		if peer.heartbeat.Build == build && peer.decided.GetIndex() >= index && r.digestOf(peer) != nil {
			return peer.decided
		}
	}
	return nil
}
