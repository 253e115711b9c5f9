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

// applier feeds committed entries to the engine, and never any other. That is
// why no call and no answer can come from state that is later undone.
type applier struct {
	index   uint64
	decoder wire.EntryDecoder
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
	a, from := &r.applier, r.applier.index
	for bytes := 0; a.index < r.status.GetCommit() && len(a.unwritten) < maxUnwritten && r.effects.Stop == nil; {
		if bytes > maxApplyBytes {
			r.effects.More = true
			break
		}
		entry := r.log.slice(a.index+1, a.index+1)[0]
		r.applyEntry(entry)
		bytes += len(entry.Data) + entryOverheadBytes
	}
	if a.index > from {
		r.retryOvertaken()
		r.retryReads()
	}
}

func (r *Replica) applyEntry(committed *raftpb.Entry) {
	entry, err := r.applier.decoder.Decode(committed.Data)
	if err != nil {
		r.effects.Stop = fmt.Errorf("%w: entry %d: %w", ErrDamaged, committed.GetIndex(), err)
		return
	}
	r.engine.Begin(entry)
	for _, proposal := range entry.Proposals {
		r.applyProposal(proposal)
	}
	for _, ended := range r.engine.End() {
		r.answerWatchers(ended)
	}

	r.applier.index = committed.GetIndex()
	if entry.TickMs != 0 {
		r.applier.freshUntil = r.now + stallElections*r.Election
		if r.engine.Ticks()%checkpointTicks == 0 {
			r.checkpoint(entryID{committed.GetTerm(), committed.GetIndex()})
		}
	}
}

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
	r.engine.Expect(commands)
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
	r.engine.Run() // While these tasks are still in the processor's cache.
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
	} else {
		item.shim.committed = append(item.shim.committed, item.report.Id)
	}
}
