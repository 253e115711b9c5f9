package replica

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"unidose/internal/engine"
	"unidose/internal/wire"
)

const (
	// maxApplyBytes ends a Flush, so that catching up leaves time for pulses.
	maxApplyBytes = 256 << 10
	// maxUnwritten checkpoints wait for the disk before the engine waits too.
	maxUnwritten = 8
)

// applier feeds entries to the engine. Unless it speculates they are committed, so
// no call and no answer can come from state that is later undone.
type applier struct {
	index uint64
	// guesses has the last entries up to index, and newest is the checkpoint before.
	guesses []guess
	newest  *wire.Checkpoint
	rewinds int
	// seqs has the last proposal to take effect from each replica.
	seqs [Size + 1]uint64
	// freshUntil passes when no tick has been applied for too long.
	freshUntil time.Duration

	unwritten []entryID
	// digests has those of the latest checkpoints, oldest first.
	digests []*wire.Digest
	// keepLogUntil is when peers should have caught up from their snapshots.
	keepLogUntil time.Duration
	snapshotsOut int
}

func (r *Replica) apply() {
	r.reviewGuesses()
	a, from, limit := &r.applier, r.applier.index, r.applyLimit()
	for bytes := 0; a.index < limit && len(a.unwritten) < maxUnwritten && r.effects.Stop == nil; {
		if bytes > maxApplyBytes {
			r.effects.More = true
			break
		}
		entry := r.log.slice(a.index+1, a.index+1)[0]
		if !r.applyEntry(entry) {
			break
		}
		bytes += len(entry.Data) + entryOverheadBytes
	}
	r.retryOvertaken()
	if a.index > from {
		r.retryReads()
	}
}

func (r *Replica) applyEntry(logged *raftpb.Entry) (applied bool) {
	entry, id := &wire.Entry{}, entryID{logged.GetTerm(), logged.GetIndex()}
	if err := entry.UnmarshalVT(logged.Data); err != nil {
		r.effects.Stop = fmt.Errorf("%w: entry %d: %w", ErrDamaged, id.index, err)
		return false
	}
	committed := id.index <= r.status.GetCommit()
	if !committed && !r.beginGuess(id, entry) {
		return false
	}
	r.engine.Begin(entry)
	for _, proposal := range entry.Proposals {
		r.applyProposal(proposal)
	}
	for _, ended := range r.engine.End() {
		r.answerWatchers(ended)
	}

	r.applier.index = id.index
	if entry.TickMs != 0 && committed {
		r.refresh()
		if r.engine.Ticks()%checkpointTicks == 0 {
			r.checkpoint(id)
		}
	}
	return true
}

func (r *Replica) refresh() { r.applier.freshUntil = r.now + stallElections*r.Election }

func (r *Replica) applyProposal(proposal *wire.Proposal) {
	ours := proposal.Replica == r.ID && proposal.Life == r.Life
	if ours {
		r.becomeTrusted()
	}
	if proposal.Replica > Size || proposal.Seq <= r.applier.seqs[proposal.Replica] {
		return
	}
	r.applier.seqs[proposal.Replica] = proposal.Seq

	commands := proposal.Commands
	if ours {
		for _, item := range r.takeApplied(proposal.Seq) {
			count := len(item.commands())
			r.applyItem(item, commands[:count])
			commands = commands[count:]
		}
	}
	for _, command := range commands {
		r.engine.Apply(command)
	}
}

// applyItem applies commands that somebody is waiting on here.
func (r *Replica) applyItem(item item, commands []*wire.Command) {
	var receipt engine.Receipt
	for _, command := range commands {
		receipt = r.engine.Apply(command)
	}
	r.retire(item)
	if item.request != nil {
		r.proceed(item.request, receipt)
	} else if g := r.applier.lastGuess(); g != nil {
		g.reports = append(g.reports, item)
	} else {
		r.acknowledge(item)
	}
}

func (r *Replica) acknowledge(item item) {
	item.shim.committed = append(item.shim.committed, item.report.Id)
}
