package replica

import (
	"cmp"
	"slices"

	"larchfield.example/unidose/internal/core/engine"
)

// An answer that tells of the cell's state leaves only once three replicas have decided that state alike,
// as a call leaves only on three votes. Only this file adds to Effects.Answers. confirmation.go gathers the digests.

// heldAnswers wait to be confirmed, in the order in which they were given.
type heldAnswers struct {
	queue []Answer
	// someAbandoned says that one of their clients has stopped waiting.
	someAbandoned bool
}

// give is the way out for every answer.
func (r *Replica) give(answer Answer) {
	if answer.Refusal == engine.Halted {
		answer.Why = cmp.Or(r.view.halt, answer.Why)
	}
	if answer.onlyPutsOff() {
		r.effects.Answers = append(r.effects.Answers, answer)
		return
	}
	answer.AsOf = r.applier.index
	r.held.queue = append(r.held.queue, answer)
	answer.Request.held++
	r.held.someAbandoned = r.held.someAbandoned || answer.Request.abandoned
}

// onlyPutsOff reports whether the answer says no more than to ask again, which is true whatever the cell has decided.
func (a *Answer) onlyPutsOff() bool {
	return a.Unavailable || a.Refusal == engine.Halted || a.turnedAway
}

// abandon has the request's answers wait for nobody.
func (r *Replica) abandon(request *Request) {
	request.abandoned = true
	r.held.someAbandoned = r.held.someAbandoned || request.held > 0
}

// releaseAnswers lets out those that are confirmed, and gives up those that are no longer worth a wait.
func (r *Replica) releaseAnswers() {
	h := &r.held
	if len(h.queue) == 0 {
		return
	}
	confirmed, due := r.confirmation.Confirmed().Index, 0
	for ; due < len(h.queue) && h.queue[due].AsOf <= confirmed; due++ {
		r.letOut(h.queue[due])
	}
	h.queue = slices.Delete(h.queue, 0, due)

	if !r.serving() || r.view.halt == engine.HaltDiverged {
		r.withholdAll()
	} else if h.someAbandoned {
		r.withhold(func(request *Request) bool { return request.abandoned })
	}
}

func (r *Replica) withholdAll() { r.withhold(func(*Request) bool { return true }) }

// withhold tells the clients of those held answers to ask again.
func (r *Replica) withhold(chosen func(*Request) bool) {
	r.held.someAbandoned = false
	r.held.queue = slices.DeleteFunc(r.held.queue, func(held Answer) bool {
		if !chosen(held.Request) {
			return false
		}
		r.letOut(r.inPlaceOf(held))
		return true
	})
}

// inPlaceOf names a halt only if that is no lie: to a Command, it would say that nothing was done.
func (r *Replica) inPlaceOf(withheld Answer) Answer {
	answer := Answer{Request: withheld.Request, Index: withheld.Index, Interim: withheld.Interim}
	if r.view.halt == engine.HaltDiverged && answer.Request.Command == nil {
		answer.Refusal, answer.Why = engine.Halted, r.view.halt
	} else {
		answer.Unavailable = true
	}
	return answer
}

func (r *Replica) letOut(answer Answer) {
	answer.Request.held--
	r.effects.Answers = append(r.effects.Answers, answer)
}
