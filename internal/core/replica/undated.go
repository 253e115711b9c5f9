package replica

import "slices"

// No client is shown a task before its date is final: see dating.go.

// hurryTask answers a task that is in the log with its record so far, as soon as that may be shown.
func (r *Replica) hurryTask(t *task) {
	switch {
	case r.view.undated.Has(t.admission) && r.view.halt == "":
		r.clients.undated = append(r.clients.undated, t)
	case t.request.Sequel != nil && t.created && !t.announced && r.mayShow(t):
		r.announce(t)
	default:
		r.cancelTask(t)
	}
}

// mayShow is false if a replay may have discarded the task, or put another under its id.
func (r *Replica) mayShow(t *task) bool {
	return !r.engineIsOut() && r.trust.trusted && r.view.halt == "" && t.incarnation == r.engine.Incarnation()
}

// announce gives a task its Interim answer, and leaves it to wait for its end.
func (r *Replica) announce(t *task) {
	if t.announced = true; t.request.Hasty {
		r.clients.hasty = append(r.clients.hasty, t)
	}
	r.give(Answer{Request: t.request, Index: int(t.index), Created: true, Interim: true})
}

// answerDated follows a job.
func (r *Replica) answerDated() {
	waiting := r.clients.undated
	r.clients.undated = nil
	for _, t := range slices.DeleteFunc(waiting, func(t *task) bool { return t.stage == answered }) {
		r.hurryTask(t)
	}
}

// askForDates makes an empty proposal if a task or its client waits for a date, and no entry is known to be coming.
func (r *Replica) askForDates() {
	p := &r.proposer
	if len(p.sent) > 0 || len(p.unsent) > 0 || !r.serving() {
		return
	}
	holdsTask := r.leading() && r.view.awaitsDates
	if holdsTask || len(r.clients.undated) > 0 {
		p.sent = append(p.sent, sentProposal{r.newProposal(nil), nil, r.now})
		r.sendProposal(p.sent[0].Proposal)
	}
}
