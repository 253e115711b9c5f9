package engine

import (
	"bytes"

	"larchfield.example/unidose/internal/core/wire"
)

// Unreadable stands in an incident for a reply that was too bad to pass on.
const Unreadable = `"unreadable"`

// A reply is partial if the rules don't understand it, or if its system says that a value is not
// final. It never answers its call. It may still prove a performance, and what that left to count.

// A replyReader reads the replies to one call of one request.
type replyReader struct {
	rules   judgeRules
	request []byte
	call    int
}

// readerOf is for a call of that request.
func (j *judge) readerOf(request []byte, call int) replyReader {
	return replyReader{j.rules, request, call}
}

// understands reports whether the rules could act on the reply.
func (r replyReader) understands(reply []byte) bool {
	return r.rules.CheckReply(r.call, reply) == nil
}

// amends reports whether the truth leaves something to count that the believed reply does not.
func (r replyReader) amends(believed, truth []byte) bool {
	return r.rules.Amends(r.request, r.call, believed, truth)
}

// isPartial reports whether the reply can't answer its call.
func (r replyReader) isPartial(reply []byte) bool {
	return wire.IsNotFinal(reply) || !r.understands(reply)
}

// proves reports whether a reply shows a performance. One that does not may be an error, such
// as {"error": "busy"}, even if it has a ref.
func (r replyReader) proves(reply []byte) bool {
	return len(reply) > 0 && (r.understands(reply) || r.amends(nil, reply))
}

// correctIncidents takes a system's whole reply to a performance that has its incident already.
// It replaces a partial one, or one that left less to count.
func (j *judge) correctIncidents(a attempt, reply []byte) {
	for _, incident := range j.incidents.Under(a.id + "/") {
		earlier := incident.Truth
		if !sameRef(RefOf(earlier), RefOf(reply)) || a.reader.isPartial(reply) {
			continue
		}
		more := a.reader.amends(earlier, reply)
		if !more && !a.reader.isPartial(earlier) {
			continue
		}
		incident.Truth, incident.Taken = bytes.Clone(reply), incident.Taken && !more
		j.cell.Correct(incident)
		j.cell.RetakeProof(a.task, a.index, earlier)
	}
}

// correctByLog passes over lines that share a ref, since an incident may be of any of them.
func (j *judge) correctByLog(a attempt, lines [][]byte) {
	uses := map[string]int{}
	for _, line := range lines {
		uses[RefOf(line)]++
	}
	for _, line := range lines {
		if uses[RefOf(line)] == 1 {
			j.correctIncidents(a, line)
		}
	}
}

// yields reports whether the proof that was kept gives way to the system's later word on that performance.
func (r replyReader) yields(heard, later []byte) bool {
	one, other := RefOf(heard), RefOf(later)
	if r.isPartial(heard) {
		return one == "" || other == "" || one == other
	}
	return sameRef(one, other) && !r.amends(later, heard)
}
