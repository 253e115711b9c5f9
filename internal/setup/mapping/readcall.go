package mapping

import (
	"math"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/callid"
)

var (
	methods = []string{http.MethodGet, http.MethodPost, http.MethodPut, http.MethodPatch, http.MethodDelete}
	// A server or a proxy gives these when it does not know itself what became of a request.
	meaninglessStatuses = []int{http.StatusInternalServerError, http.StatusBadGateway, http.StatusGatewayTimeout}
)

// A callReader reads the table of one call.
type callReader struct {
	*reader
	index int
	shape app.CallShape
	// named has the fields that the templates so far have named.
	named []string
	needs []need
}

func (r *reader) readCall(table setting, index int) {
	c := &callReader{reader: r, index: index, shape: r.app.Shape(index)}
	name := r.app.Rules.Calls()[index].Name
	table.only("method", "path", "body", "not_performed", "reply", "lookup")
	for key, header := range r.top.get("headers").members() {
		c.checkNames(header, r.headers[http.CanonicalHeaderKey(key)])
		c.noteNeeds(header, r.headers[http.CanonicalHeaderKey(key)])
	}
	table.get("method").text()
	call := c.readRequest(table)
	call.unsentMarks = c.unnamed(c.shape.FactMarks)
	sendsID := r.keyHeader != "" || slices.Contains(c.named, callField)
	unsent, warnings := c.whatARestoreLacks(table)
	c.readReplies(table, call)
	c.readNotPerformed(table.get("not_performed"), call)
	lookup := c.readLookup(table.get("lookup"), call)
	c.checkNeeds(call)
	r.everyCall[name], r.everyLookup[name] = call, lookup
	if callid.System(name) != r.system {
		return
	}
	table.require(sendsID || r.echo == nil, "must send {call}, or no response can repeat it for echo")
	for _, key := range []string{"method", "path", "body"} {
		r.noteWording(table.get(key))
	}
	r.calls[name], r.Warnings = call, append(r.Warnings, warnings...)
	r.Unsent = append(r.Unsent, unsent...)
	if len(call.unsentMarks) > 0 {
		r.UnsentMark = call.unsentMarks[0]
	}
	if lookup != nil {
		r.lookups[name] = lookup
	}
}

func (c *callReader) readRequest(table setting) *exchange {
	x := &exchange{method: http.MethodGet}
	if method := table.get("method"); method.given() {
		x.method = strings.ToUpper(method.text())
		method.require(slices.Contains(methods, x.method), "%+q is not one of %s", x.method, strings.Join(methods, ", "))
	}
	if path := table.get("path"); path.text() != "" {
		x.path = c.template(path, path.text())
		path.require(isTarget(path.text()), "must begin with one /, and have each space, #, lone %% or letter beyond ASCII escaped, as in %%20")
	}
	if body := table.get("body"); body.given() {
		body.require(x.method != http.MethodGet, "a GET has no body")
		x.body = tree(body, func(s setting, text string) any { return c.template(s, text) })
	}
	return x
}

func isTarget(path string) bool {
	_, err := url.PathUnescape(path)
	plain := !strings.ContainsFunc(path, func(r rune) bool { return r <= ' ' || r > '~' || r == '#' })
	return err == nil && plain && strings.HasPrefix(path, "/") && !strings.HasPrefix(path, "//")
}

// tree returns a value with each of its texts replaced.
func tree(s setting, replace func(setting, string) any) any {
	switch value := s.value.(type) {
	case map[string]any:
		table := map[string]any{}
		for key, member := range s.members() {
			table[key] = tree(member, replace)
		}
		return table
	case []any:
		list := []any{}
		for _, item := range s.items() {
			list = append(list, tree(item, replace))
		}
		return list
	case string:
		return replace(s, value)
	case float64:
		s.require(!math.IsNaN(value) && !math.IsInf(value, 0), "JSON has no such number")
	case int64, bool:
	default:
		s.require(false, "JSON has no dates or times: put it in quotes")
	}
	return s.value
}

func (c *callReader) template(s setting, text string) template {
	t := readTemplate(s, text)
	if c.checkNames(s, t); !t.isLoneField() {
		c.noteNeeds(s, t)
	}
	return t
}

func readStatus(s setting) int {
	number, ok := as[int64](s, "a list of numbers, such as [200, 201]")
	s.require(!ok || 200 <= number && number <= 599, "%d is not a status from 200 to 599", number)
	s.require(!slices.Contains(meaninglessStatuses, int(number)), "%d can't be listed, since it may come whether or not the call was performed", number)
	return int(number)
}

func (c *callReader) readReplies(table setting, x *exchange) {
	list := table.get("reply")
	list.require(len(list.items()) > 0, "needs at least one {status = [...], fields = {...}}")
	for _, row := range list.items() {
		row.only("status", "when", "fields")
		r := reply{line: row.line}
		for _, status := range row.get("status").items() {
			r.statuses = append(r.statuses, readStatus(status))
		}
		row.get("status").require(len(r.statuses) > 0, "needs at least one status")
		before := len(c.named)
		for at, value := range row.get("when").members() {
			r.when = append(r.when, condition{readPointer(value, at), tree(value, func(s setting, text string) any { return c.template(s, text) })})
		}
		r.compared = slices.Clone(c.named[before:])
		if _, ok := as[map[string]any](row.get("fields"), "a table"); ok {
			r.fields = tree(row.get("fields"), c.replyValue).(map[string]any)
			c.checkReply(row.get("fields"), r.fields)
		}
		reachable := slices.ContainsFunc(r.statuses, func(status int) bool { return !x.alwaysReplies(status) })
		row.require(reachable || r.statuses == nil, "can never match, since an earlier reply with no when has its statuses: put it first")
		x.replies = append(x.replies, r)
	}
}

func (x *exchange) alwaysReplies(status int) bool {
	return slices.ContainsFunc(x.replies, func(r reply) bool { return r.when == nil && slices.Contains(r.statuses, status) })
}

func (c *callReader) replyValue(s setting, text string) any {
	if strings.HasPrefix(text, "/") {
		return readPointer(s, text)
	}
	return c.template(s, text)
}

func (c *callReader) readNotPerformed(list setting, x *exchange) {
	for _, item := range list.items() {
		status := readStatus(item)
		item.require(status < 200 || status >= 400, "%d is no error, so the call may have been performed", status)
		item.require(!x.alwaysReplies(status), "%d is also the status of a reply with no when", status)
		x.notPerformed = append(x.notPerformed, status)
	}
}

func isFailure(status int) bool { return status >= 300 }
