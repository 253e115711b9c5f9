package mapping

import (
	"errors"
	"net/http"
	"slices"
	"strings"

	"golang.org/x/net/http/httpguts"

	"larchfield.example/unidose/internal/core/wire/batch"
)

// HTTP/1.1 pairs a response with its request only by their order. So behind a gateway that shares its connections,
// a response that is sent twice answers another call. Either each response names its call, or nothing is shared.
// That holds for a read too: a stray response would have one task decided by another's facts.

var errUnnamed = errors.New("it does not repeat the call's id where the mapping's echo says")

// An echo is the place at which each response repeats its call's id: a header, or else a member of the body.
type echo struct {
	header string
	member pointer
}

func (r *reader) readEcho(place, unshared setting) {
	isUnshared := false
	if unshared.given() {
		isUnshared, _ = as[bool](unshared, "true or false")
	}
	if !place.given() {
		place.require(isUnshared, `is missing. Above the first table, say where every response repeats {call}, as echo = "/reference" `+
			`or echo = "header:X-Request-Id" does. Or write unshared = true if nothing between the shim and the vendor uses one connection for two requests`)
		return
	}
	unshared.require(!isUnshared, "can't be given beside echo")
	if name, isHeader := strings.CutPrefix(place.text(), "header:"); isHeader {
		r.echo = &echo{header: strings.TrimSpace(name)}
		place.require(httpguts.ValidHeaderFieldName(r.echo.header), "%q can't be the name of a header", name)
	} else if place.require(strings.HasPrefix(name, "/"), `must be a JSON Pointer, such as "/reference", or "header:NAME"`) {
		r.echo = &echo{member: readPointer(place, name)}
	}
}

// Echoes reports whether every response must name its call. If not, each call needs a connection of its own.
func (m *Mapping) Echoes() bool { return m.echo != nil }

// Echoed returns the id that a response repeats, in lower case. It is "" if there is none, or more than one.
// A vendor may change an id's case, and no two calls' ids differ only in that.
func (m *Mapping) Echoed(header http.Header, body []byte) string {
	if m.echo == nil {
		return ""
	}
	if m.echo.member == nil {
		ids := slices.Compact(slices.Clone(header.Values(m.echo.header)))
		if len(ids) != 1 {
			return ""
		}
		return strings.ToLower(ids[0])
	}
	id, err := m.echo.member.find(parseBody(body))
	if err != nil {
		return ""
	}
	return strings.ToLower(id.Str)
}

// repliesFor returns those that a response may make. One that lacks the echo may be another call's, unless
// it is a lookup's and the reply's when finds the call's id.
func (m *Mapping) repliesFor(x *exchange, vote *batch.Vote, header http.Header, body []byte) (replies []reply, unnamed error) {
	if m.echo == nil || m.Echoed(header, body) == strings.ToLower(vote.Call) {
		return x.replies, nil
	}
	for _, r := range x.replies {
		if vote.Lookup && slices.Contains(r.compared, callField) {
			replies = append(replies, r)
		}
	}
	if replies == nil {
		return nil, errUnnamed
	}
	return replies, nil
}
