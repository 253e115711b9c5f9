package connector

import (
	"net/http"
	"slices"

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
		return &vendorHistory{api: c.API}
	}
	return &envelopeHistory{readOnly: c.readOnly}
}

// keptCalls is how many calls are remembered. A response to an older one makes no reply.
const keptCalls = 256

func appendLatest[T any](latest []T, next T) []T {
	return append(latest[max(0, len(latest)+1-keptCalls):], next)
}

// latestCalls has the hashes of their ids.
type latestCalls []uint64

func (l *latestCalls) add(call string) { *l = appendLatest(*l, xxhash.Sum64String(call)) }

func (l latestCalls) has(call string) bool { return slices.Contains(l, xxhash.Sum64String(call)) }

// An envelopeHistory is of the protocol http, where each reply and void names its call. An error names
// none, but it decides nothing either, and the call's reply may still follow it. The exception is an
// error to a read-only call, which fails its task.
type envelopeHistory struct {
	readOnly, spent bool
	calls           latestCalls
}

func (h *envelopeHistory) note(vote *batch.Vote, _ *http.Response, _ []byte, replied bool) {
	h.spent = h.readOnly && !replied
	h.calls.add(vote.Call)
}

func (h *envelopeHistory) isSpent() bool { return h.spent }

func (h *envelopeHistory) takes(string) bool { return !h.spent }

func (h *envelopeHistory) isEarlier(out string, response *http.Response, body []byte) (*wire.Reply, bool) {
	late, bad := DecodeLine(body)
	switch {
	case !isSuccess(response), bad != nil, late.Call == out, !h.calls.has(late.Call):
		return nil, false
	case len(late.Body) == 0: // A void out of place may be another call's, under the wrong id. It can be asked for again.
		return nil, true
	}
	return late, true
}
