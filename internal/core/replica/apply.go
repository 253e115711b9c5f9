package replica

import (
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/invariant"
	"larchfield.example/unidose/internal/core/wire"
)

// maxApplyBytes ends a Flush, so that catching up leaves time for heartbeats.
const maxApplyBytes = 256 << 10

// applier feeds entries to the engine, and only once they are committed. That is why no
// call and no answer can come from state that is later undone.
type applier struct {
	index   uint64
	decoder wire.EntryDecoder
	// waiting has the items that have yet to be reached, while one of our own proposals is applied.
	waiting []item
	// span is that of the last entry applied.
	span span
	mark mark
	// seqs has the last proposal to take effect from each replica.
	seqs [Size + 1]uint64
	// freshUntil passes when no tick has been applied for longer than quick disks can explain.
	// staleAt is when the replica was last not fresh.
	freshUntil, staleAt time.Duration

	unwritten unwritten
	// digests has those of the latest checkpoints, oldest first.
	digests []*wire.Digest
	// outvotedBy has the peers whose digest was commoner than its own, last at the entry outvotedAt.
	outvotedBy replicaSet
	outvotedAt uint64
	// feeds is by the peer's id.
	feeds [Size + 1]feed
}

func (r *Replica) apply() {
	a, from := &r.applier, r.applier.index
	for bytes := 0; a.index < r.status.GetCommit() && !a.unwritten.full() && r.Err() == nil; {
		if bytes > maxApplyBytes {
			r.effects.More = true
			break
		}
		applied := r.applyNext()
		if applied == 0 {
			break
		}
		bytes += applied
	}
	r.writeCheckpoint()
	if a.index > from {
		r.shareDigest()
		r.retryOvertaken()
		r.retryReads()
	}
}

func (r *Replica) applyEntry(committed *raftpb.Entry) (bytes int) {
	invariant.Assert(committed.GetIndex() == r.applier.index+1 && committed.GetIndex() <= r.status.GetCommit(),
		"entries are applied in order, and only once committed")
	id := entryID{committed.GetTerm(), committed.GetIndex()}
	if len(committed.Data) == 0 {
		// Raft begins each term with an empty entry. The engine must not count it, or in
		// a restored cell it would pass for the lost entry whose place it has taken.
		r.applier.index = id.index
		return entryOverheadBytes
	}
	entry, err := r.applier.decoder.Decode(committed.Data)
	if err != nil {
		why := ErrUndecodable
		if errors.Is(err, wire.ErrSpoiled) { // It was sound when it came, and may since have been written as it is now.
			why = ErrDamaged
		}
		r.fail(fmt.Errorf("%w: entry %d: %w", why, committed.GetIndex(), err))
		return 0
	}
	if r.checkMark(); r.Err() != nil {
		return 0
	}
	r.engine.Begin(entry)
	r.engine.HashEntry(committed.Data)
	r.applier.mark = r.mark()
	for _, proposal := range entry.Proposals {
		r.applyProposal(proposal)
	}
	for _, ended := range r.engine.End() {
		r.answerWatchers(ended)
	}

	r.applier.index, r.applier.span = id.index, span{entry.Build, entry.ClosesSpan, id.index}
	switch {
	case entry.ClosesSpan:
		r.checkpoint(id)
		r.applier.unwritten.due = true
	case entry.TickMs != 0:
		// A tick of an earlier term may be from before an outage, and is no sign that the cell runs now.
		if id.term == r.status.GetTerm() {
			r.applier.freshUntil = r.now + stallElections*r.timeout() + r.farTime()
		}
		r.checkpointIfDue(id)
	}
	return len(committed.Data) + entryOverheadBytes
}

func (r *Replica) applyProposal(proposal *wire.Proposal) {
	ours := proposal.Replica == r.ID && proposal.Incarnation == r.Incarnation
	if ours {
		r.joined = true
		r.becomeTrusted()
	}
	if proposal.Replica > Size || proposal.Seq <= r.applier.seqs[proposal.Replica] {
		return
	}
	r.applier.seqs[proposal.Replica] = proposal.Seq

	if ours {
		r.applier.waiting = r.finishUntilCommand(r.takeApplied(proposal.Seq))
	}
	left := r.engine.ApplySections(proposal.Sections, r.answerItem)
	r.applier.waiting = nil
	if left.Refusals > 0 {
		r.refuse(left.Refusals, left.Refused)
	}
	if ours {
		r.sendBack(left.Unplaced)
	}
}

// takeReceipt is given that of each command of a proposal, in order.
func (r *Replica) takeReceipt(receipt engine.Receipt) {
	if a := &r.applier; len(a.waiting) > 0 {
		r.finishItem(a.waiting[0], receipt)
		a.waiting = r.finishUntilCommand(a.waiting[1:])
	}
}

// finishUntilCommand finishes the reads and reports, which get no receipt, up to the first item that does.
func (r *Replica) finishUntilCommand(items []item) (rest []item) {
	for ; len(items) > 0 && !items[0].isCommand(); items = items[1:] {
		r.finishItem(items[0], engine.Receipt{})
	}
	return items
}

// finishItem tells whoever is waiting here that the item's place in the log has been reached.
func (r *Replica) finishItem(item item, receipt engine.Receipt) {
	r.retire(item)
	if item.request != nil {
		r.proceed(item.request, receipt)
	} else {
		item.shim.committed = append(item.shim.committed, item.report.Id)
	}
}
