package mapping

import (
	"errors"
	"net/http"
	"slices"

	"github.com/tidwall/gjson"

	"larchfield.example/unidose/internal/core/wire/batch"
	"larchfield.example/unidose/once/apierror"
)

// A call and its lookup have one id, so an echo does not show which of them a response is for.
// A response therefore counts only if its reply is true whichever that was.

var (
	errMayBeLookups = errors.New("it may be the response to the call's lookup, so a lookup must confirm it")
	errMayBeCalls   = errors.New("it may be the response to the call itself, where it would mean something else")
)

// CheckLookalike is for a mapping with an echo, and a response that has made that reply to a lookup or a redelivery.
func (m *Mapping) CheckLookalike(vote *batch.Vote, status int, body, reply []byte) error {
	lookup, _ := m.exchangeOf(vote.Call, true)
	call, _ := m.exchangeOf(vote.Call, false)
	if lookup == nil {
		return nil
	}
	if vote.Redelivery && lookup.mayGet(status) {
		return errMayBeLookups
	}
	s := scope{call: vote.Call, request: gjson.ParseBytes(vote.Request), response: parseBody(body)}
	if vote.Lookup && s.meansOtherwiseTo(call, lookup, status, reply) {
		return errMayBeCalls
	}
	return nil
}

// mayGet is for a lookup. Nobody has said how one that finds nothing is answered, but it creates nothing and conflicts with nothing.
func (x *exchange) mayGet(status int) bool {
	isListed := slices.ContainsFunc(x.replies, func(r reply) bool { return slices.Contains(r.statuses, status) })
	return isListed || status != http.StatusCreated && status != http.StatusConflict
}

// meansOtherwiseTo reports whether a response that the lookup has found would, as the call's own, not make that reply.
func (s scope) meansOtherwiseTo(call, lookup *exchange, status int, found []byte) bool {
	if s.showsState(lookup) {
		return false
	}
	failsACondition := false
	for _, r := range call.replies {
		if !slices.Contains(r.statuses, status) {
			continue
		}
		if own, _ := s.apply(r, status); own != nil {
			return differInVerdict(own, found)
		}
		failsACondition = failsACondition || slices.ContainsFunc(r.when, s.isContradicted)
	}
	return failsACondition || apierror.IsIn([]byte(s.response.Raw))
}

// showsState reports whether the response has a constant that the lookup asks for. Ids alone would match any response about the call.
func (s scope) showsState(lookup *exchange) bool {
	for _, r := range lookup.replies {
		if len(r.when) > len(r.compared) && !slices.ContainsFunc(r.when, s.lacks) {
			return true
		}
	}
	return false
}

func (s scope) lacks(c condition) bool {
	holds, _ := s.holds(c)
	return !holds
}

func (s scope) isContradicted(c condition) bool {
	value, _ := c.at.find(s.response)
	return value.Exists() && s.lacks(c)
}

func differInVerdict(one, other []byte) bool {
	others := gjson.ParseBytes(other).Map()
	for name, value := range gjson.ParseBytes(one).Map() {
		if value.IsBool() && others[name].Type != value.Type {
			return true
		}
	}
	return false
}
