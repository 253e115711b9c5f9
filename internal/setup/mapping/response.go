package mapping

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"reflect"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"larchfield.example/unidose/internal/core/wire/batch"
	"larchfield.example/unidose/once/apierror"
)

// No error here quotes a response, so each may be logged.

// ErrNotPerformed is in the error for a response that voids its call.
var ErrNotPerformed = errors.New("the mapping lists it as not performed")

// Reply returns the reply that a response makes, and the line of the mapping that says so. An error says why it makes none.
func (m *Mapping) Reply(vote *batch.Vote, status int, header http.Header, body []byte) (reply []byte, line int, err error) {
	x, err := m.exchangeOf(vote.Call, vote.Lookup)
	if err != nil {
		return nil, 0, err
	}
	replies, err := m.repliesFor(x, vote, header, body)
	if err != nil {
		return nil, 0, fmt.Errorf("its status is %d, and %w", status, err)
	}
	s := scope{call: vote.Call, request: gjson.ParseBytes(vote.Request), response: parseBody(body)}
	for _, r := range replies {
		// A bare error may be about the redelivery itself, as is the 409 for a key whose call is still under way.
		if !slices.Contains(r.statuses, status) || vote.Redelivery && isFailure(status) && r.when == nil {
			continue
		}
		if !s.response.Exists() && !r.canDoWithout(status, body) {
			return nil, 0, fmt.Errorf("its status is %d, and its body is not JSON", status)
		}
		if reply, err := s.apply(r, status); err != nil {
			return nil, 0, fmt.Errorf("its status is %d, and %w", status, err)
		} else if reply != nil {
			return reply, r.line, nil
		}
	}
	if slices.Contains(x.notPerformed, status) && !vote.FollowsUp() {
		return nil, 0, fmt.Errorf("its status is %d, and %w", status, ErrNotPerformed)
	}
	return nil, 0, fmt.Errorf("its status is %d, and no reply of the mapping matches", status)
}

// parseBody returns a result that does not exist unless the body is JSON.
func parseBody(body []byte) gjson.Result {
	if body = bytes.TrimPrefix(body, []byte("\uFEFF")); json.Valid(body) {
		return gjson.ParseBytes(body)
	}
	return gjson.Result{}
}

// canDoWithout reports whether a reply needs no JSON, and the body is empty or only repeats the
// status in words, as "OK" does. Any other text may be a gateway's own page.
func (r reply) canDoWithout(status int, body []byte) bool {
	if r.when != nil || len(pointersIn(r.fields)) > 0 {
		return false
	}
	text := strings.TrimSpace(string(body))
	return text == "" || strings.EqualFold(text, http.StatusText(status))
}

// bearsOut reports whether a body is the one that a reply with no when was written for. A status
// alone does not show that, and the reply's constants would say what the vendor never did.
func (s scope) bearsOut(r reply, status int) bool {
	pointers, found, quotesVerdict := pointersIn(r.fields), 0, false
	for _, at := range pointers {
		if value, _ := at.find(s.response); value.String() != "" { // fill reports a member that comes twice.
			found++
			quotesVerdict = quotesVerdict || value.IsBool() || s.leadsToError(at)
		}
	}
	if isFailure(status) || !apierror.IsIn([]byte(s.response.Raw)) {
		return found > 0 || len(pointers) == 0
	}
	// An error may have every member of a success. So it makes only a reply that says no, or quotes the vendor's own verdict.
	isWhole := found == len(pointers) && found > len(pointersIn(r.fields[ref.Name]))
	canSayNo := quotesVerdict || r.hasConstant(false)
	return isWhole && canSayNo && !r.hasConstant(true)
}

// leadsToError reports whether a pointer goes into the member that tells of an error.
func (s scope) leadsToError(at pointer) bool {
	member, _ := at[:1].find(s.response)
	return apierror.IsIn(encode(map[string]any{at[0]: member.Value()}))
}

func (r reply) hasConstant(verdict bool) bool {
	for _, field := range r.fields {
		if constant, is := field.(bool); is && constant == verdict {
			return true
		}
	}
	return false
}

// apply returns nil if the reply does not match.
func (s scope) apply(r reply, status int) ([]byte, error) {
	if r.when == nil && !s.bearsOut(r, status) {
		return nil, nil
	}
	for _, c := range r.when {
		if holds, err := s.holds(c); !holds {
			return nil, err
		}
	}
	filled, err := s.fill(r.fields)
	if err != nil {
		return nil, err
	}
	fields := filled.(map[string]any)
	if id, _ := fields[ref.Name].(json.RawMessage); gjson.ParseBytes(id).Type == gjson.Number {
		fields[ref.Name] = string(id) // A ref is text, and many vendors' ids are numbers.
	}
	return encode(fields), nil
}

func (s scope) holds(c condition) (bool, error) {
	found, err := c.at.find(s.response)
	if err != nil {
		return false, err
	}
	wanted, err := s.fill(c.equals)
	if err != nil || wanted == nil {
		return false, err
	}
	return equal(found, gjson.ParseBytes(encode(wanted))), nil
}

// equal takes 1.0 for 1, and tells apart two long ids that are one float64.
func equal(a, b gjson.Result) bool {
	return a.Exists() && a.Int() == b.Int() && reflect.DeepEqual(a.Value(), b.Value())
}

func pointersIn(tree any) (pointers []pointer) {
	switch tree := tree.(type) {
	case map[string]any:
		for _, member := range tree {
			pointers = append(pointers, pointersIn(member)...)
		}
	case []any:
		for _, item := range tree {
			pointers = append(pointers, pointersIn(item)...)
		}
	case pointer:
		pointers = append(pointers, tree)
	}
	return pointers
}
