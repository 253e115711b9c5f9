package engine

import (
	"bytes"
	"strings"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine/incidents"
	"larchfield.example/unidose/internal/core/engine/ondisk"
	"larchfield.example/unidose/internal/core/wire"
)

// An attempt is one that a task made, whether or not the task has ended.
type attempt struct {
	id      string
	number  uint32
	task    *wire.Task
	program agreement
	// name, index and harmless are those of its call.
	name     string
	index    int
	harmless bool
	reader   replyReader
	// If the task is in flight, task is a copy. Until its call has finished, that may change as the attempt
	// is weighed, so live then returns the call as it is now.
	live func() *wire.Call
	// heard is the system's first reply, if a late one is being weighed against somebody's word.
	heard []byte
}

// An agreement is the rules of the attempt's task.
type agreement interface {
	// Agree reports whether the true reply bears out the one that was believed.
	Agree(call int, believed, truth []byte) bool
}

// call returns nil if the build that ran the task had no such call.
func (a attempt) call() *wire.Call {
	if a.live != nil {
		return a.live()
	}
	return ondisk.CallNamed(a.task, a.name)
}

// wasMade is false if the task has yet to come to it.
func (a attempt) wasMade() bool {
	call := a.call()
	return a.number <= call.Voids || a.number == call.Voids+1 && ondisk.LatestIsMade(call)
}

// settled returns nil unless the attempt ended on somebody's word.
func (a attempt) settled() *wire.Settled { return settledOf(a.task, a.id) }

func settledOf(task *wire.Task, id string) *wire.Settled {
	number := callid.Attempt(id)
	for _, settled := range task.GetSettled() {
		folded := settled.VoidFrom != 0 && settled.VoidFrom <= number && number < callid.Attempt(settled.Call)
		if settled.Call == id || folded && callid.Name(settled.Call) == callid.Name(id) {
			return settled
		}
	}
	return nil
}

// InstanceOf names the instance that one of the task's attempts went to.
func InstanceOf(task *wire.Task, id string) string {
	if settled := settledOf(task, id); settled != nil && settled.Instance != nil {
		return *settled.Instance
	}
	return ondisk.CallNamed(task, callid.Name(id)).GetInstance()
}

// instance names the one that it went to.
func (a attempt) instance() string { return InstanceOf(a.task, a.id) }

// believed returns the reply that the cell holds for the attempt, which is empty if
// that is void. It holds none while the attempt is out.
func (a attempt) believed() (reply []byte, held bool) {
	if settled := a.settled(); settled != nil {
		return settled.Reply, true
	}
	if a.number <= a.call().Voids {
		return nil, true
	}
	return a.call().Reply, a.call().Stage == wire.Call_ANSWERED
}

// contradiction returns the kind of incident that the truth proves, or "".
func (a attempt) contradiction(truth []byte) string {
	believed, held := a.believed()
	switch {
	case !held, len(believed) == 0 && len(truth) == 0:
	case len(believed) > 0 && len(truth) > 0:
		if !a.program.Agree(a.index, believed, truth) {
			return incidents.DifferentReply
		}
	case a.harmless: // Whether such a call was performed matters to nobody.
	case len(truth) == 0:
		return incidents.PerformedButVoid
	default:
		return incidents.VoidedButPerformed
	}
	return ""
}

func (a attempt) incident(kind string, truth []byte, from informant) *wire.Incident {
	believed, _ := a.believed()
	incident := &wire.Incident{
		Id: a.id + "/" + kind, Kind: kind, Call: a.id, Instance: a.instance(), Request: a.task.Request, AdmittedMs: a.task.AdmittedMs,
		Believed: bytes.Clone(believed), Truth: bytes.Clone(truth), Shim: strings.Clone(from.shim), Reporter: from.person,
		Taken: kind == incidents.VoidedButPerformed && a.call().Taken == a.number,
	}
	if string(truth) == Unreadable {
		incident.Id += "/unreadable" // The same proof may yet come in a form that can be read.
	}
	for _, r := range a.task.Resolutions {
		if r.Reply.GetCall() == a.id {
			incident.Resolved = &wire.Signature{By: r.By, Why: r.Why, AtMs: r.AtMs}
		}
	}
	return incident
}

func (a attempt) bearsOut(truth, said []byte) bool {
	if a.reader.isPartial(truth) {
		return a.reader.proves(truth) && !a.reader.amends(said, truth)
	}
	return a.program.Agree(a.index, said, truth)
}

// couldBeVoid is false if the attempt has its system's own reply. A log that calls it void is then another controller's.
func (a attempt) couldBeVoid() bool {
	said := a.settled()
	return said != nil && !said.Logged
}

// isNews reports whether a late reply is worth holding against what is believed. A partial
// one can show that a void was false, or that there is more to count, and nothing else.
func (a attempt) isNews(reply []byte) bool {
	believed, _ := a.believed()
	if len(reply) == 0 || len(believed) == 0 || !a.reader.isPartial(reply) {
		return true
	}
	if said := a.settled(); (said == nil || said.Logged) && a.samePerformance(believed, reply) {
		return false // The system's whole word outweighs it.
	}
	return a.reader.amends(believed, reply)
}
