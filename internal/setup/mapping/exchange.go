package mapping

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"

	"github.com/tidwall/gjson"
	"golang.org/x/net/http/httpguts"

	"larchfield.example/unidose/internal/core/wire/batch"
)

// No error here quotes a request, so each may be logged.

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
	for _, mark := range x.unsentMarks {
		if value, _ := s.field(mark); value.Exists() {
			return nil, fmt.Errorf("it does not send {%s}, so the system would take the call for another kind", mark)
		}
	}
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
