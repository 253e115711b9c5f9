package mapping

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"reflect"
	"slices"
	"strings"

	"github.com/tidwall/gjson"
	"golang.org/x/net/http/httpguts"

	"larchfield.example/unidose/internal/core/wire/batch"
)

// No error here quotes a request or a response, so each may be logged.

// Request words a call or its lookup, but for its host and its secrets. One vote always gives the same bytes.
func (m *Mapping) Request(vote *batch.Vote) (*http.Request, error) {
	x, err := m.exchangeOf(vote.Call, vote.Lookup)
	if err != nil {
		return nil, err
	}
	if !json.Valid(vote.Request) {
		return nil, errors.New("the request is not JSON")
	}
	s := scope{call: vote.Call, request: gjson.ParseBytes(vote.Request)}
	target, err := s.target(x.path)
	if err != nil {
		return nil, err
	}
	header, body := http.Header{"Accept": {"application/json"}}, []byte(nil)
	if x.body != nil {
		value, err := s.fill(x.body)
		if err != nil {
			return nil, err
		}
		header["Content-Type"], body = []string{"application/json"}, encode(value)
	}
	for name, t := range m.headers {
		value, err := s.text(t, verbatim)
		if err != nil || !httpguts.ValidHeaderFieldValue(value) {
			return nil, fmt.Errorf("the request has nothing that the header %s can hold", name)
		}
		header.Set(name, value)
	}
	if m.keyHeader != "" && !vote.Lookup {
		header.Set(m.keyHeader, vote.Call)
	}
	request, err := http.NewRequest(x.method, target, bytes.NewReader(body))
	if err != nil {
		return nil, errors.New("the path is no URL")
	}
	// Otherwise a path with a character such as | would be escaped anew, and a value's %2F become a slash.
	request.URL.Opaque, _, _ = strings.Cut(target, "?")
	request.Header = header
	return request, nil
}

// target refuses a value that would lead to another path. To escape it is not enough: a proxy
// may unescape the path, and then resolve its dots and merge its slashes.
func (s scope) target(path template) (string, error) {
	var astray error
	target, err := s.text(path, func(before, value string) string {
		if strings.Contains(before, "?") {
			return strings.ReplaceAll(url.QueryEscape(value), "+", "%20")
		}
		for step := range strings.SplitSeq(strings.ReplaceAll(value, `\`, "/"), "/") {
			if step == "" || step == "." || step == ".." {
				astray = errors.New("a field of the request is empty or dots, and would lead to another path")
			}
		}
		return url.PathEscape(value)
	})
	return target, errors.Join(err, astray)
}

// ErrNotPerformed is in the error for a response that voids its call.
var ErrNotPerformed = errors.New("the mapping lists it as not performed")

// Reply returns the reply that a response makes, and the line of the mapping that says so. An error says why it makes none.
func (m *Mapping) Reply(vote *batch.Vote, status int, body []byte) (reply []byte, line int, err error) {
	x, err := m.exchangeOf(vote.Call, vote.Lookup)
	if err != nil {
		return nil, 0, err
	}
	s := scope{call: vote.Call, request: gjson.ParseBytes(vote.Request)}
	body = bytes.TrimPrefix(body, []byte("\uFEFF"))
	if json.Valid(body) {
		s.response = gjson.ParseBytes(body)
	}
	for _, r := range x.replies {
		// A bare error may be about the redelivery itself, as is the 409 for a key whose call is still under way.
		if !slices.Contains(r.statuses, status) || vote.Redelivery && isFailure(status) && r.when == nil {
			continue
		}
		if reply, err := s.apply(r); err != nil {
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

// apply returns nil if a condition does not hold.
func (s scope) apply(r reply) ([]byte, error) {
	if !s.response.Exists() && (r.when != nil || hasPointer(r.fields)) {
		return nil, errors.New("its body is not JSON")
	}
	for _, c := range r.when {
		found, err := c.at.find(s.response)
		if err != nil {
			return nil, err
		}
		wanted, err := s.fill(c.equals)
		if err != nil || wanted == nil || !equal(found, gjson.ParseBytes(encode(wanted))) {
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

// equal takes 1.0 for 1, and tells apart two long ids that are one float64.
func equal(a, b gjson.Result) bool {
	return a.Exists() && a.Int() == b.Int() && reflect.DeepEqual(a.Value(), b.Value())
}

func hasPointer(tree any) bool {
	switch tree := tree.(type) {
	case map[string]any:
		for _, member := range tree {
			if hasPointer(member) {
				return true
			}
		}
	case []any:
		return slices.ContainsFunc(tree, hasPointer)
	case pointer:
		return true
	}
	return false
}
