package replica

import (
	"cmp"
	"fmt"

	"go.etcd.io/raft/v3"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/engine/lineage"
	"larchfield.example/unidose/internal/core/wire"
)

// A build is one executable, known by its hash. Two builds may have different rules,
// whether or not their author knew it, and the log holds only commands, not outcomes. So
// a new build that replayed an old entry could reject a task whose call has already been
// performed.
//
// To prevent that, every entry names the one build that may decide it. A replica of
// that build applies the entry freely. Any other replica first needs the digest that
// the deciding build reached, at that entry or a later one. It then applies the entries
// up to there within one Job, and stops if its own digest differs. Nothing is taken from
// a job that fails, so no client, shim or disk ever sees a second decision.
//
// Digests come from peers, which is quick, and from later ticks in the log, which
// serves a replica that is catching up. span.go says how a leader picks the build, and
// takeover.go what happens if that build is gone before its last entries have a digest.

// HaltBuild is the halt of a replica that waits for a build which nobody runs.
const HaltBuild = "build"

// A foreignRun is entries that another build has decided, up to one whose digest is known.
type foreignRun struct {
	build, ownBuild, first uint64
	decided                *wire.Digest
}

// nextRun returns the last entry for the next job: as many as this build may decide, or if the next is
// another build's, all up to the nearest digest. It returns the last one applied if the next must wait.
func (r *Replica) nextRun() (last uint64, foreign *foreignRun) {
	last = r.applier.index
	for bytes := 0; last < r.status.GetCommit() && bytes <= maxApplyBytes && !r.applier.unwritten.full(); last++ {
		next, build := r.log.entry(last+1), r.log.decider(last+1)
		if build == r.Build && !r.knowsDeciders() {
			break
		}
		if build == r.Build || len(next.Data) == 0 { // Raft's own empty entries decide nothing.
			bytes += len(next.Data) + entryOverheadBytes
			continue
		}
		if last > r.applier.index {
			break
		}
		if decided := r.nearestDigest(); decided != nil {
			return decided.Index, &foreignRun{build, r.Build, last + 1, decided}
		}
		break
	}
	return last, nil
}

// check follows the entries. It passes if there is no run.
func (f *foreignRun) check(e *engine.Engine) error {
	if f != nil && e.Digest() != f.decided.Value {
		return fmt.Errorf("%w: build %016x decided entries %d to %d, and this is build %016x",
			engine.ErrDecidedDifferently, f.build, f.first, f.decided.Index, f.ownBuild)
	}
	return nil
}

// nearestDigest returns the first known digest of a committed entry that this replica
// has not applied, or nil.
func (r *Replica) nearestDigest() (nearest *wire.Digest) {
	consider := func(d *wire.Digest) {
		if d.GetIndex() > r.applier.index && d.Index <= r.status.GetCommit() && (nearest == nil || d.Index < nearest.Index) {
			nearest = d
		}
	}
	stretch, noted := r.view.ancestry.Stretch, r.highestNote()
	for index, last := r.applier.index+1, r.log.last().index; index <= last && (nearest == nil || index <= nearest.Index); index++ {
		header := wire.HeaderOf(r.log.entry(index).Data)
		stretch = cmp.Or(header.Stretch, stretch)
		consider(header.Decided) // It is always that of an earlier entry.
		if noted.GetIndex() == index && noted.Stretch == stretch {
			consider(noted)
		}
		for _, peer := range r.others() {
			if peer.decided.GetIndex() == index && index <= r.status.GetCommit() {
				consider(r.digestOf(peer))
			}
		}
	}
	return nearest
}

// A logPoint names a log up to some entry, as a wire.Point does. Raft's empty entries are no part of it.
type logPoint struct {
	stretch, index uint64
	hash           uint32
}

// digestOf returns the peer's digest if this log has the very entries that led to it, or else nil.
// It is for a digest that is no earlier than the last entry which the engine was given.
//
// After a restore a peer may have had other entries at the same indexes. That shows as a fork only
// once they are applied here, and the stretch alone can't tell, since an empty entry begins none.
func (r *Replica) digestOf(peer *peer) *wire.Digest {
	if peer.decided.GetIndex() > r.log.last().index {
		return nil
	}
	own, chain := logPoint{r.view.ancestry.Stretch, r.view.ancestry.Index, r.view.ancestry.Hash()}, r.view.ancestry.Chain
	for index := r.applier.index + 1; index <= peer.decided.GetIndex(); index++ {
		if data := r.log.entry(index).Data; len(data) > 0 {
			chain = lineage.NextChain(chain, data)
			own = logPoint{cmp.Or(wire.HeaderOf(data).Stretch, own.stretch), own.index + 1, lineage.HashOf(chain)}
		}
	}
	theirs := peer.decidedAt
	theirs.hash = cmp.Or(theirs.hash, own.hash) // Zero is a hash that is not known.
	if theirs != own {
		return nil
	}
	return peer.decided
}

// decided is how far this replica has got, and with what result.
func (r *Replica) decided() *wire.Digest {
	return &wire.Digest{Index: r.applier.index, Value: r.view.digest}
}

// digestForLog returns a digest of the leader's that three replicas have reached, or nil if there is no new one.
// The log outlives a leader that has diverged, whose own digest would stop every replica of a later build.
func (r *Replica) digestForLog() *wire.Digest {
	confirmed, waiting := r.confirmation.Confirmed().Index, r.leader.unconfirmed
	if confirmed < waiting.GetIndex() {
		return nil
	}
	r.leader.unconfirmed = r.decided()
	return waiting
}

// shareDigest sends the digest at once to peers that run another build. They can't apply
// an entry without it, and would otherwise wait for the next heartbeat.
func (r *Replica) shareDigest() {
	for _, peer := range r.heard() {
		if peer.heartbeat.Build != r.Build {
			peer.outgoing().Decided = r.decided()
		}
	}
}

// running counts the replicas that run the build and are in touch with this one, itself
// included.
func (r *Replica) running(build uint64) (replicas int) {
	if r.Build == build {
		replicas++
	}
	for _, peer := range r.heard() {
		if peer.heartbeat.Build == build && peer.heartbeat.HearsYou {
			replicas++
		}
	}
	return replicas
}

// awaitedBuild returns the build of the next entry if only that build can help and nobody runs it, or else zero.
func (r *Replica) awaitedBuild() uint64 {
	if r.fresh() || r.now < r.Election { // It has not had time to hear its peers.
		return 0
	}
	for index := r.applier.index + 1; index <= r.log.last().index; index++ {
		if len(r.log.entry(index).Data) > 0 {
			if build := r.log.decider(index); r.running(build) == 0 && !r.willCatchUpTo(index) {
				return build
			}
			break
		}
	}
	return 0
}

// willCatchUpTo reports whether a peer has applied the entry, and there is a leader. A digest or a
// snapshot is then on its way, however slowly. Only the leader has the log to tell a peer of a lost history.
func (r *Replica) willCatchUpTo(index uint64) bool {
	for _, peer := range r.heard() {
		if peer.decided.GetIndex() >= index && (!r.leading() || r.digestOf(peer) != nil) {
			return r.status.Lead != raft.None
		}
	}
	return false
}
