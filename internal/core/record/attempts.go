package record

import (
	"slices"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/engine/ondisk"
	"larchfield.example/unidose/internal/core/engine/proof"
	"larchfield.example/unidose/internal/core/wire"
)

// Attempt is what a cell knows of one attempt at a call, to hold against an action log.
type Attempt struct {
	Call string `json:"call"`
	// Instance names the one that it went to.
	Instance string `json:"instance,omitempty"`
	// Stage is Sent, Answered or Void.
	Stage string `json:"stage"`
	// Why is a person's reason, if it was a person who gave the answer.
	Why string `json:"why,omitempty"`
	// Performed says that one which is still out has had a reply that proves it, though it could not answer the call.
	Performed bool `json:"performed,omitempty"`
	// These are left out for a void. The times are by the leader's clock.
	Epoch      uint64 `json:"epoch,omitempty"`
	SentUS     int64  `json:"sent_us,omitempty"`
	AnsweredUS int64  `json:"answered_us,omitempty"`
	// Request and Reply are JSON objects with what its line of an action log must say. A fenced cell leaves them out.
	Request string `json:"request,omitempty"`
	Reply   string `json:"reply,omitempty"`
}

// Void is the stage of an attempt that is believed never to have happened.
const Void = "void"

// maxListedVoids is for the voids that rest on nobody's word. After a fence, a call
// skips a great many numbers.
const maxListedVoids = 64

// Attempts lists the task's attempts at each of its calls to one system.
func (r *Record) Attempts(system string) (attempts []Attempt) {
	for name, call := range ondisk.CallsOf(&r.Task) {
		if callid.System(name) == system {
			attempts = append(attempts, attemptsAt(&r.Task, name, call)...)
		}
	}
	return attempts
}

func attemptsAt(task *wire.Task, name string, call *wire.Call) (attempts []Attempt) {
	for number := call.Voids - min(call.Voids, maxListedVoids); number < call.Voids; number++ {
		id := engine.AttemptID(task, name, number+1)
		attempts = append(attempts, Attempt{Call: id, Instance: proof.InstanceOf(task, id), Stage: Void})
	}
	for _, settled := range task.Settled {
		void := Attempt{Call: settled.Call, Instance: proof.InstanceOf(task, settled.Call), Stage: Void}
		if callid.Name(settled.Call) == name && len(settled.Reply) == 0 && !slices.Contains(attempts, void) {
			attempts = append(attempts, void)
		}
	}
	if !ondisk.LatestIsMade(call) {
		return attempts
	}
	latest := Attempt{
		Call: engine.AttemptID(task, name, call.Voids+1), Instance: call.Instance, Stage: stages[call.Stage],
		Performed: len(proof.ProofOf(call.Binding)) > 0, Epoch: call.Epoch, SentUS: task.StampUs + call.BoundAfterUs,
	}
	if call.Stage == wire.Call_ANSWERED {
		latest.AnsweredUS = task.StampUs + call.AnsweredAfterUs
	}
	for _, r := range task.Resolutions {
		if r.Reply.GetCall() == latest.Call {
			latest.Why = r.Why
		}
	}
	return append(attempts, latest)
}
