package engine

import (
	"bytes"

	"larchfield.example/unidose/internal/core/engine/incidents"
	"larchfield.example/unidose/internal/core/wire"
)

// A reply is partial if the rules don't understand it, or if its system says that a value is not
// final. It never answers its call. It may still prove a performance, and what that left to count.

// A replyReader reads the replies to one call of one request.
type replyReader struct {
	rules   Rules
	request []byte
	call    int
}

func (e *Engine) readerOf(request []byte, call int) replyReader {
	return replyReader{e.rules, request, call}
}

func (c call) reader() replyReader { return c.task.engine.readerOf(c.task.request(), c.spec.index) }

func (r replyReader) understands(reply []byte) bool {
	return r.rules.CheckReply(r.call, reply) == nil
}

// amends reports whether the truth leaves something to count that the believed reply does not.
func (r replyReader) amends(believed, truth []byte) bool {
	fresh, _ := r.rules.Start(r.request)
	return len(fresh.Amend(r.call, believed, truth)) > 0
}

func (r replyReader) isPartial(reply []byte) bool {
	return wire.IsNotFinal(reply) || !r.understands(reply)
}

// proves reports whether a reply shows a performance. One that does not may be an error, such
// as {"error": "busy"}, even if it has a ref.
func (r replyReader) proves(reply []byte) bool {
	return len(reply) > 0 && (r.understands(reply) || r.amends(nil, reply))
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

// correctIncidents takes a system's whole reply to a performance that has its incident already.
// It replaces a partial one, or one that left less to count.
func (e *Engine) correctIncidents(a attempt, reply []byte) {
	for _, incident := range e.incidents.Under(a.id + "/") {
		earlier := incident.Truth
		if !sameRef(RefOf(earlier), RefOf(reply)) || a.reader.isPartial(reply) {
			continue
		}
		more := a.reader.amends(earlier, reply)
		if !more && !a.reader.isPartial(earlier) {
			continue
		}
		incident.Truth, incident.Taken = bytes.Clone(reply), incident.Taken && !more
		e.table.Digest.Add(incident.Id, incident.Truth)
		e.amend(incident)
		e.incidentsChanged(incidents.TenantOf(incident))
		if task := e.named(taskKey{a.task.Tenant, a.task.Id}); task.exists() {
			task.call(a.spec.index).retakeProof(earlier)
		}
	}
}

// correctByLog passes over lines that share a ref, since an incident may be of any of them.
func (e *Engine) correctByLog(a attempt, lines [][]byte) {
	uses := map[string]int{}
	for _, line := range lines {
		uses[RefOf(line)]++
	}
	for _, line := range lines {
		if uses[RefOf(line)] == 1 {
			e.correctIncidents(a, line)
		}
	}
}

// retakeProof ends the doubt that takeProof began because it had only that partial reply.
func (c call) retakeProof(partial []byte) {
	if c.Binding.Stopped && c.Binding.Nonce == 0 && bytes.Equal(c.rare().Heard, partial) {
		c.change(func() { c.unbind(wire.Call_NEEDED) })
		c.takeProof()
	}
}
