package replica

import (
	"cmp"

	"larchfield.example/unidose/internal/core/wire"
)

// After a crash, the log ends in entries that only their own build may decide, because some replica
// may have acted on its decision. But that build may be gone, or may never return from one of them.
//
// So a replica notes how far it has applied, and its digest there, before any effect leaves it. A call or an answer
// needs three replicas, so none has come from beyond the highest of any three notes. If none of the five runs that
// build, one that reaches the same digest there may decide the rest. The leader says so in the log: a takeover.
//
// A note ends with its machine's boot. But the shell of a replica that is stuck copies it to the disk, and
// removes the copy before it acts again. So a disk that an operator vouches for may bring its note with it.
//
// A replica that gave its note may start again on the old build. It must not then decide what a takeover
// is about to give away. So no replica decides anything until a leader that knows of its start has told it
// where the latest takeover is, and that one is committed.

// A takeover gives the entries between after and index, both left out, to a build.
type takeover struct{ after, index, build uint64 }

// notes is a replica's part in all this.
type notes struct {
	// acted is no earlier than anything that this replica or an earlier incarnation has acted on. It is nil if
	// that is not known. given says that the shell has it.
	acted *wire.Digest
	given bool
	// lasting is Saved.Lasting, until the replica is trusted.
	lasting *wire.Digest
	// afterTakeover is what a leader last said, or zero.
	afterTakeover uint64
}

// noteActed follows each turn's applying. A note never goes down, as it would while a restarted replica
// replays. One that has none can begin it once it has joined, since that entry is later than its start.
func (r *Replica) noteActed() {
	n := &r.notes
	var acted *wire.Digest
	if r.trust.trusted {
		acted, n.lasting = cmp.Or(n.acted, n.lasting), nil
		if (acted != nil || r.joined) && r.applier.index > acted.GetIndex() {
			acted = &wire.Digest{Index: r.applier.index, Value: r.view.digest, Stretch: r.view.ancestry.Stretch}
		}
	}
	if acted == n.acted && n.given {
		return
	}
	if n.acted, n.given, r.effects.Acted = acted, true, acted; acted == nil {
		r.effects.Acted = &wire.Digest{}
	}
}

// noteToTell is nil for a suspect, and while a job decides entries, on which the replica is about to act.
func (r *Replica) noteToTell() *wire.Digest {
	if r.applier.deciding || !r.trust.trusted {
		return nil
	}
	return r.notes.acted
}

// highestNote is nil unless all five replicas are heard in this term, and three have a note. It is nil too while
// one of the others is beyond it, since a takeover would leave that one with decisions that the cell has undone.
func (r *Replica) highestNote() (highest *wire.Digest) {
	notes, unnotedIndex := 0, uint64(0)
	count := func(note *wire.Digest, applied uint64) {
		if note == nil {
			unnotedIndex = max(unnotedIndex, applied)
		} else if notes++; note.Index > highest.GetIndex() {
			highest = note
		}
	}
	count(r.noteToTell(), r.applier.index)
	for _, peer := range r.others() {
		if !r.hearsInThisTerm(peer) {
			return nil
		}
		count(peer.heartbeat.Acted, peer.decided.GetIndex())
	}
	if notes < quorum || unnotedIndex > highest.GetIndex() {
		return nil
	}
	return highest
}

func (r *Replica) hearsInThisTerm(p *peer) bool {
	return r.hears(p) && p.knowsUs && p.heartbeat.Term == r.status.GetTerm()
}

// takeoverEntry returns the entry by which the next build takes over from an abandoned one, or nil if it
// can't. It waits for an election timeout, so that no note is from a process that has since been replaced.
func (r *Replica) takeoverEntry(abandoned, next uint64) *wire.Entry {
	highest := r.highestNote()
	possible := highest != nil && r.Build != abandoned && r.digestFrom(next, highest.Index) != nil
	for _, peer := range r.others() {
		possible = possible && peer.heartbeat.Build != abandoned
	}
	if !r.leader.mayTakeOver.lasts(possible && !r.lacksPendingVersion(), r.now, r.Election) {
		return nil
	}
	r.leader.mayTakeOver = 0
	return &wire.Entry{StampUs: r.clockUS, Build: next, Decided: highest, TakesOver: true}
}

// afterTakeover is zero unless this replica leads, and has committed an entry of its term. Until then an
// earlier leader's takeover that it lacks might yet be committed.
func (r *Replica) afterTakeover() uint64 {
	if !r.leading() || r.log.id(r.status.GetCommit()).term != r.status.GetTerm() {
		return 0
	}
	return r.log.latestTakeover() + 1
}

// knowsDeciders reports whether it is settled which build decides each entry that is committed.
func (r *Replica) knowsDeciders() bool {
	told := r.afterTakeover()
	if leader := &r.peers[r.status.Lead]; leader.knowsUs && leader.heartbeat.GetTerm() == r.status.GetTerm() {
		told = leader.heartbeat.GetAfterTakeover()
	}
	if told != 0 {
		r.notes.afterTakeover = told
	}
	return r.notes.afterTakeover != 0 && r.status.GetCommit() >= max(r.notes.afterTakeover-1, r.log.latestTakeover())
}

// decider returns the build that may decide an entry.
func (l *log) decider(index uint64) uint64 {
	build := wire.BuildOf(l.entry(index).Data)
	for _, t := range l.takeovers {
		if t.after < index && index < t.index {
			build = t.build
		}
	}
	return build
}

func (l *log) latestTakeover() uint64 {
	if len(l.takeovers) == 0 {
		return 0
	}
	return l.takeovers[len(l.takeovers)-1].index
}

// forgetTakeovers drops those from that index on.
func (l *log) forgetTakeovers(index uint64) {
	for len(l.takeovers) > 0 && l.latestTakeover() >= index {
		l.takeovers = l.takeovers[:len(l.takeovers)-1]
	}
}
