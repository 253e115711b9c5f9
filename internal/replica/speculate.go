package replica

import (
	"fmt"
	"slices"

	"unidose/internal/wire"
)

// With Config.Speculate, the engine runs ahead of the commit index, and a vote
// doubles as an acknowledgment. It is cast once this replica has synced an entry of
// its current term, at or after the one that made the call. Three such votes of one
// term are Raft's own proof of a commit, so the shim learns of it two hops before
// the followers could tell it. All else that the entry led to waits here.

// A guess is an entry that has been applied, and is not known to be committed.
type guess struct {
	id   entryID
	tick bool
	// The epochs, and our last proposal to take effect, as they were before it.
	epochsBefore []epochMark
	seqBefore    uint64
	// These wait for its commit.
	answers []Answer
	reports []item
}

// An epochMark is how far a system's epoch had got after some entry.
type epochMark struct {
	system, shim        string
	number, owner, last uint64
	open                bool
}

func (r *Replica) markEpoch(system string) epochMark {
	e := r.engine.Epoch(system)
	return epochMark{system, e.Shim, e.Number, e.Owner, e.Forwarded + uint64(len(e.Stream)), e.Open}
}

// epochAt returns the system's epoch after that entry or the last known to be
// committed, whichever is later.
func (r *Replica) epochAt(system string, index uint64) epochMark {
	for i := range r.applier.guesses {
		if g := &r.applier.guesses[i]; g.id.index > index {
			return g.epochsBefore[slices.IndexFunc(g.epochsBefore, func(mark epochMark) bool { return mark.system == system })]
		}
	}
	return r.markEpoch(system)
}

// applyLimit is the last entry that the engine may see.
func (r *Replica) applyLimit() uint64 {
	if last := r.log.last(); r.Speculate && r.trust.trusted && last.term == r.status.GetTerm() {
		return last.index
	}
	return r.status.GetCommit()
}

// acknowledged is the last entry that this replica may help to commit, or zero.
func (r *Replica) acknowledged() uint64 {
	if synced := r.log.synced; synced.term == r.status.GetTerm() {
		return synced.index
	}
	return 0
}

// beginGuess reports whether the entry may be applied before its commit. One that
// ends in a checkpoint may not, so that the newest checkpoint is always safe to
// rewind to, and no digest is ever taken back.
func (r *Replica) beginGuess(id entryID, entry *wire.Entry) bool {
	g := guess{id: id, tick: entry.TickMs != 0, seqBefore: r.applier.seqs[r.ID]}
	if g.tick && (r.engine.Ticks()+1)%checkpointTicks == 0 {
		return false
	}
	systems := r.Rules.Systems()
	g.epochsBefore = make([]epochMark, len(systems))
	for i, system := range systems {
		g.epochsBefore[i] = r.markEpoch(system.Name)
	}
	r.applier.guesses = append(r.applier.guesses, g)
	return true
}

// lastGuess returns nil if all that the engine has seen is committed.
func (a *applier) lastGuess() *guess {
	if len(a.guesses) == 0 {
		return nil
	}
	return &a.guesses[len(a.guesses)-1]
}

// committedIndex is the last entry that is both applied and committed.
func (a *applier) committedIndex() uint64 { return a.index - uint64(len(a.guesses)) }

func (a *applier) committedSeq(id uint64) uint64 {
	if len(a.guesses) > 0 {
		return a.guesses[0].seqBefore
	}
	return a.seqs[id]
}

// reviewGuesses lets go of what waited for the right ones, and undoes the wrong.
func (r *Replica) reviewGuesses() {
	a, right := &r.applier, 0
	for _, g := range a.guesses {
		if g.id.index > r.status.GetCommit() || !r.log.has(g.id) {
			break
		}
		right++
		r.effects.Answers = append(r.effects.Answers, g.answers...)
		for _, item := range g.reports {
			r.acknowledge(item)
		}
		if g.tick {
			r.refresh()
		}
	}
	a.guesses = slices.Delete(a.guesses, 0, right)
	if g := a.lastGuess(); g != nil && !r.log.has(g.id) {
		r.rewind()
	}
}

// rewind goes back to the newest checkpoint, from which apply replays the log.
func (r *Replica) rewind() {
	a := &r.applier
	r.cancelAll()
	rewound, err := r.engine.Rewind(a.newest.GetEngine())
	if err != nil {
		r.effects.Stop = fmt.Errorf("%w: %w", ErrDamaged, err)
		return
	}
	r.resume(rewound, a.newest)
	a.rewinds++
	r.voteAfresh()
}

// withdrawAnswers tells nothing to the clients whose answers rest on a guess.
func (r *Replica) withdrawAnswers() {
	for i := range r.applier.guesses {
		g := &r.applier.guesses[i]
		for _, held := range g.answers {
			r.effects.Answers = append(r.effects.Answers, Answer{Request: held.Request, Unavailable: true})
		}
		g.answers = nil
	}
}

// voteAfresh replaces the votes whose term or entry is no more.
func (r *Replica) voteAfresh() {
	for _, link := range r.shims {
		link.voted = 0
	}
}

// Rewinds counts the times that this replica has undone a wrong guess.
func (r *Replica) Rewinds() int { return r.applier.rewinds }
