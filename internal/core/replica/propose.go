package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"larchfield.example/unidose/internal/core/pace"
	"larchfield.example/unidose/internal/core/wire"
)

// maxProposalBytes ends a proposal after the item that passes it, since an entry can't end within one.
const maxProposalBytes = 48 << 10

// proposer gets this replica's commands into the log, each exactly once, through
// whichever replica leads.
type proposer struct {
	seq uint64
	// unsent goes into the next proposal, and sent awaits its entry, oldest first.
	unsent   []item
	sent     []sentProposal
	resendAt time.Duration
	beat     pace.Beat
	// reports has the ids of the shims' reports among those, and reported is the
	// room that they take.
	reports  map[uint64]bool
	reported int
}

// An item is a client's request, one of its tasks, or a shim's report.
type item struct {
	request *Request
	task    *task
	report  *wire.Report
	shim    *shimLink
}

type sentProposal struct {
	*wire.Proposal
	items  []item
	madeAt time.Duration
}

func (i item) isTask() bool { return i.task != nil }

func countTasks(items []item) (tasks int) {
	for _, item := range items {
		if item.isTask() {
			tasks++
		}
	}
	return tasks
}

// isCommand is false of a read, which needs only to know where in the log its proposal fell.
func (i item) isCommand() bool { return i.isTask() || i.request != nil && i.request.Command != nil }

func (i item) addTo(b *wire.Batch) {
	if i.isTask() {
		b.AddAdmission(&i.request.Tasks, int(i.task.index))
	} else if i.isCommand() {
		b.Add(i.request.Command)
	} else {
		b.AddSections(i.report.GetSections())
	}
}

func (r *Replica) newProposal(sections []*wire.Section) *wire.Proposal {
	r.proposer.seq = max(r.proposer.seq, r.applier.seqs[r.ID]) + 1
	return &wire.Proposal{Replica: r.ID, Incarnation: r.Incarnation, Seq: r.proposer.seq, Sections: sections}
}

func (r *Replica) propose() {
	p := &r.proposer
	r.fillWindow()
	if r.status.Lead == raft.None {
		return
	}
	if resend := r.now >= p.resendAt; resend || len(p.sent) == 0 {
		for _, sent := range p.sent {
			r.sendProposal(sent.Proposal)
		}
		p.resendAt = r.now + r.Election/2
	}
	if len(p.unsent) == 0 || !r.leading() && r.waitsFor(&p.beat) {
		return
	}
	for len(p.unsent) > 0 {
		var b wire.Batch
		taken := 0
		for ; taken < len(p.unsent) && b.Bytes() < maxProposalBytes; taken++ {
			p.unsent[taken].addTo(&b)
		}
		p.beat.Sent(r.now, b.Bytes())
		proposal := r.newProposal(b.Take())
		p.sent, p.unsent = append(p.sent, sentProposal{proposal, p.unsent[:taken:taken], r.now}), p.unsent[taken:]
		r.sendProposal(proposal)
	}
	p.unsent = nil
}

func (r *Replica) sendProposal(proposal *wire.Proposal) {
	if r.leading() {
		r.enqueue(proposal)
		return
	}
	out := r.peers[r.status.Lead].outgoing()
	out.Proposals = append(out.Proposals, proposal)
}

// takeApplied returns the items of one of our proposals, which has taken effect.
func (r *Replica) takeApplied(seq uint64) []item {
	p := &r.proposer
	i := slices.IndexFunc(p.sent, func(sent sentProposal) bool { return sent.Seq == seq })
	if i < 0 {
		return nil
	}
	items := p.sent[i].items
	tasks := countTasks(items)
	r.adjustBrake(r.now - p.sent[i].madeAt)
	r.resizeWindow(p.sent[i].madeAt, tasks)
	r.controller.unconfirmed.add(r.applier.index, r.now, tasks)
	p.sent = slices.Delete(p.sent, i, i+1)
	p.resendAt = max(p.resendAt, r.now+r.Election/2)
	return items
}

// retryOvertaken queues again the items of any proposal that a later one has passed in
// the log. Its seq is now too low for it ever to take effect.
func (r *Replica) retryOvertaken() {
	p := &r.proposer
	var overtaken []item
	for len(p.sent) > 0 && p.sent[0].Seq <= r.applier.seqs[r.ID] {
		overtaken, p.sent = append(overtaken, p.sent[0].items...), p.sent[1:]
	}
	if overtaken != nil {
		p.unsent = append(overtaken, p.unsent...)
	}
}

// abandonProposals stops trying. What was sent may still take effect.
func (r *Replica) abandonProposals() {
	p := &r.proposer
	for _, sent := range p.sent {
		p.unsent = append(p.unsent, sent.items...)
	}
	for _, item := range p.unsent {
		r.retire(item)
		if item.isTask() {
			r.cancelTask(item.task)
		} else if item.request != nil {
			r.Cancel(item.request)
		}
	}
	p.sent, p.unsent, r.controller.unconfirmed = nil, nil, unconfirmed{}
	r.shed(0, Answer{Unavailable: true})
	for len(r.brake.held) > 0 {
		r.turnAway(r.brake.pop(), Answer{Unavailable: true})
	}
}

// retire stops counting an item against the limits on what may wait for its entry.
func (r *Replica) retire(item item) {
	if item.isTask() {
		r.controller.released--
		r.effects.Dequeued = append(r.effects.Dequeued, item.task.part())
		return
	}
	if item.request != nil {
		r.effects.Dequeued = append(r.effects.Dequeued, Part{Request: item.request})
		return
	}
	delete(r.proposer.reports, item.report.Id)
	r.proposer.reported -= roomFor(item.report)
}
