package connector

import (
	"bytes"
	"errors"
	"net/http"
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
	return c.dialect().reply(vote, response, body)
}

func (c *Connector) isCrossed(vote *batch.Vote, request *http.Request, body []byte) bool {
	mayBeCached, url := c.readOnly && request.Method == http.MethodGet, request.URL.RequestURI()
	if mayBeCached {
		c.urls.swap(vote.Call, url)
	}
	mentions := mentionsIn(body)
	for _, m := range mentions {
		if m.call == vote.Call {
			c.ownPlaces.swap(m.place, struct{}{})
		}
	}
	if names(body, vote) {
		return false
	}
	isAnothers := func(m mention) bool {
		// Elsewhere a response may rightly name another call, such as the one that its station is busy with.
		if _, isOwnPlace := c.ownPlaces.get(m.place); !isOwnPlace || !mayBeCached {
			return isOwnPlace
		}
		// A cached body names the first call that read it.
		itsURL, isRecent := c.urls.get(m.call)
		return isRecent && itsURL != url
	}
	return slices.ContainsFunc(mentions, isAnothers) || c.repeatsAnothersBody(vote.Call, body)
}

// A mention is a word that may be a call's id. Its place is the names of the members that lead to it.
type mention struct{ place, call string }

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

// names reports whether the body has the vote's call. A lookup may rightly find an earlier attempt.
func names(body []byte, vote *batch.Vote) bool {
	id := vote.Call
	if vote.Lookup {
		id = strings.TrimRight(id, "0123456789")
	}
	return bytes.Contains(body, []byte(id))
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
