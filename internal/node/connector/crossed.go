package connector

import (
	"bytes"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/tidwall/gjson"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
	"larchfield.example/unidose/once/strictjson"
)

// A gateway shares its own connections among the shim's sockets. So a response that a vendor sends twice may
// come on a socket that never had its call, where no socketHistory would know it.

var errCrossed = errors.New("its response was another call's")

// replyTo reads the response that a socket has taken for the vote's own.
func (c *Connector) replyTo(vote *batch.Vote, response *http.Response, body []byte) (*wire.Reply, error) {
	if c.API != nil && c.isCrossed(vote, response.Request, body) {
		return nil, noReply(vote, errCrossed, 0)
	}
	reply, err := c.dialect().reply(vote, response, body)
	if declined, is := errors.AsType[*Declined](err); is && declined.Report.Refused {
		c.voided.swap(asMentioned(vote.Call), &batch.Vote{Call: strings.Clone(vote.Call), Request: bytes.Clone(vote.Request)})
	}
	return reply, err
}

// proofIn returns the reply that a crossed response makes to a call which was lately voided, or nil. That void
// was then another call's too. A voided call is never followed up, so the response is to no lookup.
func (c *Connector) proofIn(response *http.Response, body []byte) *wire.Reply {
	for _, m := range c.subjectsAmong(mentionsIn(body)) {
		if vote, wasVoided := c.voided.get(m.call); wasVoided {
			return c.lateReply(vote, response, body)
		}
	}
	return nil
}

// lateReply returns nil unless the response makes a reply to that earlier vote.
func (c *Connector) lateReply(vote *batch.Vote, response *http.Response, body []byte) *wire.Reply {
	reply, _, err := c.API.Reply(vote, response.StatusCode, body)
	if err != nil {
		return nil
	}
	late, _ := newReply(vote.Call, reply) // One that is too long is left out.
	return late
}

func (c *Connector) isCrossed(vote *batch.Vote, request *http.Request, body []byte) bool {
	mayBeCached, target := c.mayBeCached(vote, request), request.URL.RequestURI()
	if mayBeCached {
		c.urls.swap(asMentioned(vote.Call), target)
	}
	mentions := mentionsIn(body)
	isNamed := anyNames(mentions, vote)
	isAnothers := func(m mention) bool {
		if isNamed { // A copy of a response that has come is found below.
			awaited, _ := c.awaited.get(m.call)
			return awaited
		}
		if !mayBeCached {
			return true
		}
		// A cached body names the first call that read it.
		itsURL, isRecent := c.urls.get(m.call)
		return isRecent && itsURL != target
	}
	subjects := c.subjectsAmong(mentions)
	if !anyNames(subjects, vote) && slices.ContainsFunc(subjects, isAnothers) {
		return true
	}
	if c.wasAnothersMention(vote, mentions, body) {
		return true
	}
	for _, m := range mentions {
		if m.isOf(vote) {
			c.ownPlaces.swap(m.place, struct{}{})
			c.awaited.swap(m.call, false)
		}
	}
	return !isNamed && c.repeatsAnothersBody(vote.Call, body)
}

// mayBeCached is false for a URL with the call's id, which no other call has read.
func (c *Connector) mayBeCached(vote *batch.Vote, request *http.Request) bool {
	if !c.readOnly || request.Method != http.MethodGet {
		return false
	}
	target, _ := url.PathUnescape(request.URL.RequestURI()) // The mapping has escaped it well.
	return !strings.Contains(target, vote.Call)
}

// subjectsAmong returns the mentions at the places where the vendor's responses name their own calls.
// Elsewhere a response may rightly name another, such as the one that its station is busy with.
func (c *Connector) subjectsAmong(mentions []mention) []mention {
	return slices.DeleteFunc(slices.Clone(mentions), func(m mention) bool {
		_, isOwnPlace := c.ownPlaces.get(m.place)
		return !isOwnPlace
	})
}

// wasAnothersMention reports whether a body names the vote's call only because it is a copy of another call's
// response. Lookups and reads may rightly get one body, such as a list with both calls.
func (c *Connector) wasAnothersMention(vote *batch.Vote, mentions []mention, body []byte) bool {
	if vote.Lookup || c.readOnly || len(mentions) == 0 {
		return false
	}
	if first, seen := c.mentioners.get(string(body)); seen && first != vote.Call && anyNames(mentions, vote) {
		return true
	}
	if slices.ContainsFunc(mentions, func(m mention) bool { return !m.isOf(vote) }) {
		c.mentioners.swap(string(body), strings.Clone(vote.Call))
	}
	return false
}

// A mention is a word that may be a call's id. Its place is the names of the members that lead to it.
type mention struct{ place, call string }

// asMentioned is the form in which ids are compared, since a vendor may change their case. No two calls' ids differ only in that.
func asMentioned(call string) string { return strings.ToLower(call) }

func (m mention) isOf(vote *batch.Vote) bool { return m.call == asMentioned(vote.Call) }

func mentionsIn(body []byte) (mentions []mention) {
	add := func(place string, text []byte) {
		for _, call := range callsIn(text) {
			mentions = append(mentions, mention{place, call})
		}
	}
	var walk func(place string, value gjson.Result)
	walk = func(place string, value gjson.Result) {
		if value.Type != gjson.JSON {
			add(place, []byte(value.Str))
			return
		}
		for key, member := range value.ForEach {
			walk(place+"/"+key.Str, member)
		}
	}
	if strictjson.Check(body) == nil {
		walk("", gjson.ParseBytes(body))
	} else {
		add("", body)
	}
	return mentions
}

// anyNames reports whether one of them is of the vote's call. A lookup may rightly find an earlier attempt.
func anyNames(mentions []mention, vote *batch.Vote) bool {
	id := asMentioned(vote.Call)
	if vote.Lookup {
		id = strings.TrimRight(id, "0123456789")
	}
	return slices.ContainsFunc(mentions, func(m mention) bool { return strings.Contains(m.call, id) })
}

// repeatsAnothersBody is for a vendor whose refs have all differed so far. Two reads may rightly get the same body.
func (c *Connector) repeatsAnothersBody(call string, body []byte) bool {
	if c.readOnly || !c.hasUniqueRefs() {
		return false
	}
	repeats := slices.ContainsFunc(c.API.Refs(body), func(ref string) bool {
		first, seen := c.refs.latest.get(ref)
		return seen && first.body == xxhash.Sum64(body) && first.call != xxhash.Sum64String(call)
	})
	if repeats {
		c.distrustRefs() // It may be no copy, but a ref that the vendor has used again.
	}
	return repeats
}
