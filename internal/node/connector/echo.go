package connector

import (
	"bytes"
	"net/http"
	"slices"
	"strings"
	"sync"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
)

// A vendorHistory is of the protocol rest. Its socket takes calls for as long as each response names
// its own. Where the mapping has no echo none does, so each call has a socket of its own.
type vendorHistory struct {
	api *API
	// calls has their ids in lower case.
	calls latestCalls
	// previous is the last vote that had its response.
	previous *batch.Vote
	spent    bool
}

func (h *vendorHistory) note(vote *batch.Vote, response *http.Response, body []byte, _ bool) {
	call := strings.ToLower(vote.Call)
	h.calls.add(call)
	h.previous, h.spent = vote, h.api.Echoed(response.Header, body) != call
}

func (h *vendorHistory) isSpent() bool { return h.spent }

// takes refuses a call that the socket has had, since a lookup or a redelivery has that call's id.
func (h *vendorHistory) takes(call string) bool {
	return !h.spent && !h.calls.has(strings.ToLower(call))
}

func (h *vendorHistory) isEarlier(_ string, response *http.Response, body []byte) (*wire.Reply, bool) {
	named := h.api.Echoed(response.Header, body)
	if !h.calls.has(named) {
		return nil, false
	}
	// A second reply may be the only sign of a second performance.
	return h.api.lateReply(h.previous, response, body), true
}

// read returns the reply that a response makes. Once a call has been followed up, the response on
// its first socket may be a follow-up's. So it counts for no more than a redelivery's does.
func (a *API) read(vote *batch.Vote, response *http.Response, body []byte) ([]byte, error) {
	mayCross := !a.NeverCrosses && a.followedUp.has(vote.Call)
	if mayCross && !vote.FollowsUp() {
		vote = &batch.Vote{Call: vote.Call, Request: vote.Request, Redelivery: true}
	}
	reply, _, err := a.Reply(vote, response.StatusCode, response.Header, body)
	if err == nil && mayCross {
		err = a.CheckLookalike(vote, response.StatusCode, body, reply)
	}
	return reply, err
}

// lateReply returns nil unless the response makes a reply to that earlier vote.
func (a *API) lateReply(vote *batch.Vote, response *http.Response, body []byte) *wire.Reply {
	reply, err := a.read(vote, response, body)
	if err != nil {
		return nil
	}
	late, _ := newReply(vote.Call, reply) // One that is too long is left out.
	return late
}

// proofIn returns the reply that a response makes to a call which was lately voided, or nil.
// A voided call is never followed up, so the response is to no lookup.
func (a *API) proofIn(response *http.Response, body []byte) *wire.Reply {
	if vote := a.voided.find(a.Echoed(response.Header, body)); vote != nil {
		return a.lateReply(vote, response, body)
	}
	return nil
}

// voidedCalls has the latest that got a status of not_performed. It is safe for concurrent use.
type voidedCalls struct {
	mu    sync.Mutex
	votes []*batch.Vote
}

func (v *voidedCalls) add(vote *batch.Vote) {
	kept := &batch.Vote{Call: strings.Clone(vote.Call), Request: bytes.Clone(vote.Request)}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.votes = appendLatest(v.votes, kept)
}

func (v *voidedCalls) find(call string) *batch.Vote {
	v.mu.Lock()
	defer v.mu.Unlock()
	if i := slices.IndexFunc(v.votes, func(vote *batch.Vote) bool { return strings.EqualFold(vote.Call, call) }); i >= 0 {
		return v.votes[i]
	}
	return nil
}
