package replica

import (
	"slices"

	"larchfield.example/unidose/internal/core/invariant"
)

// Verify panics unless the invariants of the replica and its engine hold. It may follow
// any Flush that did not stop, and takes time for every entry, request and task held.
func (r *Replica) Verify() {
	r.WithEngine(func() { r.engine.Verify() })
	r.verifyLog()
	r.verifyRequests()
}

// A recount is the size that Verify last found a log to have.
type recount struct {
	base, last entryID
	bytes      int
}

func (r *Replica) verifyLog() {
	l, applied := r.log, r.applier.index
	base, last := l.base(), l.last()
	invariant.Assert(base.index <= l.saved.index && l.saved.index <= applied, "the log reaches back to a checkpoint of what is applied")
	invariant.Assert(applied <= r.status.GetCommit() && r.status.GetCommit() <= last.index, "what is applied is committed, and in the log")
	invariant.Assert(l.term == r.status.GetTerm(), "the log has Raft's term")
	// Two logs with the same ends have the same entries, so one recount serves until an end moves.
	if l.recount.base != base || l.recount.last != last {
		l.recount = recount{base, last, sizeOf(l.slice(base.index+1, last.index))}
	}
	invariant.Assert(l.bytes == l.recount.bytes, "the log's size equals a recount")
	invariant.Assert(l.dirty || len(l.held) == 0, "a message is held only for a write that will be made")
}

// verifyRequests matters because room that is not given back is lost until a restart.
func (r *Replica) verifyRequests() {
	p, c := &r.proposer, &r.clients
	items, seq := slices.Clone(p.unsent), uint64(0)
	for _, sent := range p.sent {
		invariant.Assert(seq < sent.Seq && sent.Seq <= p.seq, "proposals are in order of seq")
		items, seq = append(items, sent.items...), sent.Seq
	}
	var recount clients
	reports, reported := 0, 0
	for _, item := range items {
		if item.request == nil {
			reports, reported = reports+1, reported+roomFor(item.report)
		}
	}
	for _, request := range c.reading {
		if request.mayWait {
			recount.readers.Take(request.Share())
		}
	}
	invariant.Assert(reports == len(p.reports) && reported == p.reported, "the counts of reports equal a recount")
	invariant.Assert(countTasks(items) == r.controller.released, "the count of tasks in the window equals a recount")
	invariant.Assert(recount.readers.Equal(&c.readers), "the shares of reads that wait for a task equal a recount")
}
