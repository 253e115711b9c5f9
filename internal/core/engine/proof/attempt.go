package proof

import (
	"bytes"
	"strings"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine/incidents"
	"larchfield.example/unidose/internal/core/engine/ondisk"
	"larchfield.example/unidose/internal/core/wire"
)

// An Attempt is one that a task made, whether or not the task has ended.
type Attempt struct {
	ID      string
	Number  uint32
	Task    *wire.Task
	Program Program
	// Name, index and harmless are those of its call.
	Name     string
	Index    int
	Harmless bool
	Reader   Reader
	// If the task is in flight, task is a copy. Until its call has finished, that may change as the attempt
	// is weighed, so live then returns the call as it is now.
	Live func() *wire.Call
	// heard is the system's first reply, if a late one is being weighed against somebody's word.
	heard []byte
}

// A Program is the rules of the attempt's task.
type Program interface {
	// Agree reports whether the true reply bears out the one that was believed.
	Agree(call int, believed, truth []byte) bool
}

// Call returns nil if the build that ran the task had no such call.
func (a Attempt) Call() *wire.Call {
	if a.Live != nil {
		return a.Live()
	}
	return ondisk.CallNamed(a.Task, a.Name)
}

// WasMade is false if the task has yet to come to it.
func (a Attempt) WasMade() bool {
	call := a.Call()
	return a.Number <= call.Voids || a.Number == call.Voids+1 && ondisk.LatestIsMade(call)
}

// Settled returns nil unless the attempt ended on somebody's word.
func (a Attempt) Settled() *wire.Settled { return settledOf(a.Task, a.ID) }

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

// Instance names the one that it went to.
func (a Attempt) Instance() string { return InstanceOf(a.Task, a.ID) }

// Believed returns the reply that the cell holds for the attempt, which is empty if
// that is void. It holds none while the attempt is out.
func (a Attempt) Believed() (reply []byte, held bool) {
	if settled := a.Settled(); settled != nil {
		return settled.Reply, true
	}
	if a.Number <= a.Call().Voids {
		return nil, true
	}
	return a.Call().Reply, a.Call().Stage == wire.Call_ANSWERED
}

// contradiction returns the kind of incident that the truth proves, or "".
func (a Attempt) contradiction(truth []byte) string {
	believed, held := a.Believed()
	switch {
	case !held, len(believed) == 0 && len(truth) == 0:
	case len(believed) > 0 && len(truth) > 0:
		if !a.Program.Agree(a.Index, believed, truth) {
			return incidents.DifferentReply
		}
	case a.Harmless: // Whether such a call was performed matters to nobody.
	case len(truth) == 0:
		return incidents.PerformedButVoid
	default:
		return incidents.VoidedButPerformed
	}
	return ""
}

func (a Attempt) incident(kind string, truth []byte, from informant) *wire.Incident {
	believed, _ := a.Believed()
	incident := &wire.Incident{
		Id: a.ID + "/" + kind, Kind: kind, Call: a.ID, Instance: a.Instance(), Request: a.Task.Request, AdmittedMs: a.Task.AdmittedMs,
		Believed: bytes.Clone(believed), Truth: bytes.Clone(truth), Shim: strings.Clone(from.shim), Reporter: from.person,
		Taken: kind == incidents.VoidedButPerformed && a.Call().Taken == a.Number,
	}
	if string(truth) == Unreadable {
		incident.Id += "/unreadable" // The same proof may yet come in a form that can be read.
	}
	for _, r := range a.Task.Resolutions {
		if r.Reply.GetCall() == a.ID {
			incident.Resolved = &wire.Signature{By: r.By, Why: r.Why, AtMs: r.AtMs}
		}
	}
	return incident
}

func (a Attempt) bearsOut(truth, said []byte) bool {
	if a.Reader.IsPartial(truth) {
		return a.Reader.Proves(truth) && !a.Reader.Amends(said, truth)
	}
	return a.Program.Agree(a.Index, said, truth)
}

// couldBeVoid is false if the attempt has its system's own reply. A log that calls it void is then another controller's.
func (a Attempt) couldBeVoid() bool {
	said := a.Settled()
	return said != nil && !said.Logged
}

// isNews reports whether a late reply is worth holding against what is believed. A partial
// one can show that a void was false, or that there is more to count, and nothing else.
func (a Attempt) isNews(reply []byte) bool {
	believed, _ := a.Believed()
	if len(reply) == 0 || len(believed) == 0 || !a.Reader.IsPartial(reply) {
		return true
	}
	if said := a.Settled(); (said == nil || said.Logged) && a.samePerformance(believed, reply) {
		return false // The system's whole word outweighs it.
	}
	return a.Reader.Amends(believed, reply)
}
