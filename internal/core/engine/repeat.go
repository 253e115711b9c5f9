package engine

import (
	"bytes"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"

	"larchfield.example/unidose/internal/core/wire"
)

// A system gives one reply each time that it performs a call, and settle only gives that
// reply again. So two replies to one attempt that say different things prove that it was
// performed twice, as when a proxy retries. The first stands, and each other is a repeat.

// keepAsProof takes a reply that can't answer its call, because it is abridged or unasked.
// If the rules understand it, the call was performed. If they don't, it may be an error
// such as {"error": "busy"}, and a person may still say that nothing was done.
func (c *call) keepAsProof(reply []byte, shim string) {
	e, b := c.task.engine, c.Binding
	if len(reply) == 0 || c.spec.Harmless || !e.understands(c.task.Request, c.spec.index, reply) {
		return
	}
	if len(b.Heard) == 0 {
		b.Heard, b.Performed = bytes.Clone(reply), true
	} else if a, made := e.findAttempt(c.attemptID()); made {
		e.weighRepeat(a, b.Heard, reply, informant{shim: shim})
	}
}

// contradicts reports whether a reply, or with no body a void, goes against the proof
// that was kept of the attempt which is out.
func (c *call) contradicts(body []byte) bool {
	heard := c.Binding.Heard
	return len(heard) > 0 && (len(body) == 0 || !c.task.program.Agree(c.spec.index, heard, body))
}

// firstReply returns what the system is known to have said of an attempt that is over,
// before the reply that has now come. It returns nil if this one may be its first.
func (e *Engine) firstReply(a attempt, reply *wire.Reply) []byte {
	settled := a.settled()
	if settled == nil {
		// One question gets one answer, so a rival to that may be from a thief with the shim's key.
		if reply.Unasked || len(a.call().Settlers) > 0 {
			return a.call().Reply
		}
		return nil
	}
	for _, kind := range [...]string{VoidedButPerformed, DifferentReply} {
		if i, known := e.findIncident(a.id + "/" + kind); known {
			return e.state.Incidents[i].Truth
		}
	}
	// An unasked reply may be the only one, as on a new connection, and a person may have miscounted. So the
	// resolution stands for a first only if it is from the system's log, or if another cell heard that first.
	if len(a.heard) == 0 && reply.Unasked && (settled.Logged || reply.RelayedBy != "") {
		return settled.Reply
	}
	return a.heard
}

// heardKey has the first reply to an attempt that came after it was resolved as performed. The
// record can't hold that, since it never changes. The key goes when the record expires.
func heardKey(attempt string) string { return "w" + attempt }

func (e *Engine) heardOf(settled *wire.Settled) []byte {
	if len(settled.Heard) > 0 || len(settled.Reply) == 0 {
		return settled.Heard
	}
	return e.table.get(heardKey(settled.Call))
}

func (e *Engine) keepHeard(a attempt, reply []byte) {
	resolved, readable := len(a.settled().GetReply()) > 0, len(reply) > 0 && string(reply) != Unreadable
	if resolved && readable && len(a.heard) == 0 && !a.isAmong(e.repeatsOf(a), reply) {
		e.table.set(heardKey(a.id), bytes.Clone(reply))
	}
}

func (e *Engine) forgetHeard(record *wire.Task) {
	for _, settled := range record.Settled {
		if len(settled.Reply) > 0 {
			e.table.set(heardKey(settled.Call), nil)
		}
	}
}

// weighRepeat raises an incident if a reply is of a performance that none before it was.
func (e *Engine) weighRepeat(a attempt, first, reply []byte, from informant) {
	repeats := e.repeatsOf(a)
	if !a.samePerformance(first, reply) && !a.isAmong(repeats, reply) && !a.spec.Harmless && len(repeats) < MaxEvidenceReplies {
		e.raiseRepeat(a, len(repeats)+1, reply, 0, from)
	}
}

// weighHeard comes before a reply answers its call, and so becomes the one that stands. The
// proof that was kept of the attempt may be of another performance.
func (c *call) weighHeard(reply *wire.Reply) {
	if len(c.Binding.Heard) == 0 {
		return
	}
	e := c.task.engine
	if a, made := e.findAttempt(c.attemptID()); made && !a.isAmong(e.repeatsOf(a), reply.Body) {
		e.weighRepeat(a, reply.Body, c.Binding.Heard, informant{shim: reply.Shim})
	}
}

func (e *Engine) repeatsOf(a attempt) []*wire.Incident {
	return e.incidentsUnder(a.id + "/" + PerformedTwice + "/")
}

func (a attempt) isAmong(repeats []*wire.Incident, reply []byte) bool {
	return slices.ContainsFunc(repeats, func(repeat *wire.Incident) bool { return a.samePerformance(repeat.Truth, reply) })
}

// samePerformance goes by the refs too, since two receipts may differ in nothing else.
func (a attempt) samePerformance(earlier, reply []byte) bool {
	one, other := a.systemsRef(earlier), a.systemsRef(reply)
	return (one == "" || other == "" || one == other) && a.program.Agree(a.spec.index, earlier, reply)
}

// systemsRef does not take a person's ref for the system's, since they may have written any.
func (a attempt) systemsRef(reply []byte) string {
	if said := a.settled(); len(a.heard) == 0 && !said.GetLogged() && bytes.Equal(reply, said.GetReply()) {
		return ""
	}
	return refOf(reply)
}

// refOf returns the system's own name for what it did, or "" if the reply has none.
func refOf(reply []byte) string {
	if ref := gjson.GetBytes(reply, "ref").String(); !strings.HasPrefix(ref, wire.ManualRef) {
		return ref
	}
	return gjson.GetBytes(reply, "logged_ref").String()
}

// raiseRepeat numbers the repeats, so that each counts once however it comes to light. Unless atUS is zero,
// it counts from then: a restored cell may have given the id to a resend, long after the task's admission.
func (e *Engine) raiseRepeat(a attempt, number int, reply []byte, atUS int64, from informant) {
	repeat := a.incident(PerformedTwice, reply, from)
	repeat.AdmittedMs = max(repeat.AdmittedMs, min(atUS/1000, e.state.NowMs))
	repeat.Id += "/" + strconv.Itoa(number)
	e.raise(repeat)
}
