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
func (e *Engine) firstReply(a attempt, unasked bool) []byte {
	settled := a.settled()
	if settled == nil {
		// One question gets one answer, so a rival to that may be from a thief with the shim's key.
		if unasked || len(a.call().Settlers) > 0 {
			return a.call().Reply
		}
		return nil
	}
	for _, kind := range [...]string{VoidedButPerformed, DifferentReply} {
		if i, known := e.findIncident(a.id + "/" + kind); known {
			return e.state.Incidents[i].Truth
		}
	}
	if _, wasVoid := e.findIncident(a.id + "/" + PerformedButVoid); len(settled.Heard) == 0 && unasked && !wasVoid {
		return settled.Reply // The connection has given its one answer, and that bore this one out.
	}
	return settled.Heard
}

// weighRepeat raises an incident if a reply is of a performance that none before it was.
func (e *Engine) weighRepeat(a attempt, first, reply []byte, from informant) {
	repeats := e.repeatsOf(a)
	if !a.samePerformance(first, reply) && !a.isAmong(repeats, reply) && !a.spec.Harmless && len(repeats) < MaxEvidenceReplies {
		e.raiseRepeat(a, len(repeats)+1, reply, from)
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

// systemsRef returns the system's own name for what it did, or "" if the reply has none.
// A person may have written any ref in a resolution, so that one is not taken for the system's.
func (a attempt) systemsRef(reply []byte) string {
	ref, settled := gjson.GetBytes(reply, "ref").String(), a.settled()
	if strings.HasPrefix(ref, wire.ManualRef) || len(settled.GetHeard()) == 0 && bytes.Equal(reply, settled.GetReply()) {
		return gjson.GetBytes(reply, "logged_ref").String()
	}
	return ref
}

// raiseRepeat numbers the repeats, so that each counts once however it comes to light.
func (e *Engine) raiseRepeat(a attempt, number int, reply []byte, from informant) {
	repeat := a.incident(PerformedTwice, reply, from)
	repeat.Id += "/" + strconv.Itoa(number)
	e.raise(repeat)
}
