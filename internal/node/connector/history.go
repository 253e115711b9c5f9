package connector

import (
	"bytes"
	"net/http"
	"slices"
	"strings"
	"unicode"

	"github.com/cespare/xxhash/v2"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
)

// HTTP/1.1 pairs a response with its request only by their order, so one that a gateway sends twice
// would answer the socket's next call. A socket therefore takes another call only if a copy of each
// response that it has had would be known for one. Any other socket is spent, and is replaced.

// A socketHistory is what one socket has carried.
type socketHistory interface {
	// note takes a response that counts for the vote. replied says that it made a reply.
	note(vote *batch.Vote, response *http.Response, body []byte, replied bool)
	// isSpent reports whether the socket may take no further call.
	isSpent() bool
	// takes reports whether that call's response could be told from all the earlier ones.
	takes(call string) bool
	// isEarlier reports whether a response is to an earlier call than the one that is out, which
	// is "" on an idle socket. late is its reply, if the cell should weigh that.
	isEarlier(out string, response *http.Response, body []byte) (late *wire.Reply, earlier bool)
}

func (c *Connector) newHistory() socketHistory {
	if c.API != nil {
		return &vendorHistory{Connector: c, marks: map[uint64]struct{}{}, reads: map[uint64]uint64{}}
	}
	return &envelopeHistory{readOnly: c.readOnly}
}

// envelopeCalls is how many calls an envelopeHistory keeps. A reply to an older one is a bad reply.
const envelopeCalls = 256

// An envelopeHistory is of the protocol http, where each reply and void names its call. An error names
// none, but it decides nothing either, and the call's reply may still follow it. The exception is an
// error to a read-only call, which fails its task.
type envelopeHistory struct {
	readOnly, spent bool
	calls           []uint64
}

func (h *envelopeHistory) note(vote *batch.Vote, _ *http.Response, _ []byte, replied bool) {
	h.spent = h.readOnly && !replied
	h.calls = append(h.calls[max(0, len(h.calls)+1-envelopeCalls):], xxhash.Sum64String(vote.Call))
}

func (h *envelopeHistory) isSpent() bool { return h.spent }

func (h *envelopeHistory) takes(string) bool { return !h.spent }

func (h *envelopeHistory) isEarlier(out string, response *http.Response, body []byte) (*wire.Reply, bool) {
	late, bad := DecodeLine(body)
	switch {
	case !isSuccess(response), bad != nil, late.Call == out, !slices.Contains(h.calls, xxhash.Sum64String(late.Call)):
		return nil, false
	case len(late.Body) == 0: // A void out of place may be another call's, under the wrong id. It can be asked for again.
		return nil, true
	}
	return late, true
}

// maxMarks bounds a vendorHistory, which forgets nothing: its socket is spent when it is full.
const maxMarks = 1024

// A vendorHistory is of the protocol rest. It knows a response by its mark, which is the
// call's id if the body repeats that, and otherwise the vendor's ref.
type vendorHistory struct {
	*Connector
	marks map[uint64]struct{}
	// reads has the URL of each marked call whose response a cache may have kept, all as hashes.
	reads map[uint64]uint64
	// previous is the last vote that had its response.
	previous *batch.Vote
	// unmarked says that a response had no mark, and byRef that one's mark is a ref.
	unmarked, byRef bool
}

func (h *vendorHistory) note(vote *batch.Vote, response *http.Response, body []byte, replied bool) {
	var marks []string
	mentions := mentionsIn(body)
	for _, m := range mentions {
		if m.isOf(vote) {
			marks = append(marks, m.call)
		}
	}
	if marks != nil && h.mayBeCached(vote, response.Request) {
		h.reads[xxhash.Sum64String(asMentioned(vote.Call))] = hashOfURL(response.Request)
	}
	// An error's id may be only that of its kind. A cached body may be a copy, with this call's own response behind it.
	isSuccess := replied && response.StatusCode < http.StatusMultipleChoices
	if isSuccess && len(h.subjectsAmong(mentions)) == 0 {
		marks, h.byRef = h.API.Refs(body), true
		h.noteRefs(marks, vote.Call, body)
	}
	h.previous, h.unmarked = vote, len(marks) == 0
	for _, mark := range marks {
		h.marks[xxhash.Sum64String(mark)] = struct{}{}
	}
}

func (h *vendorHistory) has(mark string) bool {
	_, has := h.marks[xxhash.Sum64String(mark)]
	return has
}

func (h *vendorHistory) isSpent() bool {
	if h.unmarked || len(h.marks) >= maxMarks {
		return true
	}
	return h.byRef && !h.hasUniqueRefs()
}

func (h *vendorHistory) takes(call string) bool { return !h.isSpent() && !h.has(asMentioned(call)) }

func (h *vendorHistory) isEarlier(out string, response *http.Response, body []byte) (*wire.Reply, bool) {
	var calls []string
	for _, m := range h.subjectsAmong(mentionsIn(body)) {
		if !h.isSameRead(m.call, response.Request) {
			calls = append(calls, m.call)
		}
	}
	switch {
	case slices.Contains(callsIn(body), asMentioned(out)):
		return nil, false
	case slices.ContainsFunc(calls, h.has):
		return h.secondReply(calls, response, body), true
	case slices.ContainsFunc(h.API.Refs(body), h.has):
		h.distrustRefs() // It may be no copy, but a ref that the vendor has used again.
		return nil, true
	}
	return nil, false
}

// isSameRead reports whether that earlier call's response may rightly answer the request, which is nil on an idle socket.
func (h *vendorHistory) isSameRead(call string, request *http.Request) bool {
	url, wasRead := h.reads[xxhash.Sum64String(call)]
	return wasRead && request != nil && url == hashOfURL(request)
}

func hashOfURL(request *http.Request) uint64 { return xxhash.Sum64String(request.URL.RequestURI()) }

// secondReply reads a response that names the previous call alone. It may be the only sign of a second performance.
func (h *vendorHistory) secondReply(calls []string, response *http.Response, body []byte) *wire.Reply {
	if !slices.Equal(slices.Compact(calls), []string{asMentioned(h.previous.Call)}) {
		return nil
	}
	return h.lateReply(h.previous, response, body)
}

// callsIn returns the words of a body that may be calls' ids.
func callsIn(body []byte) (calls []string) {
	const fewestColons = 5
	isApart := func(r rune) bool {
		return !unicode.In(r, unicode.Letter, unicode.Digit) && !strings.ContainsRune(":._~-", r)
	}
	for word := range bytes.FieldsFuncSeq(body, isApart) {
		if bytes.Count(word, []byte(":")) >= fewestColons {
			calls = append(calls, asMentioned(string(word)))
		}
	}
	return calls
}
