package proof

import (
	"bytes"

	"larchfield.example/unidose/internal/core/wire"
)

// Unreadable stands in an incident for a reply that was too bad to pass on.
const Unreadable = `"unreadable"`

// A reply is partial if the rules don't understand it, or if its system says that a value is not
// final. It never answers its call. It may still prove a performance, and what that left to count.

// A Reader reads the replies to one call of one request.
type Reader struct {
	rules   Rules
	request []byte
	call    int
}

// ReaderOf is for a call of that request.
func (j *Judge) ReaderOf(request []byte, call int) Reader {
	return Reader{j.rules, request, call}
}

// Understands reports whether the rules could act on the reply.
func (r Reader) Understands(reply []byte) bool {
	return r.rules.CheckReply(r.call, reply) == nil
}

// Amends reports whether the truth leaves something to count that the believed reply does not.
func (r Reader) Amends(believed, truth []byte) bool {
	return r.rules.Amends(r.request, r.call, believed, truth)
}

// IsPartial reports whether the reply can't answer its call.
func (r Reader) IsPartial(reply []byte) bool {
	return wire.IsNotFinal(reply) || !r.Understands(reply)
}

// Proves reports whether a reply shows a performance. One that does not may be an error, such
// as {"error": "busy"}, even if it has a ref.
func (r Reader) Proves(reply []byte) bool {
	return len(reply) > 0 && (r.Understands(reply) || r.Amends(nil, reply))
}

// correctIncidents takes a system's whole reply to a performance that has its incident already.
// It replaces a partial one, or one that left less to count.
func (j *Judge) correctIncidents(a Attempt, reply []byte) {
	for _, incident := range j.incidents.Under(a.ID + "/") {
		earlier := incident.Truth
		if !sameRef(RefOf(earlier), RefOf(reply)) || a.Reader.IsPartial(reply) {
			continue
		}
		more := a.Reader.Amends(earlier, reply)
		if !more && !a.Reader.IsPartial(earlier) {
			continue
		}
		incident.Truth, incident.Taken = bytes.Clone(reply), incident.Taken && !more
		if more && incident.Told == wire.Incident_UNTRACKED {
			incident.Told = wire.Incident_CORRECTED_SINCE_13
		}
		j.cell.Correct(incident)
		j.cell.RetakeProof(a.Task, a.Index, earlier)
	}
}

// correctByLog passes over lines that share a ref, since an incident may be of any of them.
func (j *Judge) correctByLog(a Attempt, lines [][]byte) {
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

// Yields reports whether the proof that was kept gives way to the system's later word on that performance.
func (r Reader) Yields(heard, later []byte) bool {
	one, other := RefOf(heard), RefOf(later)
	if r.IsPartial(heard) {
		return one == "" || other == "" || one == other
	}
	return sameRef(one, other) && !r.Amends(later, heard)
}
